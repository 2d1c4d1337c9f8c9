// One host's clock and timers. The clock never goes backwards, a timer never fires before its deadline on that clock,
// and nothing fires while the host is paused.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "runtime/runtime.h"
#include "simulator/scheduler.h"

namespace rowan::simulator {

class HostClock {
 public:
  HostClock(Scheduler& scheduler, std::string host_name, TimePoint initial_time);

  const std::string& host_name() const { return host_name_; }
  TimePoint Now() const;
  void SetRate(double rate);

  Runtime::TimerId StartTimer(TimePoint deadline, std::function<void()> callback);
  void CancelTimer(Runtime::TimerId id);

  void Pause(bool freezes_clock);
  void Resume();

  // Completes when the host is not paused, after `delay` of simulation time, whatever the clock's rate.
  Task<> Delay(Duration delay);
  // Completes when the host is not paused, after a notification of `queue`.
  Task<> WaitForNotification(WaitQueue& queue);

 private:
  struct PendingTimer {
    TimePoint deadline;
    std::function<void()> callback;
    Scheduler::EventId event = 0;
  };

  // Call it before the rate changes.
  void RebaseClock();
  void ScheduleTimer(Runtime::TimerId id, PendingTimer& timer);
  void RescheduleTimers();
  void FireTimer(Runtime::TimerId id);

  Scheduler& scheduler_;
  std::string host_name_;
  // The clock read `base_reading_` at the simulation time `base_time_`.
  TimePoint base_reading_;
  Duration base_time_;
  double rate_ = 1;
  bool is_paused_ = false;
  bool is_frozen_ = false;
  WaitQueue resumed_;
  Runtime::TimerId last_timer_id_ = 0;
  absl::flat_hash_map<Runtime::TimerId, PendingTimer> timers_;
};

}  // namespace rowan::simulator
