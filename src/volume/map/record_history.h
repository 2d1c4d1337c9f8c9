// The versions of one volume's records, as bytes, and the snapshots that retain them.
//
// Every record carries a stamp: one more than the last snapshot version at the time it was written. It is visible to
// the snapshots in [stamp, end stamp), where the end stamp is that of the write that replaced it. A replaced record
// moves to the history table only if a snapshot lies in that interval, and leaves it once none does. Two indexes, by
// stamp and by end stamp, make differences and snapshot deletion proportional to the change.
//
// A clone *inherits* each record that it has never replaced from a snapshot of its source. An inherited record keeps
// its stamp, and a permanent snapshot covers it, so replacing it is like replacing any other covered record.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "volume/map/chunk.h"
#include "volume/map/stored_value.h"

namespace rowan::volume {

inline constexpr size_t kMaxRecordPageBytes = kMiB;

// A range of the kReplacements index that may list records which no snapshot covers any more.
struct HistorySweep {
  using Format = StoredRecordFormat;
  std::string begin_key;
  Version last_end_stamp;
};

// See volume/branch/composite_snapshots.h.
struct CompositeSnapshot {
  using Format = StoredRecordFormat;
  bool IsReadable() const { return reference_count > 0 && inputs.empty(); }

  // While it has references, it holds one to `base` and to each of `inputs`.
  Version base;
  std::vector<Version> inputs;  // Until it is complete: CompositeRecipe's `base` and `source`.
  uint64_t reference_count = 1;
  RecordKey deletion_cursor;
};

// The records that one volume of the store has of its own at `snapshot`, or live at Version().
struct RecordLayer {
  using Format = StoredRecordFormat;
  VolumeId volume;
  Version snapshot;
  Version composite;  // If set, its overrides come first, and `snapshot` is its base.
};

struct HistoryState {
  using Format = StoredRecordFormat;
  bool HasSnapshot(Version snapshot) const {
    return snapshots.contains(snapshot) || (composites.contains(snapshot) && composites.at(snapshot).IsReadable());
  }

  Version stamp{1};
  std::map<Version, uint64_t> snapshots;   // To the number of names and pins.
  std::map<Version, HistorySweep> sweeps;  // By deleted snapshot.

  static constexpr size_t kBaseFieldCount = 3;
  // The stamp after the first snapshot of feature version 3 (chunk_history.h). Version() before it, and in a replica.
  Version first_sharing_stamp;
  // Sites may have copies of the maps of the snapshots up to this one, so their extents never change.
  Version last_frozen_snapshot;
  // The same holds up to the newest base of an open branch, while that lasts (branch_state.h). Feature version 5.
  Version last_branch_base;
  // The rest needs feature version 5.
  std::map<Version, CompositeSnapshot> composites;
  std::vector<VolumeId> ancestors;            // As in Lineage. Empty unless the volume is a clone, or a replica of one.
  Version inherited_snapshot;                 // The permanent snapshot of a clone.
  std::vector<RecordLayer> inherited_layers;  // The source first. Empty once the clone has been flattened.
};

struct Record {
  RecordKey key;
  std::string payload;
  Version stamp;
};

struct RecordPage {
  std::vector<Record> records;
  std::optional<RecordKey> next_key;  // Where to continue. It is greater than the key at which this page began.
};

class RecordHistory {
 public:
  RecordHistory(WriteBehindStore& store, VolumeId volume, HistoryState& state)
      : store_(store), volume_(volume), state_(state) {}

  WriteBehindStore& store() { return store_; }
  VolumeId volume() const { return volume_; }
  Lineage lineage() const { return {volume_, state_.ancestors}; }
  const std::vector<VolumeId>& ancestors() const { return state_.ancestors; }
  Version stamp() const { return state_.stamp; }
  size_t GetSnapshotCount() const { return state_.snapshots.size(); }
  bool HasSnapshot(Version snapshot) const { return state_.HasSnapshot(snapshot); }
  bool IsComposite(Version snapshot) const { return state_.composites.contains(snapshot); }
  RecordLayer GetLayer(Version snapshot) const;
  bool HasInheritedLayers() const { return !state_.inherited_layers.empty(); }
  // Whether a clone's record that has `stamp` was written by an ancestor.
  bool IsInherited(Version stamp) const { return stamp && stamp <= state_.inherited_snapshot; }
  Version GetNewestSnapshot() const { return state_.snapshots.empty() ? Version() : state_.snapshots.rbegin()->first; }
  // Whether a snapshot sees the live record that has `stamp`.
  bool IsCovered(Version stamp) const { return stamp && stamp <= GetNewestSnapshot(); }
  // Whether a snapshot whose extents must not change may name the object that has `stamp`.
  bool IsFrozen(Version stamp) const;
  // Whether the chunk version that has `end_stamp` shares references with the next one (chunk_history.h).
  bool SharesReferences(Version end_stamp) const {
    return state_.first_sharing_stamp && end_stamp >= state_.first_sharing_stamp;
  }
  // These two consider the snapshots in [begin, end).
  bool HasSnapshotIn(Version begin, Version end) const;
  std::vector<Version> ListSnapshotsIn(Version begin, Version end) const;
  // Returns the newest snapshot below `version`, or Version().
  Version FindSnapshotBefore(Version version) const;

  // Call it before adding the new `snapshot`. Only the first call has an effect. Requires feature version 3.
  void BeginSharingReferences(Version snapshot);
  // Call it before a site can read `snapshot`.
  void FreezeSnapshot(Version snapshot);

  // Adds a name or pin to `snapshot`, which is an existing snapshot or else a new one of at least stamp(). Before a
  // new one, the caller must have flushed its cached changes to the store.
  void AddSnapshotReference(Version snapshot);
  // Removes a name or pin from `snapshot`. After its last, Sweep deletes the records that only it has covered.
  void RemoveSnapshotReference(Version snapshot);

  // Updates the history and its indexes before the caller replaces the live record `key`, or deletes it unless
  // `will_exist`. `old_stamp` is the stamp of that record, and `old_value` its stamped value. If that is needed and is
  // nullopt, it is read from the store.
  void PrepareReplacement(const RecordKey& key, Version old_stamp, std::optional<std::string> old_value,
                          bool will_exist);

  // Both return the stamped value of `key` that `snapshot` sees, if any. ReadHistory reads only the history table.
  // Read also takes a composite snapshot, or Version() for the live record without its dirty cache entry.
  std::optional<std::string> ReadHistory(const RecordKey& key, Version snapshot);
  std::optional<std::string> Read(const RecordKey& key, Version snapshot);
  // Lists the records of a snapshot or of the live volume in [begin, end), examining about `max_count`. A page may be
  // empty without being the last. Live payloads do not reflect dirty cache entries.
  RecordPage List(const RecordKey& begin, const RecordKey& end, Version snapshot, size_t max_count);
  // As List. A deleted record has kTombstoneStamp.
  RecordPage ListOverrides(Version composite, const RecordKey& begin, const RecordKey& end, size_t max_count);

  bool HasSweeps() const { return !state_.sweeps.empty(); }
  // Examines up to `max_count` history records, deletes the uncovered ones, and returns the number examined. It calls
  // `before_chunk_deletion` with the stored key and value of each such chunk. With `dry_run_cursor`, which is empty at
  // first, it advances only that.
  size_t Sweep(size_t max_count, absl::FunctionRef<void(std::string_view, std::string_view)> before_chunk_deletion,
               std::string* dry_run_cursor = nullptr);

 private:
  void DeleteCreationEntry(const RecordKey& key, Version stamp);
  // `lower` are the layers from which `layer` inherits.
  std::optional<std::string> ReadLayers(const RecordLayer& layer, std::span<const RecordLayer> lower,
                                        const RecordKey& key);
  RecordPage ListLayers(const RecordLayer& layer, std::span<const RecordLayer> lower, const RecordKey& begin,
                        const RecordKey& end, size_t max_count);
  RecordPage ListOwnRecords(const RecordKey& begin, const RecordKey& end, Version snapshot, size_t max_count);
  void MergeHistory(const RecordKey& begin, const RecordKey& end, Version snapshot, size_t max_count, RecordPage& page);

  WriteBehindStore& store_;
  VolumeId volume_;
  HistoryState& state_;
};

}  // namespace rowan::volume
