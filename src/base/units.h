// Units of size and time.
#pragma once

#include <chrono>
#include <cstdint>

namespace rowan {

using namespace std::chrono_literals;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

using Duration = std::chrono::nanoseconds;
// A reading of one machine's CLOCK_BOOTTIME. Readings of different machines are not comparable.
using TimePoint = std::chrono::time_point<struct BootClock, Duration>;
// Time since the Unix epoch, for display and file timestamps. No protocol's safety depends on it.
using WallTime = std::chrono::nanoseconds;

inline double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace rowan
