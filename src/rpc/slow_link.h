// Tells a slow network from a slow or failed peer (journal/slow-links.md). The evidence is a *slow frame*: one whose
// bytes keep arriving for a long time. Neither a peer's delay before it answers nor a single pause produces one.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/units.h"

namespace rowan {

// Follows the frames in one direction of one connection.
class SlowFrameDetector {
 public:
  // More bytes of the incomplete frame of `call_id` have arrived; 0 if there is no such frame. Returns whether that
  // frame is slow.
  bool RecordProgress(uint64_t call_id, TimePoint now) {
    if (call_id == 0) return false;
    if (call_id != call_id_) {
      call_id_ = call_id;
      interval_count_ = 0;
      interval_start_time_ = now;
    } else if (now >= interval_start_time_ + kInterval) {
      ++interval_count_;
      interval_start_time_ = now;
    }
    return interval_count_ >= kMinIntervalCount;
  }

 private:
  // Just below RpcServerOptions::heartbeat_interval, at which a server reports the progress of a request.
  static constexpr Duration kInterval = 90ms;
  static constexpr uint32_t kMinIntervalCount = 2;

  uint64_t call_id_ = 0;
  uint32_t interval_count_ = 0;
  TimePoint interval_start_time_;
};

// Whether any connection of a host has lately carried a slow frame. They share the host's network link, so a transfer
// on one delays the packets of all. Any thread may use it.
class CongestionMonitor {
 public:
  void RecordSlowFrame(TimePoint now) { end_time_.store(now + kCongestionDuration, std::memory_order_relaxed); }
  bool IsCongested(TimePoint now) const { return now < end_time_.load(std::memory_order_relaxed); }

 private:
  static constexpr Duration kCongestionDuration = 8s;

  std::atomic<TimePoint> end_time_ = TimePoint::min();
};

}  // namespace rowan
