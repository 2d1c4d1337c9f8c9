// Decides how long an idle event loop polls before it sleeps (journal/polling.md).
//
// Waking a sleeping virtual CPU costs more than a small request does. So a loop polls while its waits are short, and
// only on a core that nothing else wants. A loop whose events are far apart never polls.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/units.h"

namespace rowan {

class PollPolicy {
 public:
  // Zero turns polling off.
  void SetMaxDuration(Duration duration) { max_duration_ = duration; }

  // Calls `has_event` with the current time until it returns true. Returns false if the loop should sleep instead.
  bool Poll(TimePoint start_time, absl::FunctionRef<bool(TimePoint)> has_event);
  // Call it at the end of every wait, polled or not.
  void RecordWait(TimePoint start_time);

 private:
  void Suspend(TimePoint now);

  Duration max_duration_{};
  // A short wait adds one, and a long one takes more.
  int credit_ = 0;
  TimePoint resume_time_;
  Duration suspension_{};
};

}  // namespace rowan
