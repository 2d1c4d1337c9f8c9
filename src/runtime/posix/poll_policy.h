// Decides how long an idle event loop polls before it sleeps (journal/polling.md).
//
// Waking a sleeping virtual CPU costs more than a small request does. So a loop polls while both its waits and its work
// between them are short, as in a chain of single requests, and only on a core that nothing else wants. A loop that is
// idle, or that works on batches, never polls. While most cores of a large machine are idle, it also polls through
// waits that include a disk flush, as in a chain of single commits.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <utility>

#include "base/units.h"

namespace rowan {

// The cores on which the calling thread may run.
int CountUsableCores();
// The threads of the whole machine that run or wait for a core; INT_MAX if that is unknown.
int CountRunnableThreads();

class PollPolicy {
 public:
  // Without `count_runnable_threads`, it never polls through long waits.
  explicit PollPolicy(std::function<TimePoint()> read_clock, std::function<int()> count_runnable_threads = nullptr)
      : read_clock_(std::move(read_clock)), count_runnable_threads_(std::move(count_runnable_threads)) {}

  // Has no effect with only a few cores.
  void Enable(int core_count);

  // Calls `has_event` with the current time until it returns true. Returns false if the loop should sleep instead.
  bool Poll(TimePoint start_time, absl::FunctionRef<bool(TimePoint)> has_event);
  // Call it at the end of every wait, polled or not.
  void RecordWait(TimePoint start_time);
  // The total time spent in Poll, without long preemptions.
  Duration polled_time() const { return polled_time_; }

 private:
  Duration ChoosePollDuration(TimePoint now);
  bool IsMachineMostlyIdle(TimePoint now);
  void Suspend(TimePoint now);

  std::function<TimePoint()> read_clock_;
  std::function<int()> count_runnable_threads_;
  int core_count_ = 0;  // Zero unless polling is enabled.
  // For each of the two poll durations: a wait that it covers adds one, and a longer wait subtracts more.
  int short_poll_credit_ = 0;
  int long_poll_credit_ = 0;
  TimePoint wait_end_time_;
  // A moving average of the time between two waits.
  Duration typical_work_{};
  // A moving average of `count_runnable_threads_`.
  double runnable_thread_count_ = 0;
  TimePoint thread_count_time_;
  TimePoint resume_time_;
  Duration suspension_{};
  Duration polled_time_{};
};

}  // namespace rowan
