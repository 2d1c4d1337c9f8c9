// Synchronization between the coroutines of one event loop. Every wait may be cancelled by destroying the waiting task.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace rowan {

// A value that is set once. Copies share the value, so either the producer or the consumer may be cancelled.
template <typename T>
class Future {
 public:
  // Only the first call has an effect.
  void Set(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->waiters.NotifyAll();
  }
  bool is_set() const { return state_->value.has_value(); }

  // Completes with a copy of the value.
  Task<T> Get() const { return Await</*kShouldMove=*/false>(state_); }
  // Completes with the value itself: for a single consumer.
  Task<T> Take() const { return Await</*kShouldMove=*/true>(state_); }

 private:
  struct State {
    std::optional<T> value;
    WaitQueue waiters;
  };

  template <bool kShouldMove>
  static Task<T> Await(std::shared_ptr<State> state) {
    while (!state->value) co_await state->waiters.Wait();
    if constexpr (kShouldMove) {
      co_return std::move(*state->value);
    } else {
      co_return *state->value;
    }
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// A first-come, first-served counting semaphore; with capacity 1, a mutex. It must outlive its permits.
class Semaphore {
 public:
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Semaphore& semaphore, size_t count) : semaphore_(&semaphore), count_(count) {}
    Permit(Permit&& other) noexcept : semaphore_(std::exchange(other.semaphore_, nullptr)), count_(other.count_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->Release(count_);
    }

   private:
    Semaphore* semaphore_ = nullptr;
    size_t count_ = 0;
  };

  explicit Semaphore(size_t capacity) : capacity_(capacity), available_(capacity) {}

  // A count above the capacity takes the whole capacity.
  Task<Permit> Acquire(size_t count = 1);
  std::optional<Permit> TryAcquire(size_t count = 1);
  size_t available() const { return available_; }

 private:
  struct Request : internal::ListHook {
    Request(Semaphore& owner, size_t requested_count) : semaphore(owner), count(requested_count) {}
    ~Request();

    Semaphore& semaphore;
    size_t count;
    std::optional<Permit> permit;
    WaitQueue granted;
  };

  void Release(size_t count);

  size_t capacity_;
  size_t available_;
  internal::IntrusiveList<Request> requests_;
};

// Waits for a notification of `queue` or for `deadline`. Returns false if the deadline has passed.
Task<bool> WaitUntil(Runtime& runtime, WaitQueue& queue, TimePoint deadline);

namespace internal {

template <typename T>
Task<> StoreResultAndNotify(Task<T> task, std::optional<T>& result, WaitQueue& completed) {
  result.emplace(co_await task);
  completed.NotifyAll();
}

Task<> ReportStatus(Task<Status> task, Future<Status> result);

}  // namespace internal

// Runs `tasks`, each a Task<Status>, concurrently. Returns the first result and cancels the other tasks.
template <typename... Tasks>
Task<Status> RunUntilFirstCompletes(Tasks... tasks) {
  const Future<Status> result;
  TaskGroup group;
  (group.Spawn(internal::ReportStatus(std::move(tasks), result)), ...);
  co_return co_await result.Take();
}

// Cancels `task` and returns kOutcomeUnknown if it does not complete within `timeout`. T is a Status or a Result.
template <typename T>
Task<T> RunWithTimeout(Runtime& runtime, Duration timeout, Task<T> task) {
  std::optional<T> result;
  WaitQueue completed;
  TaskGroup group;
  group.Spawn(internal::StoreResultAndNotify(std::move(task), result, completed));
  co_await WaitUntil(runtime, completed, runtime.GetDeadline(timeout));
  if (result) co_return *std::move(result);
  co_return MakeError(ErrorCode::kOutcomeUnknown, "timeout after {:g} s", ConvertToSeconds(timeout));
}

// Waits until no task of `group` is left, or for `timeout`. It cancels nothing.
Task<> JoinWithTimeout(Runtime& runtime, TaskGroup& group, Duration timeout);

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> RunAll(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskGroup group;
  for (size_t index = 0; index < tasks.size(); ++index) {
    group.Spawn(internal::StoreResult(std::move(tasks[index]), slots[index]));
  }
  co_await group.Join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) {
    ROWAN_CHECK(slot.has_value());
    results.push_back(*std::move(slot));
  }
  co_return results;
}

// Exponentially growing retry delays with jitter.
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration initial_delay, Duration max_delay)
      : runtime_(runtime), initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  Task<> Wait();
  void Reset() { delay_ = initial_delay_; }

 private:
  Runtime& runtime_;
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace rowan
