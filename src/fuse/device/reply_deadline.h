// Keeps a cache timeout out of a reply that reaches the kernel late.
//
// The kernel starts a timeout when it receives the reply, and the process can be stopped for any time between its check
// of the lease and its write. So a timer signals the writing thread at the deadline. The handler runs before the
// thread's next instruction, also after SIGCONT or a thaw, and zeroes the timeout in the reply's buffer.
#pragma once

#include <cstdint>
#include <ctime>
#include <optional>

#include "base/units.h"

namespace rowan {

// It belongs to the thread that created it.
class ReplyDeadline {
 public:
  ReplyDeadline();
  ReplyDeadline(const ReplyDeadline&) = delete;
  ReplyDeadline& operator=(const ReplyDeadline&) = delete;
  ~ReplyDeadline();

  // Until Disarm, `timeout` is zero whenever this thread runs after `deadline`, which is on CLOCK_BOOTTIME.
  void Arm(uint32_t& timeout, TimePoint deadline);
  void Disarm();
  bool is_armed() const { return is_armed_; }

 private:
  std::optional<timer_t> timer_;
  bool is_armed_ = false;
};

}  // namespace rowan
