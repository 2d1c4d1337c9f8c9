// The space of an object log: how much new objects may take, and the compaction that returns what is dead.
//
// New objects never use the reserve, which holds the live records of any one segment. So compaction can always proceed,
// and a full log can still delete.
#pragma once

#include "object_log/log_writer.h"

namespace rowan {

class LogCompactor {
 public:
  LogCompactor(Runtime& runtime, const ObjectLogOptions& options, SegmentSet& segments, ObjectIndex& index,
               LogWriter& writer)
      : runtime_(runtime), options_(options), segments_(segments), index_(index), writer_(writer) {}

  // Measures the file system again, and lets the memory of recent puts decay.
  Task<> RefreshCapacity();
  uint64_t GetLiveBytesLimit(PutKind kind) const;
  uint64_t nominal_capacity_bytes() const { return nominal_capacity_bytes_; }
  // False if a record of `size` bytes must wait for compaction.
  bool HasCapacity(uint64_t size) const;
  void RecordPut(uint64_t size) { recent_put_bytes_ += size; }

  // Frees the empty segments, or else compacts some. Returns false if there was nothing to do. With `is_urgent`, all
  // garbage that is worth the copying is too much. It must not overlap with another use of ObjectIndex::Checkpoint.
  Task<Result<bool>> RunStep(bool is_urgent);

 private:
  // Live records that are close enough in one segment to share a read.
  using Run = std::vector<LogRecord>;

  uint64_t GetWritableBytes() const;
  uint64_t GetSegmentBytes() const;
  uint64_t GetAllowedGarbage() const;
  std::optional<SegmentNumber> ChooseVictim(bool skips_active_segment) const;
  std::vector<SegmentNumber> ListNearlyEmptySegments(bool is_idle) const;
  Task<Result<bool>> FreeEmptySegments(bool keeps_spares);
  Task<Status> CompactSegments(std::vector<SegmentNumber> victims);
  Task<Status> RelocateLiveRecords(SegmentNumber number);
  // Adds the record to `runs_`, and relocates those when they fill a batch.
  Task<Status> QueueRelocation(LogRecord record);
  Task<Status> RelocateRuns();
  Task<Result<std::vector<Buffer>>> ReadRun(const Run& run);

  Runtime& runtime_;
  const ObjectLogOptions& options_;
  SegmentSet& segments_;
  ObjectIndex& index_;
  LogWriter& writer_;

  uint64_t capacity_bytes_ = 0;
  uint64_t nominal_capacity_bytes_ = 0;
  uint64_t recent_put_bytes_ = 0;
  TimePoint last_refresh_time_;
  std::vector<Run> runs_;
  uint64_t run_bytes_ = 0;  // With the gaps.
  // Of the records that are in the writer's queue.
  uint64_t relocation_bytes_ = 0;
  // Its compaction failed, so the next choice passes over it.
  SegmentNumber failed_victim_ = 0;
};

}  // namespace rowan
