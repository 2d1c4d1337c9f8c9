#include "client/connection/transfer_window.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

class TransferWindowTest : public testing::Test {
 protected:
  // Starts `count` transfers together, and returns the most that were in progress at once.
  size_t RunTransfers(size_t count, size_t requested_bytes, size_t transferred_bytes, Duration latency) {
    size_t active_count = 0;
    size_t max_active_count = 0;
    const auto run_transfer = [&]() -> Task<> {
      TransferWindow::Transfer transfer(window_, requested_bytes);
      co_await transfer.WaitAndStart();
      max_active_count = std::max(max_active_count, ++active_count);
      co_await simulator_.runtime().Sleep(latency);
      --active_count;
      transfer.Finish(transferred_bytes);
    };
    TaskGroup transfers;
    for (size_t index = 0; index < count; ++index) transfers.Spawn(run_transfer());
    EXPECT_TRUE(simulator_.RunUntilComplete(transfers.Join()));
    return max_active_count;
  }

  Simulator simulator_{1};
  RpcClient rpc_client_{simulator_.runtime()};
  TransferWindow window_{rpc_client_};
};

TEST_F(TransferWindowTest, OnlyALongAndLargeTransferLowersTheCapacity) {
  RunTransfers(1, kMiB, kMiB, 10ms);
  EXPECT_NEAR(window_.GetCapacity(), 100 * kMiB, kMiB);
  RunTransfers(1, kMiB, kMiB, 100ms);
  RunTransfers(1, 4 * kKiB, 4 * kKiB, 2s);
  EXPECT_NEAR(window_.GetCapacity(), 100 * kMiB, kMiB);
  RunTransfers(1, kMiB, kMiB, 2s);
  EXPECT_NEAR(window_.GetCapacity(), 512 * kKiB, kKiB);
  RunTransfers(1, kMiB, kMiB, 10ms);
  EXPECT_NEAR(window_.GetCapacity(), 100 * kMiB, kMiB);
}

TEST_F(TransferWindowTest, LatencyAloneDoesNotLimitTheConcurrency) {
  EXPECT_GE(RunTransfers(1000, kMiB, kMiB, 150ms), 64);
}

TEST_F(TransferWindowTest, LongReadsOfSmallFilesRunConcurrently) {
  EXPECT_GE(RunTransfers(1000, kMiB, kKiB, 150ms), 64);
}

TEST_F(TransferWindowTest, StalledServerDoesNotHoldUpOtherTransfers) {
  EXPECT_EQ(RunTransfers(64, kMiB, kMiB, 2s), 64);
}

}  // namespace
}  // namespace rowan
