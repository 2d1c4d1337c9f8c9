#include "rpc/retry_budget.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

Task<> RetryForever(RetryBudget& budget, int& retry_count) {
  for (;; ++retry_count) co_await budget.WaitForRetry();
}

TEST(RetryBudgetTest, BoundsTheRateUntilAnOperationSucceeds) {
  for (const int operation_count : {10, 2000}) {
    Simulator simulator(1);
    RetryBudget budget(simulator.runtime());
    int retry_count = 0;
    TaskGroup operations;
    for (int index = 0; index < operation_count; ++index) operations.Spawn(RetryForever(budget, retry_count));
    simulator.RunFor(10s);
    EXPECT_NEAR(std::exchange(retry_count, 0), 10'000, 1000);
    budget.RecordSuccess();
    simulator.RunFor(1us);
    EXPECT_GE(retry_count, operation_count);
  }
}

}  // namespace
}  // namespace rowan
