// Typed, cached access to the versioned records of one volume. Shards and replicas share it.
//
// Only an in-place change of a live inode or chunk that no snapshot covers is left dirty in the cache. So the store
// always has the exact set of keys, and the exact values of every snapshot.
#pragma once

#include "volume/map/branch_state.h"
#include "volume/map/chunk_history.h"
#include "volume/map/map_records.h"
#include "volume/map/object_table.h"
#include "volume/operations/change_feed_state.h"
#include "volume/tree/tree_job_state.h"

namespace rowan::volume {

struct MapState {
  using Format = StoredRecordFormat;
  HistoryState history;
  ObjectTotals objects;

  static constexpr size_t kBaseFieldCount = 2;
  BranchState branches;  // Feature version 5.
  // These two are as in volume/branch/clones.h. Feature version 5.
  std::map<VolumeId, Version> clone_bases;  // Each clone holds a reference to its base.
  std::optional<RecordKey> flattening_cursor;
  // A replica has neither. Feature version 5.
  TreeJobTable tree_jobs;
  ChangeFeedState change_feed;
  bool is_purged = false;           // The volume only keeps what its clones inherit. Feature version 6.
  bool has_repaired_marks = false;  // Of a clone: RepairInheritedMarks has nothing left to do. Feature version 6.
};

class VolumeMap {
 public:
  // The owner persists `state`.
  VolumeMap(RecordCache& cache, VolumeId volume, MapState& state, ObjectObserver& observer)
      : cache_(cache),
        branches_(state.branches),
        history_(cache.store(), volume, state.history),
        objects_(cache, history_, state.objects, observer),
        chunk_history_(cache, history_, objects_) {}
  VolumeMap(const VolumeMap&) = delete;

  VolumeId volume() const { return history_.volume(); }
  Lineage lineage() const { return history_.lineage(); }
  WriteBehindStore& store() { return cache_.store(); }
  RecordCache& cache() { return cache_; }
  RecordHistory& history() { return history_; }
  ObjectTable& objects() { return objects_; }
  ChunkHistory& chunk_history() { return chunk_history_; }

  // Returns the live record, which may be absent. A caller that changes it must then call Save or Delete.
  template <typename T>
  Cached<T>& Load(InodeId inode, uint64_t index = 0) {
    if (GetBranchTag(inode)) return LoadBranchRecord<T>(inode, index, /*is_absent=*/false);
    const RecordKey key{T::kKind, inode, index};
    return cache_.Load<T>(MakeVolumeKey(volume(), VolumeTable::kLive, key),
                          [&] { return history_.Read(key, Version()); });
  }

  // As Load, without a read of the store, for a record that cannot exist.
  template <typename T>
  Cached<T>& LoadAbsent(InodeId inode, uint64_t index = 0) {
    if (GetBranchTag(inode)) return LoadBranchRecord<T>(inode, index, /*is_absent=*/true);
    return cache_.Load<T>(MakeVolumeKey(volume(), VolumeTable::kLive, RecordKey{T::kKind, inode, index}),
                          [] { return std::optional<std::string>(); });
  }

  // Returns the record that `snapshot` sees, or the live one for Version(), or null if there is none.
  template <typename T>
  const T* Find(Version snapshot, InodeId inode, uint64_t index = 0) {
    const bool is_composite = snapshot && history_.IsComposite(snapshot);
    Cached<T>* record = is_composite ? nullptr : &Load<T>(inode, index);
    if (is_composite || (snapshot && (!record->exists() || record->stamp > snapshot))) {
      const RecordKey key{T::kKind, inode, index};
      record = &cache_.Load<T>(MakeVolumeKey(volume(), VolumeTable::kSnapshotReads, key, snapshot), [&] {
        return is_composite ? history_.Read(key, snapshot) : history_.ReadHistory(key, snapshot);
      });
    }
    return record->exists() ? &record->value : nullptr;
  }

  // As RecordHistory::List, for a range of one inode's chunks or entries. The inode may be a branch's.
  RecordPage List(const RecordKey& begin, const RecordKey& end, Version snapshot, size_t max_count) {
    return GetBranchTag(begin.inode) && !snapshot ? ListBranchRecords(begin, end, max_count)
                                                  : history_.List(begin, end, snapshot, max_count);
  }

  // Calls `visit(key, record)` for up to `max_count` live records of [begin, end). It caches only those of a branch
  // or clone. Returns the key of the next one, if there is any.
  template <typename T>
  std::optional<RecordKey> VisitLiveRecords(const RecordKey& begin, const RecordKey& end, size_t max_count,
                                            auto visit) {
    if (GetBranchTag(begin.inode) || history_.HasInheritedLayers()) {
      const RecordPage page = List(begin, end, Version(), max_count);
      for (const Record& record : page.records) visit(record.key, Load<T>(record.key.inode, record.key.index).value);
      return page.next_key;
    }
    std::optional<RecordKey> next_key;
    const auto make_key = [&](const RecordKey& key) { return MakeVolumeKey(volume(), VolumeTable::kLive, key); };
    store().Scan(make_key(begin), make_key(end), [&](std::string_view stored_key, std::string_view value) {
      const RecordKey key = KeyReader::SkipVolumePrefix(stored_key).ReadRecordKey();
      if (max_count-- == 0) {
        next_key = key;
      } else if (const T* cached = cache_.Peek<T>(make_key(key))) {
        visit(key, *cached);
      } else {
        visit(key, DecodeStored<T>(store(), SplitStamp(store(), value).payload));
      }
      return !next_key;
    });
    return next_key;
  }

  // Call it before changing `record`, and pass the result to Save or Delete, to spare them a read of the store.
  std::optional<std::string> CopyIfCovered(const CacheEntry& record) const {
    return history_.IsCovered(record.stamp) ? std::optional(record.EncodeStamped()) : std::nullopt;
  }

  template <typename T>
  void Save(Cached<T>& record, std::optional<std::string> old_value = std::nullopt) {
    if (IsBranchRecord(record)) return SaveBranchRecord(record, /*is_deleted=*/false);
    if (kIsWrittenBack<T> && record.stamp == history_.stamp()) return cache_.MarkDirty(record);
    history_.PrepareReplacement(GetRecordKey(record), record.stamp, std::move(old_value), /*will_exist=*/true);
    record.stamp = history_.stamp();
    cache_.Write(record);
  }

  template <typename T>
  void Delete(Cached<T>& record, std::optional<std::string> old_value = std::nullopt) {
    if (IsBranchRecord(record)) return SaveBranchRecord(record, /*is_deleted=*/true);
    history_.PrepareReplacement(GetRecordKey(record), record.stamp, std::move(old_value), /*will_exist=*/false);
    cache_.Delete(record);
  }

  // `snapshot` is at least history().stamp(), and is added with one reference.
  void CreateSnapshot(Version snapshot);
  // Requires history().HasSweeps(). Returns the number of records and extents processed, at least 1.
  size_t SweepHistory();

  // The rest is about branches (branch_state.h), and is in branch_records.cc.

  // Null if there is no such branch, or if it has ended.
  Branch* FindOpenBranch(BranchTag tag);
  // Returns the record of the untagged `inode` that `branch` would inherit, unchanged, or null.
  template <typename T>
  const T* FindInBase(const Branch& branch, InodeId inode, uint64_t index = 0);
  Key MakeBranchKey(const Branch& branch, const RecordKey& key) const {
    return MakeVolumeKey(volume(), VolumeTable::kBranchRecords, branch.base, key);
  }
  // Returns the first keys in [begin, end) of the records and tombstones that `branch` stores.
  std::vector<RecordKey> ListStoredBranchKeys(const Branch& branch, const RecordKey& begin, const RecordKey& end,
                                              size_t max_count);
  // As Load. For one of those keys, it also works after the branch has ended.
  template <typename T>
  Cached<T>& LoadStoredBranchRecord(const Branch& branch, InodeId inode, uint64_t index = 0);

  // These three are as BranchState describes.
  bool IsClaimed(InodeId inode);
  // The snapshot from which clients get the records of the live `inode`, or Version() if they get the live ones.
  Version GetHidingSnapshot(InodeId inode) {
    return branches_.merge_snapshot && IsClaimed(inode) ? branches_.merge_snapshot : Version();
  }
  // Inode() if it is absent. A walk over parents must use it, because partly merged ones can form a cycle.
  const Inode& GetVisibleInode(InodeId inode);

 private:
  template <typename T>
  static constexpr bool kIsWrittenBack = std::is_same_v<T, Inode> || std::is_same_v<T, Chunk>;

  static RecordKey GetRecordKey(const CacheEntry& record) { return ReadTrailingRecordKey(record.key); }

  template <typename T>
  Cached<T>& LoadBranchRecord(InodeId inode, uint64_t index, bool is_absent);
  template <typename T>
  void SaveBranchRecord(Cached<T>& record, bool is_deleted);
  RecordPage ListBranchRecords(const RecordKey& begin, const RecordKey& end, size_t max_count);

  RecordCache& cache_;
  BranchState& branches_;
  RecordHistory history_;
  ObjectTable objects_;
  ChunkHistory chunk_history_;
};

// The records and extents that one reclamation step may process. It is part of the state machine's definition, so all
// replicas of a shard must agree on it.
inline constexpr size_t kReclamationBudget = 2048;

}  // namespace rowan::volume
