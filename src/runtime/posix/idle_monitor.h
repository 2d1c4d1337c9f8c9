// Notices when an event loop only runs its periodic work, and then returns the thread's cached memory to the kernel.
// The allocator does that by itself only while the thread keeps allocating (journal/workers.md).
#pragma once

#include "base/units.h"

namespace rowan {

class IdleMonitor {
 public:
  explicit IdleMonitor(TimePoint now) : window_start_time_(now) {}

  // Call it on the loop's thread, before each wait for events.
  void RecordWait(TimePoint now);
  bool is_idle() const { return is_idle_; }

 private:
  TimePoint window_start_time_;
  uint64_t wait_count_ = 0;
  uint64_t window_start_wait_count_ = 0;
  uint64_t next_release_wait_count_ = 0;
  bool is_idle_ = false;
};

}  // namespace rowan
