// Tells whether a thread has passed a short stretch of kernel code in which it can be preempted, but does not sleep. No
// timeout can tell that on a saturated machine, and no CPU time on a saturated hypervisor (journal/page-cache.md).
#pragma once

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class ThreadProgress {
 public:
  static constexpr Duration kPollInterval = 1ms;

  explicit ThreadProgress(pid_t thread_id) : thread_id_(thread_id) {}

  pid_t thread_id() const { return thread_id_; }
  // Whether the thread has run, slept or exited since the first call. Empty if that is unknown. `activity` is the
  // current result of CallerInspector::FindActivity.
  std::optional<bool> HasAdvanced(const std::optional<ThreadActivity>& activity) {
    if (has_advanced_) return true;
    if (!activity) return std::nullopt;
    if (!first_activity_ || (activity->sampled_times && !first_activity_->sampled_times)) first_activity_ = activity;
    has_advanced_ = !activity->is_runnable || HasRun(*first_activity_, *activity);
    return has_advanced_;
  }

 private:
  // For a thread that stays in the kernel. It takes several timer interrupts, between which its CPU has executed.
  static constexpr Duration kMinSystemTime = 20ms;
  // Without sampled times. docs/guarantees.md states the assumption.
  static constexpr Duration kMinCpuTime = 100ms;

  static bool HasRun(const ThreadActivity& first, const ThreadActivity& last) {
    if (!first.sampled_times) return last.cpu_time - first.cpu_time >= kMinCpuTime;
    return last.sampled_times && (last.sampled_times->user_time > first.sampled_times->user_time ||
                                  last.sampled_times->system_time - first.sampled_times->system_time >= kMinSystemTime);
  }

  pid_t thread_id_;
  std::optional<ThreadActivity> first_activity_;
  bool has_advanced_ = false;
};

}  // namespace rowan
