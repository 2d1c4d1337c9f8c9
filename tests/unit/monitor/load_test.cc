#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/load_meter.h"
#include "monitor/load_rates.h"
#include "monitor/metric_set.h"

namespace rowan {
namespace {

using testing::HasSubstr;

LoadReport CreateReport(Duration start_time, Duration time, uint64_t read_count) {
  const LoadCounters counters{.read_count = read_count};
  LoadReport report{start_time, time, counters, {}, {{VolumeId(7), counters}}, {{"host", counters}}};
  report.latencies.push_back({std::vector<uint64_t>(kLatencyBucketCount)});
  report.latencies[0].bucket_counts[FindLatencyBucket(300us)] = read_count;
  return report;
}

TEST(LoadTest, EachLatencyBucketEndsAtItsBound) {
  EXPECT_EQ(FindLatencyBucket(-1s), 0);
  for (size_t index = 0; index + 1 < kLatencyBucketCount; ++index) {
    EXPECT_EQ(FindLatencyBucket(GetLatencyBucketBound(index) - 1ns), index);
    EXPECT_EQ(FindLatencyBucket(GetLatencyBucketBound(index)), index + 1);
  }
  EXPECT_EQ(FindLatencyBucket(Duration::max()), kLatencyBucketCount - 1);
}

TEST(LoadTest, RatesSumOverServersAndSurviveRestart) {
  ClusterRates load;
  load.AddInterval("running", CreateReport(1s, 10s, 1000), CreateReport(1s, 12s, 1200));
  load.AddInterval("restarted", CreateReport(1s, 10s, 1000), CreateReport(11s, 12s, 30));
  EXPECT_EQ(load.servers["running"].rates.reads, 100);
  EXPECT_EQ(load.servers["restarted"].rates.reads, 30);
  EXPECT_EQ(load.total.rates.reads, 130);
  EXPECT_EQ(load.volumes[VolumeId(7)].reads, 130);
  EXPECT_EQ(load.clients["host"].reads, 130);
  EXPECT_EQ(load.total.GetPercentile(LoadKind::kRead, 50), 320us);  // The middle of [256, 384).
  EXPECT_EQ(load.total.GetPercentile(LoadKind::kWrite, 50), std::nullopt);
}

TEST(LoadTest, MeterBoundsItsKeysAndCountsOnlyServiceFailuresAsErrors) {
  const auto runtime = *PosixRuntime::Create({});
  LoadMeter meter(*runtime);
  meter.Record({"host"}, {LoadKind::kQuery, VolumeId(1)}, ErrorCode::kNotFound, 1ms);
  meter.Record({"host"}, {LoadKind::kWrite, VolumeId(1), 100}, ErrorCode::kUnavailable, 1ms);
  for (size_t index = 1; index <= 2 * LoadMeter::kMaxKeyCount; ++index) {
    meter.Record({std::to_string(index)}, {LoadKind::kRead, VolumeId(index), 10}, ErrorCode::kOk, 1ms);
  }
  const LoadReport report = meter.CreateReport();
  EXPECT_EQ(report.total.error_count, 1);
  EXPECT_EQ(report.total.metadata_count, 1);
  EXPECT_EQ(report.total.written_bytes, 0);
  EXPECT_EQ(report.total.read_bytes, 20 * LoadMeter::kMaxKeyCount);
  EXPECT_EQ(report.volumes.size(), LoadMeter::kMaxKeyCount);
  EXPECT_EQ(report.clients.at("").read_count, LoadMeter::kMaxKeyCount + 1);
}

TEST(LoadTest, HostsAndUsersOfOneCertificateAreCountedSeparately) {
  const auto runtime = *PosixRuntime::Create({});
  LoadMeter meter(*runtime);
  const auto record_read = [&](const std::string& host_name, uint32_t user_id, uint64_t byte_count) {
    meter.Record({.name = "farm", .host_name = host_name}, {LoadKind::kRead, VolumeId(1), byte_count, user_id},
                 ErrorCode::kOk, 1ms);
  };
  auto measure_second = [&, previous = meter.CreateReport()]() mutable {
    LoadReport current = meter.CreateReport();
    current.time = previous.time + 1s;
    ClusterRates load;
    load.AddInterval("gateway", std::exchange(previous, current), current);
    return load;
  };
  record_read("render-1", 1000, 1);
  record_read("render-1", 1001, 20);
  record_read("render-2", 1001, 300);
  ClusterRates load = measure_second();
  EXPECT_EQ(load.hosts["render-1"].read_bytes, 21);
  EXPECT_EQ(load.users[1001].read_bytes, 320);

  for (uint32_t user_id = 0; user_id < LoadMeter::kMaxKeyCount; ++user_id) record_read("render-3", user_id, 1);
  record_read("render-2", 1001, 5);
  EXPECT_TRUE(measure_second().hosts.empty()) << "an interval with a reset has no rates";
  record_read("render-2", 1001, 7);
  EXPECT_EQ(measure_second().hosts["render-2"].read_bytes, 7);
}

TEST(MetricSetTest, EscapesLabelValues) {
  MetricSet metrics;
  metrics.AddValue("events_total", {{"name", "a\"b\\c\nd"}}, 3);
  EXPECT_THAT(metrics.CreateResponse().body,
              HasSubstr("# TYPE rowan_events_total counter\nrowan_events_total{name=\"a\\\"b\\\\c\\nd\"} 3\n"));
}

TEST(LoadTest, SamplesEstimateTheShareOfRequestsThatEndEachBurst) {
  RequestSampler sampler;
  TimePoint now(1h);
  for (int burst = 0; burst < 1000; ++burst, now += 5ms) {
    for (int index = 0; index < 100; ++index) sampler.Record({{.inode = InodeId(index < 80 ? 1 : 2)}}, now);
  }
  std::map<InodeId, uint64_t> counts;
  for (const RequestSample& sample : sampler.ListSamples(now - 2s)) {
    counts[sample.subject.inode] += sample.request_count;
  }
  EXPECT_EQ(counts[InodeId(1)] + counts[InodeId(2)], 40'000);
  EXPECT_NEAR(counts[InodeId(2)], 8'000, 2'400);
}

}  // namespace
}  // namespace rowan
