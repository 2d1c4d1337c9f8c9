// How long requests spend in one stage of their path. The counts are ordinary values of Metrics, so that a node sums
// them over its loops, and they are exported as `wait_seconds{stage}` (docs/monitoring.md lists the stages).
#pragma once

#include <array>
#include <map>
#include <string>

#include "rpc/schema/load.h"
#include "runtime/runtime.h"

namespace rowan {

class WaitHistogram {
 public:
  // Histograms with the same `stage` share their counts. `stage` must outlive this object.
  WaitHistogram(Runtime& runtime, std::string_view stage) : runtime_(runtime), stage_(stage) {}

  // `count` requests have each waited for `duration`.
  void Record(Duration duration, uint64_t count = 1);
  // The same for a wait that ends now. Returns the present time, at which the next stage starts.
  TimePoint RecordSince(TimePoint start_time, uint64_t count = 1);

 private:
  Runtime& runtime_;
  const std::string_view stage_;
  // Each is looked up at its first use. The last one is the sum of the waits in microseconds.
  std::array<uint64_t*, kLatencyBucketCount + 1> values_{};
};

// Removes the histograms from `values`, and returns them by stage.
std::map<std::string, LatencyCounts> ExtractWaitHistograms(Metrics::Values& values);

}  // namespace rowan
