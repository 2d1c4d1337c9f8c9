// Immutable objects on one disk: append-only segments with group commit, and an index that is written behind them.
//
// The segments are the truth. Opening replays only those written since the last checkpoint of the index, and a corrupt
// index is rebuilt from all of them. A deletion is recorded only in the index, so that it needs no space: a crash or a
// rebuild may undo it, and the owner must be able to find such objects again. While the index is being recovered at
// run time, calls return kUnavailable.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "payload/range_reader.h"
#include "rpc/schema/store.h"
#include "runtime/runtime.h"

namespace rowan {

struct ObjectLogOptions {
  // For the segments. 0, or more than the file system has, is what the file system has.
  uint64_t capacity_bytes = 0;
  // Segments grow with the log between these bounds, but stay small beside the capacity.
  uint64_t min_segment_bytes = 32 * kMiB;
  uint64_t max_segment_bytes = 256 * kMiB;
  size_t max_batch_bytes = 8 * kMiB;
  // A small batch that extends a file writes this many zeros after itself, so that the next flushes only overwrite.
  size_t zero_fill_bytes = 256 * kKiB;
  // Either starts a checkpoint. They bound the replay at a restart.
  uint64_t checkpoint_bytes = 256 * kMiB;
  Duration checkpoint_interval = 10s;
  size_t index_cache_entries = 256 * 1024;
  // Compaction starts when garbage exceeds this fraction of the live bytes. A busy log tolerates more, and a full one
  // less.
  double max_garbage_ratio = 0.2;
  // See RecentPuts. Stores turn it on. A site does not, because its peers' reads of what it has just staged are
  // followed by those of its hosts, which need the page cache.
  bool retains_recent_puts = false;
};

struct ObjectLogUsage {
  uint64_t object_count = 0;
  uint64_t live_bytes = 0;      // With record headers and checksums.
  uint64_t disk_bytes = 0;      // Of all segment files.
  uint64_t capacity_bytes = 0;  // The live bytes at which Put returns kNoSpace.
  // The configured capacity or the size of the file system, whichever is smaller.
  uint64_t nominal_capacity_bytes = 0;
};

struct StoredObject {
  ObjectId object;
  uint32_t size = 0;
};

// A repair may use part of the space that is kept from new objects. A standby copy is a new one that is read only if
// another store fails.
// A relocation, which frees more than it takes, may use a further part that repairs cannot exhaust.
// A conversion, which takes more than it frees, leaves space for new objects.
enum class PutKind : uint8_t { kNew, kStandby, kRepair, kRelocation, kConversion };

// Called when an object enters the index (`sign` is 1), also in a replay, and when it is deleted (-1).
using ObjectObserver = std::function<void(const ObjectId& object, int sign)>;

inline BucketId GetBucket(const ObjectId& object) {
  return {object.placement.GetPartition(), object.generation, object.sequence / BucketId::kSequencesPerBucket};
}

class ObjectLog : public RangeReader {
 public:
  // Creates `directory` if it is missing. Returns kNotSupported for an unknown format version.
  static Task<Result<std::unique_ptr<ObjectLog>>> Open(Runtime& runtime, std::string directory,
                                                       ObjectLogOptions options, ObjectObserver observer = {});
  ~ObjectLog() override;

  // Durable on success; concurrent calls share a flush. Replaces an existing copy. A cancelled or failed call may still
  // take effect. `data` has 1 to kMaxObjectBytes bytes. Errors: kNoSpace, kIoError, kUnavailable.
  Task<Status> Put(ObjectId object, const BufferList& data);
  // As Put, for the result of EncodeBlocks, which it verifies.
  Task<Status> PutBlocks(ObjectId object, Buffer blocks, PutKind kind);

  // Verified bytes. Errors: kNotFound, kCorrupt, kOutOfRange, kIoError, kUnavailable.
  Task<Result<BufferList>> ReadRange(ObjectRange range) override;
  // Verified blocks with their checksums; fewer than `block_count` at the end of the object.
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);
  // The same from memory, for an object that has just been put. Unlike ReadBlocks, it does not check the disk.
  std::optional<Buffer> FindRecentBlocks(const ObjectId& object, uint32_t first_block, uint32_t block_count);
  // One for each object; 0 for an absent one.
  Task<Result<std::vector<uint32_t>>> GetObjectSizes(std::vector<ObjectId> objects);

  // An absent object is not an error. Compaction returns the space in the background.
  Task<Status> DeleteObjects(std::vector<ObjectId> objects);
  // Makes earlier deletions durable, and returns all the space that is worth the copying.
  Task<Status> Compact();

  // These two block the loop if the object's index entries are not in memory. Returns kNotFound for an absent object.
  Result<uint32_t> GetObjectSize(const ObjectId& object);
  Status Delete(const ObjectId& object);
  // Brings those entries into memory.
  Task<Status> PreloadObjects(std::vector<ObjectId> objects);

  // Up to `limit` objects that follow `after`, ordered by partition, generation and sequence. No list is atomic:
  // it has what exists throughout the call, and may have what is put or deleted during it.
  Task<Result<std::vector<StoredObject>>> ListObjects(std::optional<ObjectId> after, size_t limit);
  Task<Result<std::vector<ObjectId>>> ListBucketObjects(BucketId bucket);
  // Up to `limit` non-empty buckets of the partition of `first`, from `first` on.
  Task<Result<std::vector<BucketDigest>>> ListBuckets(BucketId first, size_t limit);
  // Each digest is current when `visitor` gets it. A failure voids them all.
  Task<Status> VisitBucketDigests(std::vector<BucketId> buckets, std::function<void(BucketDigest)> visitor);
  // These two are meaningful only while status() is ok. Empty partitions are not listed.
  ObjectDigest GetPartitionDigest(Placement partition) const;
  std::vector<Placement> ListPartitions() const;

  Status status() const;
  ObjectLogUsage GetUsage() const;
  // True while puts keep being delayed so that compaction can keep up.
  bool IsCompactionBehind() const;
  // See ReadWatchdog.
  bool HasDiskStalledRecently() const;
  // Random. It changes when the index is created or rebuilt, that is, when objects may have been lost.
  uint64_t index_id() const;
  // It grows whenever deletions may have been undone.
  uint64_t index_open_count() const;

 private:
  struct State;
  explicit ObjectLog(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace rowan
