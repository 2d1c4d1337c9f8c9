// Where each object of a log is, with the totals and digests that follow from that. Updates go to memory, and a
// checkpoint saves them atomically with the log position that they cover.
//
// After any read error status() stays set, and lookups find nothing, until the next Open.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>
#include <functional>

#include "object_log/log_record.h"
#include "rpc/schema/store.h"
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
  void Insert(const LogRecord& record);
  void Erase(const ObjectId& object);
  void SetReplayStart(ReplayStart start) { summary_.replay_start = std::move(start); }

  // In key order, starting at `first`, until `visitor` returns false.
  void ScanObjects(const ObjectId& first, const std::function<bool(const LogRecord&)>& visitor);
  // The next records from `min_offset` on that were inserted into `segment`, dead ones too, in the order of their
  // offsets. Empty after the last. `min_offset` is 0, or just above the last offset of the previous result.
  std::vector<LogRecord> ListSegmentRecords(SegmentNumber segment, uint64_t min_offset);
  std::vector<BucketDigest> ListBuckets(const BucketId& first, size_t limit);
  ObjectDigest GetBucketDigest(const BucketId& bucket);
  ObjectDigest GetPartitionDigest(Placement partition) const;
  uint64_t GetLiveBytes(SegmentNumber segment) const;

  // Has the index rebuilt.
  void MarkCorrupt(std::string_view reason);

  Status status() const;
  bool is_dirty() const { return is_dirty_; }
  size_t GetDirtyBytes() const { return store_ ? store_->GetDirtyBytes() : 0; }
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

  // Of a bucket that was empty at some time after the last Open: the sequences that have been inserted since.
  using InsertedSequences = std::bitset<BucketId::kSequencesPerBucket>;
  static constexpr size_t kMaxNewBucketCount = 4096;

  // Returns false if `object` is certainly not in the index, which spares most puts a lookup in the backing store.
  bool TestAndSetInserted(const ObjectId& object);
  template <typename T>
  T DecodeEntry(std::string_view value);
  void LoadTotals();
  void SaveRecordList(SegmentNumber segment);
  void DeleteRecordLists(SegmentNumber segment);
  // `sign` is 1 or -1.
  void AddLiveBytes(const ObjectLocation& location, int sign);
  void AddToDigests(const ObjectId& object, int sign);

  Runtime& runtime_;
  std::string path_;
  std::unique_ptr<KeyValueStore> backing_store_;
  std::unique_ptr<WriteBehindStore> store_;
  LruCache<ObjectId, ObjectLocation> location_cache_;
  LruCache<std::string, InsertedSequences> new_buckets_{kMaxNewBucketCount};  // By bucket key.

  Summary summary_;
  absl::btree_map<SegmentNumber, uint64_t> live_bytes_by_segment_;
  absl::btree_map<Placement, ObjectDigest> partition_digests_;
  // Saved many to a key, so that they cost a put almost nothing.
  absl::btree_map<SegmentNumber, std::vector<LogRecord>> unsaved_records_;
  absl::btree_set<SegmentNumber> dirty_segments_;
  absl::btree_set<Placement> dirty_partitions_;
  bool is_dirty_ = false;
};

inline BucketId GetBucket(const ObjectId& object) {
  return {object.placement.GetPartition(), object.generation, object.sequence / BucketId::kSequencesPerBucket};
}

}  // namespace rowan
