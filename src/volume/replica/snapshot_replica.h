// A site's copy of the maps of several snapshots of several volumes. Snapshots of one volume share unchanged records.
//
// A snapshot is visible only after FinishSnapshot. The store is consistent after every call, so a checkpoint may be
// taken at any time. The replica owns the keys that start with a lower-case letter.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/schema/shard_admin.h"
#include "runtime/write_behind_store.h"
#include "volume/map/map_options.h"

namespace rowan {

// A snapshot that has been begun, and neither finished nor aborted.
struct PartialSnapshot {
  using Format = StoredRecordFormat;
  Version base;
  Version target;
  // The `next_cursor` of the last applied page. It is valid only at the source of that page.
  std::string cursor;
  bool has_last_page = false;
};

struct ChunkId {
  using Format = StoredRecordFormat;
  InodeId inode;
  uint64_t index = 0;

  auto operator<=>(const ChunkId&) const = default;
};

struct MappedRange {
  ChunkId chunk;
  ObjectRange range;
};

// The state of a sequence of ListSupersededObjects calls.
struct SupersededObjectScan {
  std::string next_key;
  // The bytes that the replaced records so far name, for the objects that other records name too.
  std::map<ObjectId, uint64_t> replaced_bytes;
  bool is_finished = false;
};

class SnapshotReplica {
 public:
  static std::unique_ptr<SnapshotReplica> Create(WriteBehindStore& store, MapOptions options);
  virtual ~SnapshotReplica() = default;

  virtual std::vector<VolumeId> ListVolumes() = 0;
  // The complete snapshots, in ascending order.
  virtual std::vector<Version> ListSnapshots(VolumeId volume) = 0;
  virtual bool HasSnapshot(const View& view) = 0;
  // The cheapest `base` for BeginSnapshot: the complete snapshot that was finished last, or Version().
  virtual Version GetPreferredBase(VolumeId volume) = 0;

  // Prepares to apply the difference from `base` (any complete snapshot, or Version()) to `target`, which may be older.
  // Each call does bounded work: repeat it until it returns true. A volume has one partial snapshot: the same `base`
  // and `target` resume it, and others abort it. kStale if `base` is missing; kAlreadyExists if `target` is complete.
  virtual Result<bool> BeginSnapshot(VolumeId volume, Version base, Version target) = 0;
  virtual std::optional<PartialSnapshot> GetPartialSnapshot(VolumeId volume) = 0;
  // Returns the payload ranges that the page's records name and the same records of `base` do not. Applying a page
  // again returns the same ranges, so the difference may be restarted from an empty cursor, at any source.
  // A malformed page is kInvalidArgument and has no effect.
  virtual Result<std::vector<MappedRange>> ApplyPage(VolumeId volume, const DifferencePage& page) = 0;
  // kConflict unless the page that was applied last had an empty `next_cursor`. If the pages do not add up to a
  // whole map (map_balance.h), it aborts the snapshot and returns kCorrupt.
  virtual Status FinishSnapshot(VolumeId volume) = 0;
  virtual void AbortSnapshot(VolumeId volume) = 0;
  // Also aborts a partial snapshot that is based on it. A missing snapshot is ignored.
  virtual void DeleteSnapshot(const View& view) = 0;

  // A view that is not a complete snapshot is kStale. `floor` is ignored.
  virtual VersionedAnswer AnswerQuery(const ViewQuery& query) = 0;
  // The target is a complete snapshot, or with an empty base, one for which HasFirstRecords holds.
  virtual Result<DifferencePage> ReadDifference(const ReadDifferenceRequest& request) = 0;
  // Whether `view` is a partial snapshot with an empty base that has advanced beyond `cursor`. Such a difference
  // arrives in key order, so the records up to there are final.
  virtual bool HasFirstRecords(const View& view, std::string_view cursor) = 0;

  // Deleted and aborted snapshots are reclaimed by calls of ReclaimRecords, each with bounded work.
  virtual bool HasReclaimableRecords() = 0;
  virtual void ReclaimRecords() = 0;

  // True if a complete, partial or not yet reclaimed snapshot names `object`.
  virtual bool IsObjectReferenced(const ObjectId& object) = 0;
  // Whether a read of the complete snapshot `view` can reach `object` through `chunk`. A snapshot also has the chunks
  // of files that were unlinked or truncated shortly before it.
  virtual bool IsObjectReadable(const View& view, const ChunkId& chunk, const ObjectId& object) = 0;
  // The next objects that only earlier snapshots name, not the one that was staged last; oldest first. Each call does
  // bounded work.
  virtual std::vector<ObjectId> ListSupersededObjects(VolumeId volume, SupersededObjectScan& scan) = 0;
  // Objects that were referenced and no longer are, until ForgetObjects or until a later page names them again.
  virtual std::vector<ObjectId> ListUnreferencedObjects(size_t max_count) = 0;
  virtual void ForgetObjects(const std::vector<ObjectId>& objects) = 0;
};

}  // namespace rowan
