// Tells whether a thread has passed a short stretch of kernel code in which it can be preempted, but does not sleep. No
// timeout can tell that on a saturated machine (journal/page-cache.md).
#pragma once

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class ThreadProgress {
 public:
  static constexpr Duration kPollInterval = 1ms;

  explicit ThreadProgress(pid_t thread_id, Duration min_run_time = kMinRunTime)
      : thread_id_(thread_id), min_run_time_(min_run_time) {}

  pid_t thread_id() const { return thread_id_; }
  // Whether the thread has run, slept or exited since the first call. Empty if that is unknown. `run_time` is the
  // current result of CallerInspector::FindRunTime.
  std::optional<bool> HasAdvanced(std::optional<Duration> run_time) {
    if (has_advanced_) return true;
    if (!run_time) return std::nullopt;
    if (!first_run_time_) first_run_time_ = run_time;
    has_advanced_ = *run_time == Duration::max() || *run_time - *first_run_time_ >= min_run_time_;
    return has_advanced_;
  }

 private:
  // Far more than a context switch and the few instructions that a thread has to pass.
  static constexpr Duration kMinRunTime = std::chrono::microseconds(250);

  pid_t thread_id_;
  Duration min_run_time_;
  std::optional<Duration> first_run_time_;
  bool has_advanced_ = false;
};

}  // namespace rowan
