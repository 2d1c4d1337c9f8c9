#include "runtime/posix/worker_pool.h"

#include <pthread.h>

namespace rowan {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_added_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::Submit(std::function<void()> work, std::function<void()> completion) {
  std::unique_lock lock(mutex_);
  jobs_.push_back({std::move(work), std::move(completion)});
  const bool needs_thread = busy_thread_count_ + jobs_.size() > threads_.size();
  lock.unlock();
  if (!needs_thread) return job_added_.notify_one();
  if (threads_.size() < max_thread_count_) threads_.emplace_back([this] { RunJobs(); });
}

void WorkerPool::RunJobs() {
  pthread_setname_np(pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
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
