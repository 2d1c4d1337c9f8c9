#pragma once

#include <cstddef>

namespace rowan {

// A shard keeps a session's results from its lowest unfinished sequence on (I4), and refuses a mutation that would
// exceed this many.
inline constexpr size_t kMaxUnfinishedResults = 16384;

}  // namespace rowan
