// Runs a health check at an interval, and at once when `rowan status` asks for its present result.
#pragma once

#include <functional>
#include <optional>

#include "runtime/runtime.h"

namespace rowan {

class PeriodicCheck {
 public:
  // Runs of `check` never overlap. Make this object the last member of whatever `check` uses.
  PeriodicCheck(Runtime& runtime, Duration interval, std::function<Task<>()> check);

  // Completes when a run that began after this call has ended, or after `timeout`. Concurrent calls share runs.
  Task<> Refresh(Duration timeout);
  // Of the run in progress; zero if there is none.
  Duration GetRunDuration() const { return start_time_ ? runtime_.Now() - *start_time_ : Duration(); }

 private:
  Task<> RunChecks(Duration interval, std::function<Task<>()> check);

  Runtime& runtime_;
  std::optional<TimePoint> start_time_;
  uint64_t completed_count_ = 0;
  uint64_t requested_count_ = 0;
  WaitQueue requested_;
  WaitQueue completed_;
  TaskGroup tasks_;
};

}  // namespace rowan
