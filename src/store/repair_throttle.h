// Limits how many objects a store restores at once. The limit follows the time that the disk takes to write them, so
// repair uses a fast or idle disk fully, and leaves a slow or busy one to the puts.
#pragma once

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {

class RepairThrottle {
 public:
  explicit RepairThrottle(size_t max_concurrency) : max_concurrency_(max_concurrency), units_(max_concurrency) {}

  Task<Semaphore::Permit> Acquire() { return units_.Acquire(max_concurrency_ / concurrency_); }
  void RecordWrite(Duration duration) {
    concurrency_ =
        std::clamp<size_t>(duration > kMaxWriteDuration ? concurrency_ * 3 / 4 : concurrency_ + 1, 1, max_concurrency_);
  }

 private:
  static constexpr Duration kMaxWriteDuration = 50ms;

  const size_t max_concurrency_;
  size_t concurrency_ = 1;
  Semaphore units_;
};

}  // namespace rowan
