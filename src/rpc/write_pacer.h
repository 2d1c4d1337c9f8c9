// Chooses the least interval between two writes of a link, for an event loop whose packets queue in the network.
//
// A busy loop batches by itself, because its turns grow. A machine that has reached its rate of packets does not: its
// loop stays fast, and sends each frame alone into a queue. Frames that wait for the link's next write instead share a
// packet, which shortens that queue for all (journal/packet-pacing.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/runtime.h"

namespace rowan {

class WritePacer {
 public:
  static constexpr Duration kMaxInterval = 30ms;

  // Counts a write of `request_count` requests. Returns whether it should carry a ping, for RecordQueueingDelay.
  bool RecordWrite(Runtime& runtime, size_t request_count, TimePoint now) {
    if (now >= window_start_time_ + kWindow) {
      const double seconds = ConvertToSeconds(now - std::exchange(window_start_time_, now));
      is_busy_ = static_cast<double>(std::exchange(request_count_, 0)) >= kMinRequestsPerSecond * seconds;
      if (!is_busy_) median_delay_ = {};
      const Duration busy_time = runtime.GetBusyTime();
      is_loop_saturated_ =
          ConvertToSeconds(busy_time - std::exchange(busy_time_, busy_time)) > kMaxUtilization * seconds;
    }
    request_count_ += request_count;
    return is_busy_ && ++write_count_ % kWritesPerPing == 0;
  }

  // `delay` is by how much a ping has exceeded its link's shortest round trip and its server's own queue. The estimate
  // is a median, so that one slow server delays no other link.
  void RecordQueueingDelay(Duration delay) {
    const Duration step = delay > median_delay_ && !is_loop_saturated_ ? kStep : -kStep;
    median_delay_ =
        std::clamp(median_delay_ + step, Duration::zero(), kToleratedDelay + kMaxInterval / kIntervalPerDelay);
  }

  // Zero unless the loop is busy and its packets queue.
  Duration GetInterval(TimePoint now) const {
    if (median_delay_ <= kToleratedDelay || now >= window_start_time_ + 2 * kWindow) return {};
    return kIntervalPerDelay * (median_delay_ - kToleratedDelay);
  }

 private:
  static constexpr Duration kWindow = 100ms;
  // With fewer requests, a queue is caused by bytes or by other machines, and few frames would share a packet.
  static constexpr double kMinRequestsPerSecond = 2000;
  // Above this share of a core, the pings wait for the loop itself.
  static constexpr double kMaxUtilization = 0.9;
  static constexpr uint64_t kWritesPerPing = 16;
  static constexpr Duration kStep = 100us;
  static constexpr Duration kToleratedDelay = 4ms;
  static constexpr int kIntervalPerDelay = 3;

  TimePoint window_start_time_;
  size_t request_count_ = 0;
  uint64_t write_count_ = 0;
  Duration busy_time_{};
  bool is_busy_ = false;
  bool is_loop_saturated_ = false;
  Duration median_delay_{};
};

}  // namespace rowan
