#pragma once

#include <algorithm>
#include <ctime>

#include "base/units.h"

namespace rowan {

inline timespec ConvertToTimespec(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

// Clamps to the range of WallTime.
inline WallTime ConvertToWallTime(const timespec& time) {
  constexpr int64_t kMaxSeconds = WallTime::max() / 1s - 1;
  return std::chrono::seconds(std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds)) + WallTime(time.tv_nsec);
}

}  // namespace rowan
