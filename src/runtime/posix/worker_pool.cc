#include "runtime/posix/worker_pool.h"

#include <pthread.h>

#include <system_error>

namespace rowan {
namespace {

// A thread keeps about 1 MiB of stack and allocator caches, which an idle node should not.
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kThreadRetryInterval = 20ms;

}  // namespace

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_added_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  for (std::thread& thread : exited_threads_) thread.join();
  if (retry_timer_) loop_.CancelTimer(*retry_timer_);
  // Jobs are left only if no thread could start.
  for (Job& job : jobs_) {
    std::exchange(job.work, nullptr)();
    if (job.completion) loop_.Post(std::move(job.completion));
  }
}

void WorkerPool::StartThread() {
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::thread([this, thread] { RunJobs(thread); });
  } catch (const std::system_error&) {
    threads_.erase(thread);
    if (!threads_.empty() || retry_timer_) return;
    retry_timer_ = loop_.StartTimer(EventLoop::Now() + kThreadRetryInterval, [this] {
      const std::lock_guard lock(mutex_);
      retry_timer_.reset();
      if (threads_.empty() && !jobs_.empty()) StartThread();
    });
  }
}

void WorkerPool::Submit(std::function<void()> work, std::function<void()> completion) {
  std::unique_lock lock(mutex_);
  jobs_.push_back({std::move(work), std::move(completion)});
  if (threads_.size() < std::min(busy_thread_count_ + jobs_.size(), max_thread_count_)) StartThread();
  ThreadList exited_threads = std::exchange(exited_threads_, {});
  lock.unlock();
  job_added_.notify_one();
  for (std::thread& thread : exited_threads) thread.join();
}

void WorkerPool::RunJobs(ThreadList::iterator self) {
  pthread_setname_np(pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    if (!job_added_.wait_for(lock, kIdleTimeout, [this] { return is_stopping_ || !jobs_.empty(); })) {
      return exited_threads_.splice(exited_threads_.end(), threads_, self);
    }
    if (jobs_.empty()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_thread_count_;
    lock.unlock();
    std::exchange(job.work, nullptr)();
    // Idle before the completion is visible, so that a sequence of calls reuses this thread.
    lock.lock();
    --busy_thread_count_;
    lock.unlock();
    if (job.completion) loop_.Post(std::move(job.completion));
    lock.lock();
  }
}

}  // namespace rowan
