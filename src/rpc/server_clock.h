// A client's estimate of a server's clock. Deadlines travel as readings of that clock, because a remaining duration
// would not include the time that a request spends in socket buffers, which under overload is most of its life.
// A deadline errs towards being late, and only saves work.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace rowan {

// The value of FrameHeader::time for `time`: milliseconds modulo 2^32.
inline uint32_t ConvertToFrameTime(TimePoint time) { return static_cast<uint32_t>((time - TimePoint()) / 1ms); }

// The server's inverse of ServerClock::ConvertDeadline.
inline TimePoint DecodeDeadline(uint32_t deadline, TimePoint now) {
  return deadline == 0 ? TimePoint::max() : now + static_cast<int32_t>(deadline - ConvertToFrameTime(now)) * 1ms;
}

class ServerClock {
 public:
  // A frame that the server sent at `server_time` was read at `now`.
  void AddSample(uint32_t server_time, TimePoint now) {
    // A frame that was delayed more than the best one says nothing new. The best one ages, since clocks drift.
    if (best_ && static_cast<int32_t>(server_time - best_->server_time) * 1ms < (now - best_->time) / 64 * 63) return;
    best_ = {server_time, now};
  }

  // Returns 0, which means no deadline, before the first sample and for a distant `deadline`.
  uint32_t ConvertDeadline(TimePoint deadline, TimePoint now) const {
    if (!best_ || deadline > best_->time + 1h) return 0;
    const Duration drift_margin = std::max(now - best_->time, Duration()) / 4 + 2ms;
    return best_->server_time + static_cast<uint32_t>((deadline - best_->time + drift_margin) / 1ms);
  }

 private:
  struct Sample {
    uint32_t server_time;
    TimePoint time;
  };

  std::optional<Sample> best_;
};

}  // namespace rowan
