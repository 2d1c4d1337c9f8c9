// Paces a leader's background steps, so that one volume's work delays no other (journal/background-steps.md). The steps
// of all volumes take turns, and each is one log entry of about 1 ms.
#pragma once

#include <functional>

#include "runtime/synchronization.h"

namespace rowan {

class StepPacer {
 public:
  // A step does `work_units` times the work of about 1 ms.
  using Step = std::function<Task<Status>(uint32_t work_units)>;

  explicit StepPacer(Runtime& runtime) : runtime_(runtime) {}

  Task<Status> RunStep(Step step);

  // After a step of `duration`, during which the loop was busy for `busy_time`: lets the loop be idle half of the time,
  // so the pause grows with the other volumes' load.
  static Duration ComputePause(Duration duration, Duration busy_time);
  // Where a commit takes long, so does every write, and steps of 1 ms would fall behind the hosts' removals.
  static uint32_t ComputeWorkUnits(Duration mean_idle_time);

 private:
  Runtime& runtime_;
  Semaphore mutex_{1};
  TimePoint next_start_time_;
  Duration mean_idle_time_{};  // Of the loop, during a step.
};

}  // namespace rowan
