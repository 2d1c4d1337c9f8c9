#include "rpc/wait_histogram.h"

#include <fmt/format.h>

namespace rowan {
namespace {

// A key is this, the stage, a slash and the index in WaitHistogram::values_.
constexpr std::string_view kKeyPrefix = "wait/";
constexpr size_t kSumIndex = kLatencyBucketCount;

}  // namespace

void WaitHistogram::Record(Duration duration, uint64_t count) {
  const auto get_value = [this](size_t index) -> uint64_t& {
    uint64_t*& value = values_[index];
    if (value == nullptr) value = &runtime_.metrics().GetValue(fmt::format("{}{}/{}", kKeyPrefix, stage_, index));
    return *value;
  };
  get_value(FindLatencyBucket(duration)) += count;
  get_value(kSumIndex) += count * std::chrono::round<std::chrono::microseconds>(duration).count();
}

TimePoint WaitHistogram::RecordSince(TimePoint start_time, uint64_t count) {
  const TimePoint now = runtime_.Now();
  Record(now - start_time, count);
  return now;
}

std::map<std::string, LatencyCounts> ExtractWaitHistograms(Metrics::Values& values) {
  std::map<std::string, LatencyCounts> histograms;
  for (auto next = values.lower_bound(std::string(kKeyPrefix));
       next != values.end() && next->first.starts_with(kKeyPrefix); next = values.erase(next)) {
    const auto& [key, value] = *next;
    const size_t slash_index = key.rfind('/');
    LatencyCounts& counts = histograms[key.substr(kKeyPrefix.size(), slash_index - kKeyPrefix.size())];
    counts.bucket_counts.resize(kLatencyBucketCount);
    if (const size_t index = std::stoul(key.substr(slash_index + 1)); index == kSumIndex) {
      counts.total_latency = std::chrono::microseconds(value);
    } else {
      counts.bucket_counts[index] = value;
    }
  }
  return histograms;
}

}  // namespace rowan
