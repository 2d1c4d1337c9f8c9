// Limits how many objects a store restores at once. The limit follows the times that the disk takes to write them and
// the peers to supply them. So repair uses a fast or idle disk fully, leaves a slow or busy one to the puts, and keeps
// the peers' queues short.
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
  void RecordWrite(Duration duration) { AdjustConcurrency(duration > kMaxWriteDuration); }
  // A slow fetch outweighs the fast write that follows it.
  void RecordFetch(Duration duration) {
    if (duration > kMaxFetchDuration) concurrency_ = std::max<size_t>(concurrency_ / 2, 1);
  }

 private:
  static constexpr Duration kMaxWriteDuration = 50ms;
  static constexpr Duration kMaxFetchDuration = 1s;

  void AdjustConcurrency(bool is_slow) {
    concurrency_ = std::clamp<size_t>(is_slow ? concurrency_ * 3 / 4 : concurrency_ + 1, 1, max_concurrency_);
  }

  const size_t max_concurrency_;
  size_t concurrency_ = 1;
  Semaphore units_;
  std::multiset<size_t> waiting_priorities_;
  WaitQueue waiter_removed_;
};

}  // namespace rowan
