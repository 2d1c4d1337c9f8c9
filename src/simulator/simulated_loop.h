// The turns of one simulated event loop, in the order of the real one (runtime/posix/event_loop.cc): completed I/O,
// posted callbacks, expired timers, tasks that yielded in the previous turn, and tasks that wait for the turn's end.
//
// A turn takes no virtual time, but the loop then stays busy for a random time. The events that arrive meanwhile share
// the next turn, so that requests and output form batches as they do in production.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "runtime/loop.h"
#include "runtime/task.h"
#include "simulator/scheduler.h"

namespace rowan::simulator {

class SimulatedLoop final : public Mailbox, public std::enable_shared_from_this<SimulatedLoop> {
 public:
  // What the loops of one host share.
  struct Process {
    Scheduler& scheduler;
    std::string_view host_name;
    bool is_paused = false;
    // The loop whose code is running; null if it is none of this host's.
    SimulatedLoop* running_loop = nullptr;
  };

  explicit SimulatedLoop(Process& process) : process_(process) {}

  void Post(absl::AnyInvocable<void()> callback) override;
  void AddExpiredTimer(std::function<void()> callback);
  // For a task whose I/O has just completed.
  WaitQueue::Awaiter WaitForIoDispatch() { return WaitInNextTurn(completed_io_); }
  WaitQueue::Awaiter Yield() { return WaitInNextTurn(yielded_); }
  WaitQueue::Awaiter WaitForEndOfTurn();
  Duration busy_time() const { return busy_time_; }

  // Call it when the process's pause has ended and its expired timers have been added.
  void Resume();
  // Runs `clean_up` as this loop, and discards all pending and later callbacks.
  void Stop(absl::AnyInvocable<void()> clean_up);

 private:
  WaitQueue::Awaiter WaitInNextTurn(WaitQueue& queue);
  void ScheduleTurn();
  void RunTurn();

  Process& process_;
  WaitQueue completed_io_;
  std::vector<absl::AnyInvocable<void()>> posted_callbacks_;
  std::vector<std::function<void()>> expired_timers_;
  WaitQueue yielded_;
  WaitQueue turn_ended_;
  bool is_turn_scheduled_ = false;
  // The next turn began before a pause, and has handled its I/O already.
  bool is_turn_interrupted_ = false;
  bool is_stopped_ = false;
  Duration busy_until_{};
  Duration busy_time_{};
};

}  // namespace rowan::simulator
