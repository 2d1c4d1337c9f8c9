#include <gtest/gtest.h>

#include "runtime/batcher.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr Duration kMaxDelay = 2ms;
// The start time of a batch, and its item count.
using SentBatches = std::vector<std::pair<Duration, size_t>>;

class BatchGateTest : public testing::Test {
 protected:
  // Submits one item at each of `arrival_times`, and one to another Batcher at each of `other_arrival_times`.
  SentBatches SubmitItems(const std::vector<Duration>& arrival_times,
                          const std::vector<Duration>& other_arrival_times = {}) {
    EXPECT_TRUE(simulator_.RunUntilComplete(RunArrivals(arrival_times, other_arrival_times)));
    return sent_batches_;
  }

  size_t active_request_count_ = 0;

 private:
  Task<> RunArrivals(std::vector<Duration> arrival_times, std::vector<Duration> other_arrival_times) {
    TaskGroup submissions;
    for (const Duration time : arrival_times) submissions.Spawn(SubmitAfter(batcher_, time));
    for (const Duration time : other_arrival_times) submissions.Spawn(SubmitAfter(other_batcher_, time));
    co_await submissions.Join();
  }

  Task<> SubmitAfter(Batcher<int, Status>& batcher, Duration delay) {
    co_await runtime_.Sleep(delay);
    const Status status = co_await batcher.Submit(0);
    EXPECT_TRUE(status.ok());
  }

  Task<Result<std::vector<Status>>> SendBatch(std::vector<int> items, Duration /*timeout*/) {
    sent_batches_.emplace_back(
        std::chrono::round<std::chrono::duration<int, std::ratio<1, 10'000>>>(runtime_.Now() - start_time_),
        items.size());
    co_return std::vector<Status>(items.size());
  }

  Simulator simulator_{1};
  Runtime& runtime_ = simulator_.runtime();
  const TimePoint start_time_ = runtime_.Now();
  SentBatches sent_batches_;
  BatchGate gate_{runtime_, kMaxDelay, active_request_count_};
  const Batcher<int, Status>::Sender sender_ = std::bind_front(&BatchGateTest::SendBatch, this);
  Batcher<int, Status> batcher_{runtime_, {.max_batch_cost = 4}, sender_, &gate_};
  Batcher<int, Status> other_batcher_{runtime_, {}, sender_, &gate_};
};

TEST_F(BatchGateTest, FewRequestsInProgressAddNoDelay) {
  active_request_count_ = 7;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us}), (SentBatches{{0us, 1}, {300us, 1}, {600us, 1}}));
}

TEST_F(BatchGateTest, BatchWaitsForAQuarterOfTheRequestsInProgress) {
  active_request_count_ = 12;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us, 900us}), (SentBatches{{0us, 1}, {900us, 3}}));
}

TEST_F(BatchGateTest, DelayCountsFromThePreviousBatch) {
  active_request_count_ = 1000;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us, 5ms}), (SentBatches{{0us, 1}, {kMaxDelay, 2}, {5ms, 1}}));
}

TEST_F(BatchGateTest, BatchesOfSeveralBatchersLeaveTogether) {
  active_request_count_ = 16;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us}, {400us, 900us}), (SentBatches{{0us, 1}, {900us, 2}, {900us, 2}}));
}

TEST_F(BatchGateTest, FullBatchDoesNotWait) {
  active_request_count_ = 1000;
  EXPECT_EQ(SubmitItems({0us, 300us, 300us, 300us, 300us, 600us}),
            (SentBatches{{0us, 1}, {600us, 4}, {600us + kMaxDelay, 1}}));
}

}  // namespace
}  // namespace rowan
