#include "client/connection/response_time_estimator.h"

#include <algorithm>

namespace rowan {
namespace {

// The transfer of this many bytes takes about as long as a round trip.
constexpr uint64_t kBytesPerRoundTrip = 256 * kKiB;
constexpr int kAveragedResponseCount = 8;
// A longer response, such as one that TCP has retransmitted, counts as this many times the estimate.
constexpr int kMaxResponseTimeFactor = 4;

}  // namespace

ResponseTimeEstimator::Request::Request(ResponseTimeEstimator& estimator, uint64_t byte_count, TimePoint now)
    : estimator_(estimator), byte_count_(byte_count), preceding_bytes_(estimator.in_flight_bytes_), start_time_(now) {
  estimator.in_flight_bytes_ += byte_count;
}

void ResponseTimeEstimator::Request::RecordResponse(TimePoint now) {
  const Duration sample = (now - start_time_) * static_cast<int64_t>(kBytesPerRoundTrip) /
                          static_cast<int64_t>(kBytesPerRoundTrip + preceding_bytes_ + byte_count_);
  Duration& estimate = estimator_.response_time_;
  if (estimate == Duration::zero()) estimate = sample;
  estimate += (std::min(sample, kMaxResponseTimeFactor * estimate) - estimate) / kAveragedResponseCount;
}

}  // namespace rowan
