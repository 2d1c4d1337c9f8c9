#include "runtime/synchronization.h"

#include <algorithm>
#include <tuple>

namespace rowan {

std::optional<Semaphore::Permit> Semaphore::TryAcquire(size_t count) {
  count = std::min(count, capacity_);
  if (!requests_.empty() || count > available_) return std::nullopt;
  available_ -= count;
  return Permit(*this, count);
}

Task<Semaphore::Permit> Semaphore::Acquire(size_t count) {
  Request request(*this, std::min(count, capacity_));
  request.permit = TryAcquire(count);
  if (!request.permit) requests_.push_back(request);
  while (!request.permit) co_await request.granted.Wait();
  co_return *std::move(request.permit);
}

Semaphore::Request::~Request() {
  if (!is_linked()) return;
  unlink();
  semaphore.Release(0);  // The cancelled request may have been blocking smaller ones.
}

void Semaphore::Release(size_t count) {
  available_ += count;
  while (!requests_.empty() && requests_.front().count <= available_) {
    Request& request = requests_.front();
    requests_.pop_front();
    available_ -= request.count;
    request.permit.emplace(*this, request.count);
    request.granted.NotifyAll();
  }
}

Task<bool> WaitUntil(Runtime& runtime, WaitQueue& queue, TimePoint deadline) {
  WaitQueue::Awaiter awaiter(queue);
  const Timer timer(runtime, deadline, [&awaiter] { awaiter.Schedule(); });
  co_await awaiter;
  co_return runtime.Now() < deadline;
}

Task<> internal::ReportStatus(Task<Status> task, Future<Status> result) { result.Set(co_await task); }

Task<> JoinWithTimeout(Runtime& runtime, TaskGroup& group, Duration timeout) {
  const auto join = [](TaskGroup& joined) -> Task<Status> {
    co_await joined.Join();
    co_return Status{};
  };
  std::ignore = co_await RunWithTimeout(runtime, timeout, join(group));
}

Task<> Backoff::Wait() {
  const Duration jittered = delay_ / 2 + runtime_.GetRandomDuration(delay_ / 2);
  delay_ = std::min(delay_ * 2, max_delay_);
  return runtime_.Sleep(jittered);
}

}  // namespace rowan
