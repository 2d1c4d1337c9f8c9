// Latencies in logarithmic buckets. A percentile is never below the true value, and at most 1/32 above it.
#pragma once

#include <utility>
#include <vector>

#include "base/units.h"

namespace rowan {

class LatencyHistogram {
 public:
  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);

  // `percent` is in (0, 100]. Zero if the histogram is empty.
  Duration GetPercentile(double percent) const;
  // The upper bound and the count of each bucket that is not empty, in ascending order.
  std::vector<std::pair<Duration, uint64_t>> ListBuckets() const;
  uint64_t count() const { return count_; }
  Duration maximum() const { return maximum_; }
  Duration sum() const { return sum_; }

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  Duration maximum_{};
  Duration sum_{};
};

}  // namespace rowan
