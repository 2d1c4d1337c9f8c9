// Paces bytes to a rate, in the order of the calls. A cancelled call leaves no debt.
#pragma once

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {

class RateLimiter {
 public:
  // A rate of 0 is unlimited.
  RateLimiter(Runtime& runtime, uint64_t bytes_per_second) : runtime_(runtime), bytes_per_second_(bytes_per_second) {}

  Task<> Acquire(uint32_t byte_count) {
    if (bytes_per_second_ == 0) co_return;
    const Semaphore::Permit lock = co_await mutex_.Acquire();
    const TimePoint now = runtime_.Now();
    const Duration cost = Duration(1s) * byte_count / bytes_per_second_;
    const TimePoint end_time = std::max(paid_until_, now - kBurstDuration) + cost;
    if (end_time > now) co_await runtime_.Sleep(end_time - now);
    paid_until_ = end_time;
  }

 private:
  // Idle time that counts as credit, so that a small release is not delayed at all.
  static constexpr Duration kBurstDuration = 100ms;

  Runtime& runtime_;
  uint64_t bytes_per_second_;
  TimePoint paid_until_ = TimePoint::min();
  Semaphore mutex_{1};
};

}  // namespace rowan
