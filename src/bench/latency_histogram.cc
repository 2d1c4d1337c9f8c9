#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>

namespace rowan {
namespace {

constexpr unsigned kFractionBits = 5;

size_t GetBucketIndex(uint64_t nanoseconds) {
  const unsigned shift = std::bit_width(nanoseconds >> (kFractionBits + 1));
  return (shift << kFractionBits) + (nanoseconds >> shift);
}

Duration GetUpperBound(size_t bucket_index) {
  const size_t shift = std::max<size_t>(bucket_index >> kFractionBits, 1) - 1;
  return Duration(((bucket_index - (shift << kFractionBits) + 1) << shift) - 1);
}

}  // namespace

void LatencyHistogram::Record(Duration latency) {
  const size_t index = GetBucketIndex(std::max(latency, Duration::zero()).count());
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  ++count_;
  sum_ += latency;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  sum_ += other.sum_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::GetPercentile(double percent) const {
  uint64_t cumulative_count = 0;
  for (const auto& [upper_bound, count] : ListBuckets()) {
    cumulative_count += count;
    if (cumulative_count * 100.0 >= percent * count_) return std::min(upper_bound, maximum_);
  }
  return maximum_;
}

std::vector<std::pair<Duration, uint64_t>> LatencyHistogram::ListBuckets() const {
  std::vector<std::pair<Duration, uint64_t>> buckets;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    if (bucket_counts_[index] > 0) buckets.emplace_back(GetUpperBound(index), bucket_counts_[index]);
  }
  return buckets;
}

}  // namespace rowan
