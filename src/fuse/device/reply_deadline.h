// Keeps a cache timeout out of a reply that reaches the kernel late.
//
// The kernel starts a timeout when it receives the reply, and the process can be stopped for any time between its check
// of the lease and its write. So a timer signals the writing thread at the deadline. The handler runs before the
// thread's next instruction, also after SIGCONT or a thaw, and zeroes the timeout in the reply's buffer.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace rowan {

// While it exists, `timeout` is zero whenever its thread runs after `deadline`, which is on CLOCK_BOOTTIME. A thread
// has at most one.
class ReplyDeadline {
 public:
  ReplyDeadline(uint32_t& timeout, TimePoint deadline);
  ReplyDeadline(const ReplyDeadline&) = delete;
  ReplyDeadline& operator=(const ReplyDeadline&) = delete;
  ~ReplyDeadline();
};

}  // namespace rowan
