// Estimates how long a leader's messages wait in queues, from the durations of its quorum rounds. A round needs no disk
// and only the faster followers, so what exceeds the shortest recent one is spent in the leader's network or for its
// CPU.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace rowan {

class RoundMeter {
 public:
  // `started_round` and `confirmed_round` are the last such rounds of one term. It times one round at a time.
  void RecordRounds(uint64_t started_round, uint64_t confirmed_round, TimePoint now) {
    if (timed_round_ > 0 && confirmed_round >= timed_round_) {
      RecordDuration(now - start_time_, now);
      timed_round_ = 0;
    }
    if (std::exchange(started_round_, started_round) < started_round && timed_round_ == 0) {
      timed_round_ = started_round;
      start_time_ = now;
    }
  }

  Duration queueing_delay() const { return queueing_delay_; }

 private:
  static constexpr Duration kMinimumWindow = 5min;
  // One pause of a process is no queue.
  static constexpr Duration kMaxSample = 50ms;
  static constexpr int kSmoothingDivisor = 8;

  void RecordDuration(Duration duration, TimePoint now) {
    if (now >= window_end_time_) {
      previous_minimum_ = std::exchange(minimum_, Duration::max());
      window_end_time_ = now + kMinimumWindow;
    }
    minimum_ = std::min(minimum_, duration);
    const Duration sample = std::min(duration - std::min(minimum_, previous_minimum_), kMaxSample);
    queueing_delay_ += (sample - queueing_delay_) / kSmoothingDivisor;
  }

  uint64_t started_round_ = 0;
  uint64_t timed_round_ = 0;  // 0 if none is being timed.
  TimePoint start_time_;
  TimePoint window_end_time_;
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  Duration queueing_delay_{};
};

}  // namespace rowan
