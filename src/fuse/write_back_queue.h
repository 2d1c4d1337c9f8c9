// The writes to one file that --write-back has acknowledged and not yet committed.
//
// Overlapping writes and appends commit in order. So do small adjacent writes, which merge while they wait. After a
// failure nothing more is sent, and the error stays until ClearError.
#pragma once

#include <functional>
#include <list>
#include <vector>

#include "base/buffer.h"
#include "rpc/schema/mutation.h"
#include "runtime/synchronization.h"

namespace rowan {

class WriteBackQueue {
 public:
  using Committer = std::function<Task<Status>(WriteData, BufferList)>;

  // `memory` bounds the queued bytes of all files.
  WriteBackQueue(Semaphore& memory, Committer commit) : memory_(memory), commit_(std::move(commit)) {}

  // Completes when the write is queued.
  Task<Status> Add(WriteData write, Buffer data);
  // Completes when the writes that are queued now have ended.
  Task<> Drain();

  const Status& error() const { return error_; }
  void ClearError() { error_ = {}; }

 private:
  struct QueuedWrite {
    uint64_t sequence = 0;
    WriteData write;
    BufferList data;
    std::vector<Semaphore::Permit> permits;
    bool is_started = false;

    uint64_t GetEndOffset() const { return write.offset + data.size(); }
    bool CanAbsorb(const WriteData& next, size_t size) const;
    bool MustFollow(const QueuedWrite& earlier) const;
  };

  void StartReadyWrites();
  Task<> Commit(std::list<QueuedWrite>::iterator queued);

  Semaphore& memory_;
  Committer commit_;
  std::list<QueuedWrite> writes_;
  uint64_t last_sequence_ = 0;
  Status error_;
  WaitQueue write_ended_;
  TaskGroup commits_;
};

}  // namespace rowan
