// Appends records with group commit: one write and one flush for all that queued meanwhile. A record enters the index
// only when it is durable. After a failed write the segment is never written again.
//
// Each stream has its own active segment. Standby copies and parity bypass the page cache, so that a
// put does not wait for the slower streams that keep the rest in memory for readers. And short records are apart from
// bulk data, so that they never wait for its batch, and do not pin its segments. The survivors of this log's or a
// shard's compaction are apart from new records, most of which die much sooner.
#pragma once

#include <array>
#include <deque>

#include "object_log/object_index.h"
#include "object_log/object_log.h"
#include "runtime/log_appender.h"
#include "runtime/synchronization.h"

namespace rowan {

inline bool IsBulkObject(const ObjectId& object, size_t size) {
  constexpr size_t kMinBulkObjectBytes = 128 * kKiB;
  return object.placement.is_coded() || size >= kMinBulkObjectBytes;
}

class LogWriter {
 public:
  LogWriter(Runtime& runtime, const ObjectLogOptions& options, SegmentSet& segments, ObjectIndex& index);

  // With `source`, a relocation: it takes effect only if the object is still there when the copy is durable.
  Future<Status> Append(const ObjectId& object, Buffer blocks, std::optional<ObjectLocation> source, CachePolicy policy,
                        bool is_survivor);
  // Closes the active segments, and starts no batch while the permit lasts.
  Task<Semaphore::Permit> Suspend();
  // True for an active segment, and for one that is being created.
  bool IsWritable(SegmentNumber number) const;

  void set_segment_bytes(uint64_t segment_bytes) { segment_bytes_ = segment_bytes; }
  uint64_t queued_bytes() const { return queued_bytes_; }
  WaitQueue& batch_completed() { return batch_completed_; }

 private:
  static constexpr size_t kStreamCount = 8;
  // The bits of an index into `streams_`.
  static constexpr size_t kUncachedBit = 1;
  static constexpr size_t kBulkBit = 2;
  static constexpr size_t kSurvivorBit = 4;

  struct PendingRecord {
    LogRecord record;
    Buffer blocks;
    std::optional<ObjectLocation> source;
    Future<Status> result;
  };

  struct Stream {
    CachePolicy policy = CachePolicy::kCached;
    bool has_large_writes = false;
    std::optional<LogAppender> appender;  // Unset if no segment is active.
    // The end of the records that are in the index.
    SegmentPosition position;
    std::deque<PendingRecord> queue;
    WaitQueue record_queued;
  };

  Task<> WriteBatches(Stream& stream);
  Task<Status> OpenSegment(Stream& stream);
  static void CloseSegment(Stream& stream);
  std::vector<PendingRecord> TakeBatch(Stream& stream) const;
  BufferList EncodeRecords(std::span<PendingRecord> records, SegmentPosition position) const;
  size_t GetGrowthBytes(std::span<const PendingRecord> batch, uint64_t offset, size_t size) const;
  Task<Status> WriteBatch(Stream& stream, std::span<PendingRecord> batch);
  Task<> PreloadEntries(std::span<const PendingRecord> batch);
  void CompleteBatch(std::span<const PendingRecord> batch, Status status);

  const ObjectLogOptions& options_;
  SegmentSet& segments_;
  ObjectIndex& index_;
  uint64_t segment_bytes_;

  std::array<Stream, kStreamCount> streams_;
  uint64_t queued_bytes_ = 0;  // Includes the batches in progress.
  WaitQueue batch_completed_;
  // A batch holds one unit, and a suspension all.
  Semaphore batch_permits_{kStreamCount};
  Semaphore creation_mutex_{1};
  uint64_t& flush_count_;
  uint64_t& written_bytes_;
  TaskGroup tasks_;
};

}  // namespace rowan
