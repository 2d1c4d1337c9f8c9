// Threads for blocking calls, started on demand. Jobs start in submission order, so a pool of one thread is a serial
// queue. A job runs even if its task is cancelled, so it owns what it uses; the destructor waits for all jobs.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <thread>
#include <type_traits>

#include "runtime/posix/event_loop.h"
#include "runtime/synchronization.h"

namespace rowan {

class WorkerPool {
 public:
  // `thread_name` has at most 15 characters.
  WorkerPool(EventLoop& loop, const char* thread_name, size_t max_thread_count)
      : loop_(loop), thread_name_(thread_name), max_thread_count_(max_thread_count) {}
  ~WorkerPool();

  // Submits `function` when the task starts, and completes with its result.
  template <typename Function, typename T = std::invoke_result_t<Function>>
  Task<T> Run(Function function) {
    const Future<T> future;
    const auto result = std::make_shared<std::optional<T>>();
    Submit([function = std::move(function), result]() mutable { result->emplace(function()); },
           [future, result] { future.Set(std::move(**result)); });
    co_return co_await future.Take();
  }

  // Runs and destroys `work` on a worker thread, and then runs `completion`, if any, on the loop's.
  void Submit(std::function<void()> work, std::function<void()> completion = nullptr);

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> completion;
  };

  using ThreadList = std::list<std::thread>;

  // Requires `mutex_`. If the system refuses the first thread, it tries again later.
  void StartThread();
  void RunJobs(ThreadList::iterator self);

  EventLoop& loop_;
  const char* thread_name_;
  size_t max_thread_count_;
  std::optional<Runtime::TimerId> retry_timer_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_added_;
  ThreadList threads_;
  ThreadList exited_threads_;  // They were idle, and have yet to be joined.
  std::deque<Job> jobs_;
  size_t busy_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace rowan
