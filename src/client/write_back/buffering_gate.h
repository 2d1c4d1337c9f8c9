// Lets any thread of a mount forbid its clients to buffer changes, and see whether they may hold some.
#pragma once

#include <atomic>
#include <cstddef>

namespace rowan {

struct BufferingGate {
  // A client does not suspend between its check and the buffering. So a flush that starts on its loop after this has
  // become false includes every buffered change.
  std::atomic<bool> is_open = false;
  std::atomic<size_t> write_lease_count = 0;
};

}  // namespace rowan
