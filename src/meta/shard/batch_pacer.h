// Bounds the batches that a leader receives per second, however many gateways it has. Each response names the least
// interval until the gateway's next batch. It is zero below the bound, so a lightly loaded shard adds no delay.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace rowan {

class BatchPacer {
 public:
  static constexpr Duration kMaxInterval = 50ms;

  explicit BatchPacer(double max_batches_per_second) : max_rate_(max_batches_per_second) {}

  // Counts one batch, and returns the interval for its response.
  Duration RecordBatch(TimePoint now, Duration max_interval = kMaxInterval) {
    ++batch_count_;
    if (now - window_start_time_ < kWindow) return interval_;
    load_ = batch_count_ / ConvertToSeconds(now - window_start_time_) / max_rate_;
    interval_ = std::chrono::duration_cast<Duration>(std::max(interval_, kMinInterval) * std::min(load_, kMaxGrowth));
    interval_ = std::min(interval_, max_interval);
    if (interval_ <= kMinInterval) interval_ = Duration::zero();
    window_start_time_ = now;
    batch_count_ = 0;
    return interval_;
  }

  bool IsBelowBound() const { return load_ < 1 && interval_ == Duration::zero(); }

 private:
  static constexpr Duration kWindow = 50ms;
  static constexpr Duration kMinInterval = 100us;
  static constexpr double kMaxGrowth = 2;

  double max_rate_;
  TimePoint window_start_time_;
  uint32_t batch_count_ = 0;
  double load_ = 0;  // Of the last window, as a fraction of `max_rate_`.
  Duration interval_{};
};

// Counts the batches of all loops of a shard, which share the machine's network. Raft's messages wait in the same
// queues as the gateways', and each batch needs them, so a queue there delays a request four times or more. A wait at
// the gateway delays it once, and shortens that queue (journal/leader-packets.md).
class CongestionPacer {
 public:
  // It slows the gateways to no less than a quarter of `max_batches_per_second`.
  explicit CongestionPacer(double max_batches_per_second) : pacer_(max_batches_per_second / 4) {}

  // `queueing_delay` is as in RaftGroup::GetQueueingDelay.
  Duration RecordBatch(TimePoint now, Duration queueing_delay) {
    const Duration max_interval = kIntervalPerDelay * (queueing_delay - kToleratedDelay);
    return pacer_.RecordBatch(now, std::min(max_interval, BatchPacer::kMaxInterval));
  }

  // Whether few batches would share a quorum round.
  bool IsLightlyLoaded() const { return pacer_.IsBelowBound(); }

 private:
  static constexpr Duration kToleratedDelay = 1ms;
  static constexpr int kIntervalPerDelay = 3;

  BatchPacer pacer_;
};

}  // namespace rowan
