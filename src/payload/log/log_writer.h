// Appends records to the active segment with group commit: one write and one flush for all that queued meanwhile. A
// record enters the index only when it is durable. After a failed write the segment is never written again.
#pragma once

#include <deque>

#include "payload/log/object_index.h"
#include "payload/object_log.h"
#include "runtime/synchronization.h"

namespace rowan {

class LogWriter {
 public:
  LogWriter(Runtime& runtime, const ObjectLogOptions& options, SegmentSet& segments, ObjectIndex& index);

  // With `source`, a relocation: it takes effect only if the object is still there when the copy is durable.
  Future<Status> Append(const ObjectId& object, Buffer blocks, std::optional<ObjectLocation> source,
                        bool is_standby = false);
  // Closes the active segment, and starts no batch while the permit lasts.
  Task<Semaphore::Permit> Suspend();
  // True for the active segment, and for one that is being created.
  bool IsWritable(SegmentNumber number) const { return number == position_.segment; }

  void set_segment_bytes(uint64_t segment_bytes) { segment_bytes_ = segment_bytes; }
  uint64_t queued_bytes() const { return queued_bytes_; }
  WaitQueue& batch_completed() { return batch_completed_; }

 private:
  struct PendingRecord {
    LogRecord record;
    Buffer blocks;
    std::optional<ObjectLocation> source;
    bool is_standby = false;
    Future<Status> result;
  };

  Task<> WriteBatches();
  Task<Status> OpenSegment();
  void CloseSegment();
  std::vector<PendingRecord> TakeBatch();
  Task<Status> WriteBatch(std::vector<PendingRecord>& batch);
  size_t PartitionUncached(std::vector<PendingRecord>& batch) const;
  BufferList EncodeRecords(std::span<PendingRecord> records, uint64_t offset) const;
  size_t GetPaddingSize(uint64_t end_offset, bool has_relocations) const;
  void CompleteBatch(std::span<const PendingRecord> batch, Status status);

  const ObjectLogOptions& options_;
  SegmentSet& segments_;
  ObjectIndex& index_;
  const Buffer zeros_;
  uint64_t segment_bytes_;

  std::shared_ptr<File> file_;  // Null if no segment is active.
  LogPosition position_;

  std::deque<PendingRecord> queue_;
  uint64_t queued_bytes_ = 0;  // Includes the batch in progress.
  WaitQueue record_queued_;
  WaitQueue batch_completed_;
  Semaphore mutex_{1};
  uint64_t& flush_count_;
  uint64_t& written_bytes_;
  TaskGroup tasks_;
};

}  // namespace rowan
