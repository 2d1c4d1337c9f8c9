// Coroutines on one event loop thread.
//
// A Task starts when it is awaited or spawned. Destroying a suspended Task cancels it: its frame and the frames that it
// awaits are destroyed, and every awaiter unregisters itself. So a component ends its background work by destroying its
// TaskGroup, which must be its last member. Notification never resumes a coroutine inline; it appends the coroutine to
// the thread's ready queue. State can therefore change only at a co_await.
//
// A spawned coroutine takes its parameters by value, and is never a lambda with captures.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "runtime/frame_pool.h"

namespace rowan {

template <typename T = void>
class Task;

namespace internal {

using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// Part of every coroutine's frame. It leads to the frames that will run after this one completes.
struct FrameLink : PooledFrame {
  const FrameLink* parent = nullptr;
  FrameLines lines = newest_frame_lines;
};

struct PromiseBase : FrameLink {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
      return handle.promise().continuation;
    }
  };

  std::suspend_always initial_suspend() noexcept { return {}; }
  FinalAwaiter final_suspend() noexcept { return {}; }
  void unhandled_exception() noexcept { std::terminate(); }

  std::coroutine_handle<> continuation;
};

template <typename T>
struct TaskPromise : PromiseBase {
  Task<T> get_return_object();
  // It constructs the value in place, because each temporary of a coroutine enlarges its frame.
  template <typename Source = T>
    requires std::is_convertible_v<Source, T>
  void return_value(Source&& source) {
    value.emplace(std::forward<Source>(source));
  }
  T& GetValue() {
    ROWAN_CHECK(value.has_value());
    return *value;
  }
  T TakeValue() { return std::move(GetValue()); }

  std::optional<T> value;
};

template <>
struct TaskPromise<void> : PromiseBase {
  Task<> get_return_object();
  void return_void() {}
  void TakeValue() {}
};

}  // namespace internal

template <typename T>
class [[nodiscard]] Task {
 public:
  using promise_type = internal::TaskPromise<T>;

  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> continuation) noexcept {
    handle_.promise().continuation = continuation;
    handle_.promise().parent = &continuation.promise();
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeValue(); }

 protected:
  std::coroutine_handle<promise_type> handle() const { return handle_; }

 private:
  std::coroutine_handle<promise_type> handle_;
};

// `co_await ByReference(task)` yields a reference to the result, which lasts until the end of the full expression. It
// keeps a copy of the result out of the awaiting frame, and is for the paths of the most frequent requests.
template <typename T>
class ByReference : public Task<T> {
 public:
  explicit ByReference(Task<T> task) : Task<T>(std::move(task)) {}
  T& await_resume() { return this->handle().promise().GetValue(); }
};

template <typename T>
Task<T> internal::TaskPromise<T>::get_return_object() {
  return Task<T>(std::coroutine_handle<TaskPromise>::from_promise(*this));
}

inline Task<> internal::TaskPromise<void>::get_return_object() {
  return Task<>(std::coroutine_handle<TaskPromise>::from_promise(*this));
}

namespace internal {

template <typename T>
Task<> StoreResult(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}

}  // namespace internal

// A value that follows the running task: the tasks that it spawns inherit it, and it is restored after each suspension.
// It is 0 outside tasks.
inline thread_local uint64_t current_task_context = 0;
// The user for whom the running task works, which follows it in the same way. It is only for statistics.
inline constexpr uint32_t kUnknownUserId = UINT32_MAX;
inline thread_local uint32_t current_task_user_id = kUnknownUserId;

// A suspended coroutine, linked into a WaitQueue, into the ready queue, or into neither.
struct Waiter : internal::ListHook {
  // Moves the waiter to the back of the ready queue.
  void Schedule();
  template <typename Promise>
  void SetCoroutine(std::coroutine_handle<Promise> suspended) {
    handle = suspended;
    RecordFrames(suspended.promise());
  }
  // Call it while the frames are still in the CPU's cache.
  void RecordFrames(const internal::FrameLink& innermost);

  std::coroutine_handle<> handle;
  uint64_t context = current_task_context;
  uint32_t user_id = current_task_user_id;
  // The frames that will run after the resumption, for prefetching. A zero ends the list.
  std::array<internal::FrameLines, 8> frames{};
};

// Resumes ready coroutines until none is left. The event loop calls it after each event.
void RunReadyTasks();

// A condition variable: `while (!condition) co_await queue.Wait();`.
class WaitQueue {
 public:
  class [[nodiscard]] Awaiter : public Waiter {
   public:
    explicit Awaiter(WaitQueue& queue) : queue_(queue) {}
    bool await_ready() const noexcept { return false; }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> suspended) noexcept {
      SetCoroutine(suspended);
      queue_.waiters_.push_back(*this);
    }
    void await_resume() const noexcept {}

   private:
    WaitQueue& queue_;
  };

  Awaiter Wait() { return Awaiter(*this); }
  void NotifyAll() {
    if (!waiters_.empty()) ScheduleWaiters();
  }
  // Wakes the task that has waited longest, if any.
  void NotifyOne() {
    if (!waiters_.empty()) waiters_.front().Schedule();
  }
  bool empty() const { return waiters_.empty(); }

 private:
  void ScheduleWaiters();

  internal::IntrusiveList<Waiter> waiters_;
};

// Owns concurrently running tasks. It must not be destroyed or cancelled by one of them.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { Cancel(); }

  // Tasks start in spawn order, after the caller suspends.
  void Spawn(Task<> task);
  // Completes when no task is left.
  Task<> Join();
  // Destroys all tasks.
  void Cancel();
  size_t size() const { return size_; }

 private:
  struct Member;
  struct MemberLink : internal::ListHook {
    Waiter start;
  };

  static Member RunMember(Task<> task);

  internal::IntrusiveList<MemberLink> members_;
  size_t size_ = 0;
  WaitQueue emptied_;
};

}  // namespace rowan
