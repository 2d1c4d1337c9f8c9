// A task that its owner can stop waiting for without cancelling it. Until that happens it costs no more than a plain
// co_await, while a TaskGroup and a timer would cost three more coroutine frames.
#pragma once

#include "runtime/task.h"

namespace rowan {

template <typename T>
class InterruptibleTask : private Task<T> {
 public:
  class [[nodiscard]] Awaiter {
   public:
    Awaiter(InterruptibleTask& task, Waiter& interruption) : task_(task), interruption_(interruption) {}
    Awaiter(const Awaiter&) = delete;
    // The task must not resume an owner that has been interrupted or cancelled.
    ~Awaiter() {
      interruption_.unlink();
      task_.handle().promise().continuation = std::noop_coroutine();
      task_.handle().promise().parent = nullptr;
    }

    bool await_ready() const { return task_.handle().done(); }
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> owner) {
      interruption_.SetCoroutine(owner);
      const std::coroutine_handle<> start = task_.await_suspend(owner);
      return std::exchange(task_.has_started_, true) ? std::noop_coroutine() : start;
    }
    T* await_resume() { return await_ready() ? &task_.handle().promise().GetValue() : nullptr; }

   private:
    InterruptibleTask& task_;
    Waiter& interruption_;
  };

  explicit InterruptibleTask(Task<T> task) : Task<T>(std::move(task)) {}

  // Starts or continues the task, and yields a pointer to its result. That is null if `interruption` was scheduled
  // first; the task then goes on until this object is destroyed. Either way, `interruption` ends up unlinked.
  Awaiter WaitForCompletion(Waiter& interruption) { return {*this, interruption}; }

  // Waits without interruption.
  Task<T> TakeResult() {
    Waiter no_interruption;
    co_return std::move(*co_await WaitForCompletion(no_interruption));
  }

 private:
  bool has_started_ = false;
};

}  // namespace rowan
