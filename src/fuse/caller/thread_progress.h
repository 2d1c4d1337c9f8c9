// Tells from /proc whether a thread has passed a short stretch of kernel code in which it can be preempted, but does
// not sleep. No timeout can tell that on a saturated machine (journal/page-cache.md).
#pragma once

#include <sys/types.h>

#include <optional>

#include "runtime/runtime.h"

namespace rowan {

class ThreadProgress {
 public:
  static constexpr Duration kPollInterval = 1ms;

  explicit ThreadProgress(pid_t thread_id) : thread_id_(thread_id) {}

  // Whether the thread has run, slept or exited since the first call. Empty if /proc does not show that.
  std::optional<bool> HasAdvanced();

 private:
  pid_t thread_id_;
  std::optional<Duration> first_run_time_;
  bool has_advanced_ = false;
};

// Whether the thread sleeps until a page is unlocked or written.
bool IsWaitingForPage(pid_t thread_id);

}  // namespace rowan
