#pragma once

#include <cstddef>

#include "base/units.h"

namespace rowan {

// A shard keeps a session's results from its lowest unfinished sequence on (I4), and refuses a mutation that would
// exceed this many.
inline constexpr size_t kMaxUnfinishedResults = 16384;

// The lowest `meta.session_timeout`. Clients renew their sessions about every 5 s.
inline constexpr Duration kMinSessionTimeout = 10s;

// How often a live mount asks whether its grant squashes root.
inline constexpr Duration kRootSquashCheckInterval = 5s;

// Per session report. A gateway refuses a longer list, so a mount opens no more files of one volume.
inline constexpr size_t kMaxHeldInodeCount = 1 << 20;

}  // namespace rowan
