// The state behind Runtime::RaiseLoadLevel, which all loops of a process share. Thread-safe.
#pragma once

#include <array>
#include <atomic>

#include "runtime/runtime.h"

namespace rowan {

class LoadHint {
 public:
  static constexpr Duration kDuration = 50ms;

  // `level` is from 1 to Runtime::kMaxLoadLevel.
  void RaiseLevel(uint8_t level, TimePoint now) {
    std::atomic<TimePoint>& end_time = end_times_[level - 1];
    // Rare stores keep the cache line shared between the loops.
    if (end_time.load(std::memory_order_relaxed) < now + kDuration * 3 / 4) {
      end_time.store(now + kDuration, std::memory_order_relaxed);
    }
  }

  uint8_t GetLevel(TimePoint now) const {
    uint8_t level = Runtime::kMaxLoadLevel;
    while (level > 0 && end_times_[level - 1].load(std::memory_order_relaxed) <= now) --level;
    return level;
  }

 private:
  std::array<std::atomic<TimePoint>, Runtime::kMaxLoadLevel> end_times_{};
};

}  // namespace rowan
