// The operating system's clocks, for what the kernel itself measures. Protocol code uses Runtime instead.
#pragma once

#include <ctime>

#include "base/units.h"

namespace rowan {

// With clock_getres as `read`, it returns the clock's resolution.
inline Duration ReadClock(clockid_t clock, int (*read)(clockid_t, timespec*) = clock_gettime) {
  timespec time{};
  read(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace rowan
