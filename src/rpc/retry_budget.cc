#include "rpc/retry_budget.h"

#include <absl/cleanup/cleanup.h>

namespace rowan {

Task<> RetryBudget::WaitForRetry() {
  const Duration delay = runtime_.GetRandomDuration(2 * ++waiter_count_ * kRetryInterval);
  const absl::Cleanup leave = [this] { --waiter_count_; };
  co_await WaitUntil(runtime_, succeeded_, runtime_.Now() + delay);
}

}  // namespace rowan
