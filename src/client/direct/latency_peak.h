// The longest response time that a host has seen lately from more than one server. If its own threads or link are slow,
// or all servers are, that is no sign of a failed store, and repeating a transfer through a gateway would only add
// load.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace rowan {

class LatencyPeak {
 public:
  // A slow response counts only as far as the previous one of another server was slow too.
  void RecordResponse(uint64_t server_id, Duration duration, TimePoint now) {
    if (server_id != last_server_id_) {
      peak_ = std::max(std::min(duration, last_duration_), GetPeak(now));
      peak_time_ = now;
    }
    last_server_id_ = server_id;
    last_duration_ = duration;
  }

  Duration GetPeak(TimePoint now) const {
    const double half_life_count = std::max(ConvertToSeconds(now - peak_time_), 0.0) / kHalfLifeSeconds;
    return std::chrono::duration_cast<Duration>(peak_ * std::exp2(-half_life_count));
  }

 private:
  static constexpr double kHalfLifeSeconds = 4;

  Duration peak_{};
  TimePoint peak_time_;
  uint64_t last_server_id_ = 0;
  Duration last_duration_{};
};

}  // namespace rowan
