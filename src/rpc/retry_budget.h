// Bounds the rate at which one client repeats failing operations, however many it has in progress. A backoff for each
// operation alone does not: thousands of them would still retry thousands of times per second.
#pragma once

#include "runtime/synchronization.h"

namespace rowan {

class RetryBudget {
 public:
  static constexpr Duration kRetryInterval = 1ms;

  explicit RetryBudget(Runtime& runtime) : runtime_(runtime) {}

  // Waits for a random time, so that on average one caller proceeds per kRetryInterval.
  Task<> WaitForRetry();
  // Ends all waits, so that the budget does not prolong an outage.
  void RecordSuccess() { succeeded_.NotifyAll(); }

 private:
  Runtime& runtime_;
  int64_t waiter_count_ = 0;
  WaitQueue succeeded_;
};

}  // namespace rowan
