// Limits how many objects a store restores at once. The limit follows the time that the disk takes to write them, so
// repair uses a fast or idle disk fully, and leaves a slow or busy one to the puts.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "runtime/synchronization.h"

namespace rowan {

class RepairThrottle {
 public:
  explicit RepairThrottle(size_t max_concurrency) : max_concurrency_(max_concurrency), units_(max_concurrency) {}

  // Grants no permit while a caller with a higher `priority` waits for one.
  Task<Semaphore::Permit> Acquire(size_t priority) {
    const absl::Cleanup remove_waiter = [this, entry = waiting_priorities_.insert(priority)] {
      waiting_priorities_.erase(entry);
      waiter_removed_.NotifyAll();
    };
    while (true) {
      while (priority < *waiting_priorities_.rbegin()) {
        co_await waiter_removed_.Wait();
      }
      Semaphore::Permit permit = co_await units_.Acquire(max_concurrency_ / concurrency_);
      if (priority == *waiting_priorities_.rbegin()) {
        co_return permit;
      }
    }
  }
  void RecordWrite(Duration duration) {
    concurrency_ =
        std::clamp<size_t>(duration > kMaxWriteDuration ? concurrency_ * 3 / 4 : concurrency_ + 1, 1, max_concurrency_);
  }

 private:
  static constexpr Duration kMaxWriteDuration = 50ms;

  const size_t max_concurrency_;
  size_t concurrency_ = 1;
  Semaphore units_;
  std::multiset<size_t> waiting_priorities_;
  WaitQueue waiter_removed_;
};

}  // namespace rowan
