// Where each object of a log is, with the totals and digests that follow from that. Updates go to memory, and a
// checkpoint saves them atomically with the log position that they cover.
//
// After any read error status() stays set, and lookups find nothing, until the next Open.
//
// Find, Insert, Erase and GetBucketDigest block the loop if their entries are not in memory, so call Preload first.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>
#include <functional>

#include "object_log/log_record.h"
#include "object_log/object_log.h"
#include "runtime/write_behind_store.h"

namespace rowan {

struct SegmentPosition {
  using Format = StoredRecordFormat;
  SegmentNumber segment = 0;
  uint64_t offset = 0;
};

// Where the records begin that the index may lack.
struct ReplayStart {
  using Format = StoredRecordFormat;
  // This segment and all later ones.
  SegmentNumber first_new_segment = 0;
  // The rest of each earlier segment that was active.
  std::vector<SegmentPosition> active_positions;
};

class ObjectIndex {
 public:
  ObjectIndex(Runtime& runtime, std::string path, size_t cache_entries)
      : runtime_(runtime), path_(std::move(path)), location_cache_(cache_entries) {}

  // Returns to the last checkpoint. Neither may overlap with Checkpoint.
  Task<Status> Open();
  Task<Status> Destroy();
  // Durable on success.
  Task<Status> Checkpoint();

  std::optional<ObjectLocation> Find(const ObjectId& object);
  // True if Find would not block.
  bool IsInMemory(const ObjectId& object);
  void Insert(const LogRecord& record);
  void Erase(const ObjectId& object);
  // Reads what Insert and Erase of `object` would read.
  void TouchEntries(const ObjectId& object) { FindUnlessExcluded(object); }
  void SetReplayStart(ReplayStart start) { summary_.replay_start = std::move(start); }

  // Calls `read`, which may only read the index, until reader threads have brought all that it needs into memory. This
  // and the other coroutines below return kUnavailable if the index is reopened meanwhile.
  Task<Status> Preload(std::function<void()> read);
  // Calls `visit` for each of `items`, after preloading what `touch` reads for it. It yields between chunks of items.
  template <typename Item, typename Touch, typename Visit>
  Task<Status> VisitInChunks(const std::vector<Item>& items, Touch touch, Visit visit) {
    const uint64_t open_count = open_count_;
    for (std::span<const Item> rest = items; !rest.empty();) {
      const std::span<const Item> chunk = rest.first(std::min(rest.size(), kMaxChunkSize));
      ROWAN_CO_RETURN_IF_ERROR(CheckOpenCount(open_count));
      ROWAN_CO_RETURN_IF_ERROR(co_await Preload([&] { std::ranges::for_each(chunk, touch); }));
      std::ranges::for_each(chunk, visit);
      rest = rest.subspan(chunk.size());
      if (!rest.empty()) co_await runtime_.Yield();
    }
    co_return status();
  }

  // In key order, starting at `first`, until `visitor` returns false. A scan is not atomic: it finds the entries that
  // exist throughout, and may find others.
  Task<Status> ScanObjects(ObjectId first, std::function<bool(const LogRecord&)> visitor);
  Task<Result<std::vector<ObjectId>>> ListBucketObjects(BucketId bucket);
  // The next records from `min_offset` on that were inserted into `segment`, dead ones too, in the order of their
  // offsets. Empty after the last. `min_offset` is 0, or just above the last offset of the previous result.
  Task<Result<std::vector<LogRecord>>> ListSegmentRecords(SegmentNumber segment, uint64_t min_offset);
  Task<Result<std::vector<BucketDigest>>> ListBuckets(BucketId first, size_t limit);
  ObjectDigest GetBucketDigest(const BucketId& bucket);
  ObjectDigest GetPartitionDigest(Placement partition) const;
  uint64_t GetLiveBytes(SegmentNumber segment) const;
  // The segments whose live bytes have changed since the last call.
  absl::btree_set<SegmentNumber> TakeChangedSegments() { return std::exchange(changed_segments_, {}); }
  void SetObserver(ObjectObserver observer) { observer_ = std::move(observer); }

  // Has the index rebuilt.
  void MarkCorrupt(std::string_view reason);

  Status status() const;
  bool is_dirty() const { return is_dirty_; }
  size_t GetDirtyBytes() const { return store_ ? store_->GetDirtyBytes() : 0; }
  uint64_t open_count() const { return open_count_; }
  uint64_t id() const { return summary_.id; }
  const ReplayStart& replay_start() const { return summary_.replay_start; }
  uint64_t object_count() const { return summary_.object_count; }
  uint64_t live_bytes() const { return summary_.live_bytes; }
  const absl::btree_map<Placement, ObjectDigest>& partition_digests() const { return partition_digests_; }
  const absl::btree_map<SegmentNumber, uint64_t>& live_bytes_by_segment() const { return live_bytes_by_segment_; }

 private:
  static constexpr uint32_t kFormatVersion = 1;

  struct Summary {
    using Format = StoredRecordFormat;
    uint32_t format_version = kFormatVersion;
    uint64_t id = 0;
    ReplayStart replay_start;
    uint64_t object_count = 0;
    uint64_t live_bytes = 0;
  };

  struct CachedBucket {
    ObjectDigest digest;
    // An object whose sequence has no bit here is not in the index, which spares most puts a lookup.
    std::bitset<BucketId::kSequencesPerBucket> possible_sequences;
  };
  static constexpr size_t kMaxCachedBucketCount = 16384;
  // The loop needs up to a millisecond for this many lookups.
  static constexpr size_t kMaxChunkSize = 64;

  Status CheckOpenCount(uint64_t expected_open_count) const;
  std::optional<std::string> ReadEntry(std::string_view key);
  std::vector<KeyValueRead> ListMisses(const std::function<void()>& read);
  Task<Status> LoadEntries(std::vector<KeyValueRead> reads);
  Task<Status> ScanEntries(std::string begin, std::string end, WriteBehindStore::Visitor visitor);
  // Null after a failed read. Valid until the next call.
  CachedBucket* LoadBucket(const BucketId& bucket);
  // As Find, but it loads the object's bucket, and consults its `possible_sequences` first.
  std::optional<ObjectLocation> FindUnlessExcluded(const ObjectId& object);
  template <typename T>
  T DecodeEntry(std::string_view value);
  void LoadTotals();
  void SaveRecordList(SegmentNumber segment);
  Task<Status> DeleteRecordLists(SegmentNumber segment);
  // `sign` is 1 or -1.
  void AddLiveBytes(const ObjectLocation& location, int sign);
  void AddToDigests(const ObjectId& object, int sign);

  Runtime& runtime_;
  std::string path_;
  std::unique_ptr<KeyValueStore> backing_store_;
  std::unique_ptr<WriteBehindStore> store_;
  // Not ok while the index is closed because a checkpoint has found damage.
  Status corruption_;
  LruCache<ObjectId, ObjectLocation> location_cache_;
  LruCache<std::array<uint64_t, 3>, CachedBucket> bucket_cache_{kMaxCachedBucketCount};  // By the fields of BucketId.

  Summary summary_;
  absl::btree_map<SegmentNumber, uint64_t> live_bytes_by_segment_;
  absl::btree_map<Placement, ObjectDigest> partition_digests_;
  // Saved many to a key, so that they cost a put almost nothing.
  absl::btree_map<SegmentNumber, std::vector<LogRecord>> unsaved_records_;
  absl::btree_set<SegmentNumber> dirty_segments_;
  absl::btree_set<Placement> dirty_partitions_;
  absl::btree_set<SegmentNumber> changed_segments_;
  // Their record lists are to be deleted.
  absl::btree_set<SegmentNumber> emptied_segments_;
  bool is_dirty_ = false;
  uint64_t open_count_ = 0;
  ObjectObserver observer_;
  bool is_preloading_ = false;
  uint64_t& background_read_count_ = runtime_.metrics().GetValue("object_log_background_index_reads_total");
  uint64_t& blocking_read_count_ = runtime_.metrics().GetValue("object_log_blocking_index_reads_total");
};

}  // namespace rowan
