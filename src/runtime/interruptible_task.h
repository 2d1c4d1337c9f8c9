// A task that its owner can stop waiting for without cancelling it. Until that happens it costs no more than a plain
// co_await, while a TaskGroup and a timer would cost three more coroutine frames.
#pragma once

#include "runtime/task.h"

namespace rowan {

template <typename T>
class InterruptibleTask {
 public:
  explicit InterruptibleTask(Task<T> task) : task_(std::move(task)) {}

  // Starts or continues the task, and yields a pointer to its result. That is null if `interruption` was scheduled
  // first; the task then goes on until this object is destroyed. Either way, `interruption` ends up unlinked.
  auto WaitForCompletion(Waiter& interruption) {
    struct Awaiter {
      bool await_ready() const { return self.SetContinuation(std::noop_coroutine()).done(); }
      std::coroutine_handle<> await_suspend(std::coroutine_handle<> owner) {
        interruption.handle = owner;
        const std::coroutine_handle<> task = self.SetContinuation(owner);
        return std::exchange(self.has_started_, true) ? std::noop_coroutine() : task;
      }
      T* await_resume() {
        interruption.unlink();
        std::optional<T>& result = self.SetContinuation(std::noop_coroutine()).promise().value;
        return result ? &*result : nullptr;
      }

      InterruptibleTask& self;
      Waiter& interruption;
    };
    return Awaiter{*this, interruption};
  }

  // Waits without interruption.
  Task<T> TakeResult() {
    Waiter no_interruption;
    co_return std::move(*co_await WaitForCompletion(no_interruption));
  }

 private:
  using Handle = std::coroutine_handle<typename Task<T>::promise_type>;

  // Sets the coroutine that the task resumes when it completes, and returns the task's own.
  Handle SetContinuation(std::coroutine_handle<> continuation) {
    return Handle::from_address(task_.await_suspend(continuation).address());
  }

  Task<T> task_;
  bool has_started_ = false;
};

}  // namespace rowan
