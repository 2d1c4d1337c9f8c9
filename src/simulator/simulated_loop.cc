#include "simulator/simulated_loop.h"

namespace rowan::simulator {
namespace {

constexpr Duration kMaxTurnDuration = 20us;

template <typename Callback>
void RunCallbacks(std::vector<Callback>& callbacks, const bool& is_stopped) {
  for (Callback& callback : std::exchange(callbacks, {})) {
    if (is_stopped) return;
    std::exchange(callback, nullptr)();
    RunReadyTasks();
  }
}

}  // namespace

void SimulatedLoop::Post(absl::AnyInvocable<void()> callback) {
  if (is_stopped_) return;
  posted_callbacks_.push_back(std::move(callback));
  ScheduleTurn();
}

void SimulatedLoop::AddExpiredTimer(std::function<void()> callback) {
  expired_timers_.push_back(std::move(callback));
  ScheduleTurn();
}

WaitQueue::Awaiter SimulatedLoop::WaitInNextTurn(WaitQueue& queue) {
  ScheduleTurn();
  return queue.Wait();
}

// Test code may act as a host outside that host's turns.
WaitQueue::Awaiter SimulatedLoop::WaitForEndOfTurn() {
  return process_.running_loop == this ? turn_ended_.Wait() : WaitInNextTurn(turn_ended_);
}

void SimulatedLoop::Resume() {
  is_turn_interrupted_ = process_.scheduler.DrawBoolean(0.5);
  ScheduleTurn();
}

void SimulatedLoop::Stop(absl::AnyInvocable<void()> clean_up) {
  SimulatedLoop* const caller = std::exchange(process_.running_loop, this);
  clean_up();
  process_.running_loop = caller;
  is_stopped_ = true;
  posted_callbacks_.clear();
}

void SimulatedLoop::ScheduleTurn() {
  if (std::exchange(is_turn_scheduled_, true)) return;
  process_.scheduler.Schedule(busy_until_, process_.host_name, [self = shared_from_this()] { self->RunTurn(); });
}

void SimulatedLoop::RunTurn() {
  is_turn_scheduled_ = false;
  if (is_stopped_ || process_.is_paused) return;
  const Duration duration = process_.scheduler.DrawLatency(kMaxTurnDuration);
  busy_until_ = process_.scheduler.now() + duration;
  busy_time_ += duration;

  process_.running_loop = this;
  WaitQueue yielded = std::exchange(yielded_, {});
  if (std::exchange(is_turn_interrupted_, false)) {
    ScheduleTurn();
  } else {
    for (WaitQueue completed_io = std::exchange(completed_io_, {}); !completed_io.empty(); RunReadyTasks()) {
      completed_io.NotifyOne();
    }
    RunCallbacks(posted_callbacks_, is_stopped_);
  }
  RunCallbacks(expired_timers_, is_stopped_);
  yielded.NotifyAll();
  for (RunReadyTasks(); !turn_ended_.empty(); RunReadyTasks()) turn_ended_.NotifyAll();
  process_.running_loop = nullptr;
}

}  // namespace rowan::simulator
