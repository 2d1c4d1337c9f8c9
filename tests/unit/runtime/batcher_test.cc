#include "runtime/batcher.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr Duration kFillDelay = 2ms;
// The start time of a batch, and its item count.
using SentBatches = std::vector<std::pair<Duration, size_t>>;

class BatcherFillTest : public testing::Test {
 protected:
  // Submits one item at each of `arrival_times`.
  SentBatches SubmitItems(const std::vector<Duration>& arrival_times) {
    EXPECT_TRUE(simulator_.RunUntilComplete(RunArrivals(arrival_times)));
    return sent_batches_;
  }

  size_t active_request_count_ = 0;

 private:
  Task<> RunArrivals(std::vector<Duration> arrival_times) {
    TaskGroup submissions;
    for (const Duration time : arrival_times) submissions.Spawn(SubmitAfter(time));
    co_await submissions.Join();
  }

  Task<> SubmitAfter(Duration delay) {
    co_await runtime_.Sleep(delay);
    const Status status = co_await batcher_.Submit(0);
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
  Batcher<int, Status> batcher_{runtime_,
                                {.max_batch_cost = 4, .max_fill_delay = kFillDelay},
                                std::bind_front(&BatcherFillTest::SendBatch, this),
                                &active_request_count_};
};

TEST_F(BatcherFillTest, FewRequestsInProgressAddNoDelay) {
  active_request_count_ = 7;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us}), (SentBatches{{0us, 1}, {300us, 1}, {600us, 1}}));
}

TEST_F(BatcherFillTest, BatchWaitsForAQuarterOfTheRequestsInProgress) {
  active_request_count_ = 12;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us, 900us}), (SentBatches{{0us, 1}, {900us, 3}}));
}

TEST_F(BatcherFillTest, DelayCountsFromThePreviousBatch) {
  active_request_count_ = 1000;
  EXPECT_EQ(SubmitItems({0us, 300us, 600us, 5ms}), (SentBatches{{0us, 1}, {kFillDelay, 2}, {5ms, 1}}));
}

TEST_F(BatcherFillTest, FullBatchDoesNotWait) {
  active_request_count_ = 1000;
  EXPECT_EQ(SubmitItems({0us, 300us, 300us, 300us, 300us, 600us}),
            (SentBatches{{0us, 1}, {600us, 4}, {600us + kFillDelay, 1}}));
}

}  // namespace
}  // namespace rowan
