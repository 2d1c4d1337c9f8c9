#include "simulator/host_clock.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace rowan::simulator {
namespace {

// Time passes even in a loop over expired timers, as it does on a real machine.
constexpr Duration kExpiredTimerDelay = 1us;
// Keeps the arithmetic on a deadline such as TimePoint::max() in range.
constexpr Duration kMaxTimerDelay = 1000h;

}  // namespace

HostClock::HostClock(Scheduler& scheduler, std::string host_name, TimePoint initial_time)
    : scheduler_(scheduler),
      host_name_(std::move(host_name)),
      base_reading_(initial_time),
      base_time_(scheduler.now()) {}

TimePoint HostClock::Now() const {
  if (is_frozen_) return base_reading_;
  return base_reading_ + std::chrono::duration_cast<Duration>((scheduler_.now() - base_time_) * rate_);
}

void HostClock::RebaseClock() {
  base_reading_ = Now();
  base_time_ = scheduler_.now();
}

void HostClock::SetRate(double rate) {
  ROWAN_CHECK(rate > 0);
  RebaseClock();
  rate_ = rate;
  RescheduleTimers();
}

Runtime::TimerId HostClock::StartTimer(TimePoint deadline, std::function<void()> callback) {
  const Runtime::TimerId id = ++last_timer_id_;
  ScheduleTimer(id, timers_.emplace(id, PendingTimer{deadline, std::move(callback)}).first->second);
  return id;
}

void HostClock::CancelTimer(Runtime::TimerId id) {
  if (const auto timer = timers_.extract(id)) scheduler_.Cancel(timer.mapped().event);
}

void HostClock::ScheduleTimer(Runtime::TimerId id, PendingTimer& timer) {
  const TimePoint now = Now();
  const Duration delay = timer.deadline <= now
                             ? kExpiredTimerDelay
                             : std::chrono::ceil<Duration>(std::min(timer.deadline - now, kMaxTimerDelay) / rate_);
  timer.event = scheduler_.Schedule(scheduler_.now() + delay, host_name_, [this, id] { FireTimer(id); });
}

void HostClock::RescheduleTimers() {
  std::vector<std::pair<TimePoint, Runtime::TimerId>> order;
  for (const auto& [id, timer] : timers_) order.emplace_back(timer.deadline, id);
  std::ranges::sort(order);
  for (const auto& [deadline, id] : order) {
    PendingTimer& timer = timers_.at(id);
    scheduler_.Cancel(timer.event);
    ScheduleTimer(id, timer);
  }
}

void HostClock::FireTimer(Runtime::TimerId id) {
  if (is_paused_) return;  // Resume reschedules it.
  const auto timer = timers_.find(id);
  if (Now() < timer->second.deadline) return ScheduleTimer(id, timer->second);
  timers_.extract(timer).mapped().callback();
}

void HostClock::Pause(bool freezes_clock) {
  RebaseClock();
  is_paused_ = true;
  is_frozen_ = freezes_clock;
}

void HostClock::Resume() {
  if (!is_paused_) return;
  RebaseClock();
  is_paused_ = is_frozen_ = false;
  // A process that wakes may see either its expired timers or its completed I/O first.
  const Duration io_delay = scheduler_.DrawBoolean(0.5) ? 0us : 2 * kExpiredTimerDelay;
  scheduler_.Schedule(scheduler_.now() + io_delay, host_name_, [this] { resumed_.NotifyAll(); });
  RescheduleTimers();
}

Task<> HostClock::Delay(Duration delay) {
  struct ScopedEvent {
    Scheduler& scheduler;
    Scheduler::EventId id;
    ~ScopedEvent() { scheduler.Cancel(id); }
  };
  WaitQueue elapsed;
  const ScopedEvent event{
      scheduler_, scheduler_.Schedule(scheduler_.now() + delay, host_name_, [&elapsed] { elapsed.NotifyAll(); })};
  co_await elapsed.Wait();
  while (is_paused_) co_await resumed_.Wait();
}

Task<> HostClock::WaitForNotification(WaitQueue& queue) {
  co_await queue.Wait();
  while (is_paused_) co_await resumed_.Wait();
}

}  // namespace rowan::simulator
