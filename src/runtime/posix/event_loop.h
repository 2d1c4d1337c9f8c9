// The reactor of a PosixRuntime: descriptor readiness, timers and signals over one epoll instance. Only Post and
// mailbox may be called from another thread. Ready tasks run after every event.
#pragma once

#include <functional>
#include <memory>

#include "runtime/load_hint.h"
#include "runtime/loop.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// Methods without a comment are as in PosixRuntime.
class EventLoop {
 public:
  static Result<std::unique_ptr<EventLoop>> Create(std::shared_ptr<LoadHint> load_hint = std::make_shared<LoadHint>());
  static TimePoint Now();

  virtual ~EventLoop() = default;

  virtual void Run(Task<> task) = 0;
  virtual void EnablePolling() = 0;
  virtual void SetBatchDelay(Duration delay) = 0;
  virtual const std::shared_ptr<LoadHint>& load_hint() const = 0;
  virtual Runtime::TimerId StartTimer(TimePoint deadline, std::function<void()> callback) = 0;
  virtual void CancelTimer(Runtime::TimerId id) = 0;
  virtual Task<> Yield() = 0;
  virtual Task<> WaitForEndOfTurn() = 0;
  // Waits are level-triggered: they also complete if the descriptor was ready before the call.
  virtual std::unique_ptr<DescriptorWatcher> Watch(int descriptor) = 0;
  virtual Task<int> WaitForTerminationSignal() = 0;
  virtual std::shared_ptr<Mailbox> mailbox() const = 0;
  virtual Duration GetBusyTime() = 0;

  // Runs `callback` on the loop's thread.
  void Post(absl::AnyInvocable<void()> callback) const { mailbox()->Post(std::move(callback)); }
  // Accounts for I/O that completes without suspending. Returns true if the current event has done so much of it that
  // the caller must Yield, so that a task which streams cached data cannot starve the others.
  virtual bool ChargeInlineIo(size_t byte_count) = 0;
};

}  // namespace rowan
