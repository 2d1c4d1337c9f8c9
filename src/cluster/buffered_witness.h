// The commit points of one gateway worker, saved before their commits are acknowledged (I15).
//
// The witness record is flushed only every 50 ms, and these files fill that gap. One is flushed, for a power loss. The
// other is only written to the page cache, for a crash of the process while a flush stalls. Each worker's index has its
// own files, so none is ever removed. If the disk has no space for them, commits wait for the witness record instead.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/alternating_record.h"
#include "rpc/schema/group_status.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace rowan {

// The node's own AlternatingRecord, which ClusterView saves.
inline constexpr char kWitnessRecordPath[] = "witness";

class BufferedWitness {
 public:
  using CommitPoints = std::map<GroupId, CommitPoint>;

  // The highest points in the intact files of all workers.
  static Task<CommitPoints> LoadAll(Disk& disk);

  BufferedWitness(Runtime& runtime, size_t worker_index);

  // Completes once the point is durable, or within a bounded time if the disk fails or stalls. The caller has
  // passed `commit_point` to ClusterView::ObserveCommitPoint.
  Task<> Record(GroupId group, CommitPoint commit_point);

 private:
  // Saves all points with `write`, one call at a time.
  struct Writer {
    Task<Status> (BufferedWitness::*write)();
    Duration max_write_duration;
    uint64_t written_sequence = 0;
    TimePoint write_start_time;
    // Nobody waits for this writer until a write is fast again, or none is due.
    bool is_stalled = false;
    WaitQueue write_ended;
    TaskGroup task;
  };

  Task<> WaitForWriter(Writer& writer, uint64_t sequence);
  Task<> RunWriter(Writer& writer);
  Task<Status> WriteBufferedFile();
  Task<Status> FlushCommitPoints();
  Task<Status> WriteFlushedRecord();
  Task<Status> WaitForWitnessRecord(CommitPoints points, TimePoint deadline);

  Runtime& runtime_;
  const std::string buffered_path_;
  std::unique_ptr<File> buffered_file_;
  AlternatingRecord flushed_record_;
  bool is_flushed_record_loaded_ = false;
  CommitPoints commit_points_;
  uint64_t newest_sequence_ = 0;
  Writer buffered_writer_;
  Writer flushing_writer_;
};

}  // namespace rowan
