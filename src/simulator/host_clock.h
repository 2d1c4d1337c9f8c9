// One host's clock, timers and event loops. The clock never goes backwards, a timer never fires before its deadline on
// that clock, and nothing fires while the host is paused.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "simulator/scheduler.h"
#include "simulator/simulated_loop.h"

namespace rowan::simulator {

class HostClock {
 public:
  HostClock(Scheduler& scheduler, std::string host_name, TimePoint initial_time);
  ~HostClock();

  const std::string& host_name() const { return host_name_; }
  TimePoint Now() const;
  void SetRate(double rate);

  // The first loop lasts as long as the host.
  const std::shared_ptr<SimulatedLoop>& first_loop() const { return loops_.front(); }
  std::shared_ptr<SimulatedLoop> AddLoop();
  void RemoveLoop(const std::shared_ptr<SimulatedLoop>& loop) { std::erase(loops_, loop); }
  // False while another loop of this host runs, when a use of `loop` would be a data race in production.
  bool MayUse(const SimulatedLoop& loop) const {
    return process_.running_loop == nullptr || process_.running_loop == &loop;
  }

  Runtime::TimerId StartTimer(SimulatedLoop& loop, TimePoint deadline, std::function<void()> callback);
  void CancelTimer(Runtime::TimerId id);

  void Pause(bool freezes_clock);
  void Resume();

  // Completes in a turn of the caller's loop, after `delay` of simulation time, whatever the clock's rate.
  Task<> Delay(Duration delay);
  // Completes in a turn of the caller's loop, after a notification of `queue`.
  Task<> WaitForNotification(WaitQueue& queue);

 private:
  struct PendingTimer {
    SimulatedLoop* loop;
    TimePoint deadline;
    std::function<void()> callback;
    Scheduler::EventId event = 0;
  };

  // Call it before the rate changes.
  void RebaseClock();
  void ScheduleTimer(Runtime::TimerId id, PendingTimer& timer);
  void RescheduleTimers();
  void FireTimer(Runtime::TimerId id);
  SimulatedLoop& GetCallingLoop() const { return process_.running_loop ? *process_.running_loop : *first_loop(); }

  Scheduler& scheduler_;
  std::string host_name_;
  // The clock read `base_reading_` at the simulation time `base_time_`.
  TimePoint base_reading_;
  Duration base_time_;
  double rate_ = 1;
  bool is_frozen_ = false;
  SimulatedLoop::Process process_{scheduler_, host_name_};
  std::vector<std::shared_ptr<SimulatedLoop>> loops_;
  Runtime::TimerId last_timer_id_ = 0;
  absl::flat_hash_map<Runtime::TimerId, PendingTimer> timers_;
};

}  // namespace rowan::simulator
