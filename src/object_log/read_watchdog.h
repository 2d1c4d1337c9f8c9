// Fails the reads of a stalled disk. The loop keeps answering pings during a stall, so readers cannot tell it from a
// long queue. A disk counts as stalled if, of the reads in progress, none completes within a second. An overloaded disk
// completes some, and its reads never fail here.
#pragma once

#include "base/buffer.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

class ReadWatchdog {
 public:
  explicit ReadWatchdog(Runtime& runtime) : runtime_(runtime) { tasks_.Spawn(DetectStalls()); }

  // Returns the result of `read`, or cancels it and returns kUnavailable if the disk stalls.
  Task<Result<Buffer>> WatchRead(Task<Result<Buffer>> read);
  // True for a few seconds after reads have failed.
  bool HasStalledRecently() const { return runtime_.Now() < stall_report_end_time_; }

 private:
  Task<> DetectStalls();

  Runtime& runtime_;
  // The reads in progress that began before the current period, and during it.
  internal::IntrusiveList<Waiter> old_reads_;
  internal::IntrusiveList<Waiter> new_reads_;
  uint64_t period_number_ = 0;
  bool has_old_read_completed_ = false;
  TimePoint stall_report_end_time_;
  WaitQueue read_started_;
  TaskGroup tasks_;
};

}  // namespace rowan
