// Decides how long an idle event loop polls before it sleeps (journal/polling.md).
//
// Waking a sleeping virtual CPU costs more than a small request does. So a loop polls while both its waits and its work
// between them are short, as in a chain of single requests, and only on a core that nothing else wants. A loop that is
// idle, or that works on batches, never polls.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <utility>

#include "base/units.h"

namespace rowan {

// The cores on which the calling thread may run.
int CountUsableCores();

class PollPolicy {
 public:
  explicit PollPolicy(std::function<TimePoint()> read_clock) : read_clock_(std::move(read_clock)) {}

  // Has no effect with only a few cores.
  void Enable(int core_count);

  // Calls `has_event` with the current time until it returns true. Returns false if the loop should sleep instead.
  bool Poll(TimePoint start_time, absl::FunctionRef<bool(TimePoint)> has_event);
  // Call it at the end of every wait, polled or not.
  void RecordWait(TimePoint start_time);
  // The total time spent in Poll, without long preemptions.
  Duration polled_time() const { return polled_time_; }

 private:
  void Suspend(TimePoint now);

  std::function<TimePoint()> read_clock_;
  Duration max_duration_{};
  // A short wait adds one, and a long one takes more.
  int credit_ = 0;
  TimePoint wait_end_time_;
  // A moving average of the time between two waits.
  Duration typical_work_{};
  TimePoint resume_time_;
  Duration suspension_{};
  Duration polled_time_{};
};

}  // namespace rowan
