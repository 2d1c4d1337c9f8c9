#include "simulator/host_clock.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace rowan::simulator {
namespace {

// Keeps the arithmetic on a deadline such as TimePoint::max() in range.
constexpr Duration kMaxTimerDelay = 1000h;

}  // namespace

HostClock::HostClock(Scheduler& scheduler, std::string host_name, TimePoint initial_time)
    : scheduler_(scheduler),
      host_name_(std::move(host_name)),
      base_reading_(initial_time),
      base_time_(scheduler.now()) {
  AddLoop();
}

HostClock::~HostClock() {
  first_loop()->Stop([] {});
}

std::shared_ptr<SimulatedLoop> HostClock::AddLoop() {
  return loops_.emplace_back(std::make_shared<SimulatedLoop>(process_));
}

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

Runtime::TimerId HostClock::StartTimer(SimulatedLoop& loop, TimePoint deadline, std::function<void()> callback) {
  const Runtime::TimerId id = ++last_timer_id_;
  ScheduleTimer(id, timers_.emplace(id, PendingTimer{&loop, deadline, std::move(callback)}).first->second);
  return id;
}

void HostClock::CancelTimer(Runtime::TimerId id) {
  if (const auto timer = timers_.extract(id)) scheduler_.Cancel(timer.mapped().event);
}

void HostClock::ScheduleTimer(Runtime::TimerId id, PendingTimer& timer) {
  const TimePoint now = Now();
  if (timer.deadline <= now) return timer.loop->AddExpiredTimer([this, id] { FireTimer(id); });
  const Duration delay = std::chrono::ceil<Duration>(std::min(timer.deadline - now, kMaxTimerDelay) / rate_);
  timer.event = scheduler_.Schedule(scheduler_.now() + delay, host_name_, [this, id] {
    if (!process_.is_paused) ScheduleTimer(id, timers_.at(id));  // Otherwise Resume reschedules it.
  });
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
  // It may have been cancelled while it waited for its turn.
  if (const auto timer = timers_.extract(id)) timer.mapped().callback();
}

void HostClock::Pause(bool freezes_clock) {
  RebaseClock();
  process_.is_paused = true;
  is_frozen_ = freezes_clock;
}

void HostClock::Resume() {
  if (!process_.is_paused) return;
  RebaseClock();
  process_.is_paused = is_frozen_ = false;
  RescheduleTimers();
  for (const auto& loop : loops_) loop->Resume();
}

Task<> HostClock::Delay(Duration delay) {
  struct ScopedEvent {
    Scheduler& scheduler;
    Scheduler::EventId id;
    ~ScopedEvent() { scheduler.Cancel(id); }
  };
  SimulatedLoop& loop = GetCallingLoop();
  WaitQueue elapsed;
  const ScopedEvent event{
      scheduler_, scheduler_.Schedule(scheduler_.now() + delay, host_name_, [&elapsed] { elapsed.NotifyAll(); })};
  co_await elapsed.Wait();
  co_await loop.WaitForIoDispatch();
}

Task<> HostClock::WaitForNotification(WaitQueue& queue) {
  SimulatedLoop& loop = GetCallingLoop();
  co_await queue.Wait();
  co_await loop.WaitForIoDispatch();
}

}  // namespace rowan::simulator
