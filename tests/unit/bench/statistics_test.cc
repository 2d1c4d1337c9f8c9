#include <gtest/gtest.h>

#include "bench/latency_histogram.h"
#include "bench/zipf_distribution.h"

namespace rowan {
namespace {

TEST(LatencyHistogramTest, PercentilesAreWithinOneBucketAboveTheTrueValue) {
  RandomGenerator random(1);
  std::vector<Duration> latencies;
  std::array<LatencyHistogram, 2> halves;
  for (size_t index = 0; index < 1000; ++index) {
    halves[index % 2].Record(latencies.emplace_back(random() >> DrawUniform(random, 20, 63)));
  }
  halves[0].Merge(halves[1]);
  std::ranges::sort(latencies);
  EXPECT_EQ(halves[0].count(), 1000);
  EXPECT_EQ(halves[0].maximum(), latencies.back());
  for (size_t percent = 1; percent <= 100; ++percent) {
    const Duration expected = latencies[percent * 10 - 1];
    EXPECT_GE(halves[0].GetPercentile(percent), expected);
    EXPECT_LE(halves[0].GetPercentile(percent), expected + expected / 32);
  }
}

TEST(ZipfDistributionTest, FrequencyFollowsThePowerLaw) {
  RandomGenerator random(1);
  const ZipfDistribution distribution(100, 0.99);
  std::vector<double> counts(100);
  for (size_t index = 0; index < 1'000'000; ++index) ++counts.at(distribution.DrawRank(random));
  for (const size_t rank : {1, 9, 99}) EXPECT_NEAR(counts[rank] / counts[0] * std::pow(rank + 1, 0.99), 1, 0.1);
}

}  // namespace
}  // namespace rowan
