#include "meta/shard/batch_pacer.h"

#include <gtest/gtest.h>

#include <queue>

namespace rowan {
namespace {

constexpr uint32_t kMaxRate = 20'000;
constexpr Duration kRoundTrip = 1ms;

// Runs gateways that always have a batch ready for two seconds, and returns the batches of the last one.
uint32_t MeasureRate(auto& pacer, size_t gateway_count, TimePoint start_time, auto... queueing_delay) {
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> send_times;
  for (size_t index = 0; index < gateway_count; ++index) send_times.push(start_time + index * 7us);
  uint32_t batch_count = 0;
  for (TimePoint now = start_time; now < start_time + 2s; now = send_times.top()) {
    send_times.pop();
    send_times.push(now + std::max(kRoundTrip, pacer.RecordBatch(now, queueing_delay...)));
    if (now >= start_time + 1s) ++batch_count;
  }
  return batch_count;
}

TEST(BatchPacerTest, BoundsTheRateOfManyGatewaysAndThenReleasesAFew) {
  BatchPacer pacer(kMaxRate);
  EXPECT_NEAR(MeasureRate(pacer, 120, TimePoint(1s)), kMaxRate, kMaxRate * 0.1);
  EXPECT_NEAR(MeasureRate(pacer, 500, TimePoint(3s)), kMaxRate, kMaxRate * 0.1);
  EXPECT_NEAR(MeasureRate(pacer, 3, TimePoint(5s)), 3 * (1s / kRoundTrip), 3);
  EXPECT_EQ(pacer.RecordBatch(TimePoint(7s)), Duration::zero());
}

TEST(CongestionPacerTest, SlowsManyGatewaysOnlyWhileRoundsQueue) {
  CongestionPacer pacer(kMaxRate);
  EXPECT_NEAR(MeasureRate(pacer, 120, TimePoint(1s), 0ms), 120 * (1s / kRoundTrip), 120);
  EXPECT_FALSE(pacer.IsLightlyLoaded());
  EXPECT_NEAR(MeasureRate(pacer, 120, TimePoint(3s), 5ms), 120 * (1s / 12ms), 120);
  EXPECT_NEAR(MeasureRate(pacer, 120, TimePoint(5s), 40ms), kMaxRate / 4.0, kMaxRate * 0.03);
  EXPECT_FALSE(pacer.IsLightlyLoaded());
}

TEST(CongestionPacerTest, NeverSlowsAFewGateways) {
  CongestionPacer pacer(kMaxRate);
  EXPECT_NEAR(MeasureRate(pacer, 3, TimePoint(1s), 40ms), 3 * (1s / kRoundTrip), 3);
  EXPECT_TRUE(pacer.IsLightlyLoaded());
}

}  // namespace
}  // namespace rowan
