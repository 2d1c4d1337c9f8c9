// A replica applies differences to live records, and takes a local snapshot of them when one is complete. Local
// snapshots are numbered in that order, so the source's versions may arrive in any order. When the next difference has
// another base, or the live records belong to no snapshot any more, a local difference rewinds them.
#pragma once

#include <variant>

#include "volume/map/volume_map.h"
#include "volume/replica/snapshot_replica.h"

namespace rowan::volume {

// Turns the live records into those of `target`. It holds a reference to each of its two local snapshots.
struct Rewind {
  using Format = StoredRecordFormat;
  Version source;
  Version target;
  std::string cursor;
};

struct ReplicaHeader {
  using Format = StoredRecordFormat;
  MapState map;
  std::map<Version, Version> local_snapshots;  // By the source's version.
  // The local snapshot that the live records equal: Version() if there are no records, nullopt if they equal none.
  std::optional<Version> live_snapshot = Version();
  std::optional<Rewind> rewind;
  std::optional<PartialSnapshot> partial;
};

using AnyRecord = std::variant<Chunk, Entry, Inode, UnfinishedList, Usage, Xattrs>;

struct DecodedChange {
  RecordKey key;
  AnyRecord record;
  bool is_deletion = false;
};

// kInvalidArgument if any key or value is malformed.
Result<std::vector<DecodedChange>> DecodeChanges(const DifferencePage& page);
// Moves `change` into the live records of `map`, and updates the reference counts. Returns what it adds to the sum of
// their balances (map_balance.h).
uint64_t ApplyChange(VolumeMap& map, DecodedChange& change);

struct ReplicaVolume {
  ReplicaVolume(RecordCache& cache, VolumeId id, ReplicaHeader initial_header, ObjectObserver& observer)
      : header(std::move(initial_header)), map(cache, id, header.map, observer) {}

  // Version() for Version(), and nullopt if the snapshot is not complete.
  std::optional<Version> FindLocalSnapshot(Version snapshot) const;
  // The snapshot that was finished last, as the source's version and the local one.
  std::pair<Version, Version> FindLastSnapshot() const;

  Version SnapshotLiveRecords();

  // Whether the live records hold references that no complete or partial snapshot needs.
  bool NeedsRewind() const { return !header.partial && !header.live_snapshot; }
  // Applies one page of the rewind to the local snapshot `target`.
  void AdvanceRewind(Version target, size_t page_record_count);
  void CancelRewind();
  bool HasReclaimableRecords() { return NeedsRewind() || map.history().HasSweeps(); }

  ReplicaHeader header;
  VolumeMap map;
};

}  // namespace rowan::volume
