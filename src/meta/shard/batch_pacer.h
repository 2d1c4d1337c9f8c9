// Bounds the batches that a leader receives per second, however many gateways it has. Each response names the least
// interval until the gateway's next batch. It is zero below the bound, so a lightly loaded shard adds no delay.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace rowan {

class BatchPacer {
 public:
  explicit BatchPacer(uint32_t max_batches_per_second) : max_rate_(max_batches_per_second) {}

  // Counts one batch, and returns the interval for its response.
  Duration RecordBatch(TimePoint now) {
    ++batch_count_;
    if (now - window_start_time_ < kWindow) return interval_;
    load_ = batch_count_ / ConvertToSeconds(now - window_start_time_) / max_rate_;
    interval_ = std::chrono::duration_cast<Duration>(std::max(interval_, kMinInterval) * std::min(load_, kMaxGrowth));
    interval_ = interval_ <= kMinInterval ? Duration::zero() : std::min(interval_, kMaxInterval);
    window_start_time_ = now;
    batch_count_ = 0;
    return interval_;
  }

  // Whether few batches would share a quorum round.
  bool IsLightlyLoaded() const { return load_ < kLightLoad; }

 private:
  static constexpr Duration kWindow = 50ms;
  static constexpr Duration kMinInterval = 100us;
  static constexpr Duration kMaxInterval = 50ms;
  static constexpr double kMaxGrowth = 2;
  static constexpr double kLightLoad = 0.25;

  double max_rate_;
  TimePoint window_start_time_;
  uint32_t batch_count_ = 0;
  double load_ = 0;  // Of the last window, as a fraction of `max_rate_`.
  Duration interval_{};
};

}  // namespace rowan
