// When a signal ends a FUSE request. The kernel reports every signal, also a SIGCHLD or a profiling timer, while
// programs expect no EINTR from a regular file, and repeat the call if they get one.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace rowan {

enum class RequestKind : uint8_t {
  kQuery,     // Safe to repeat.
  kMutation,  // An abandoned mutation may still apply, so it never fails with EINTR, which invites a second one.
};

// Longer than a failover, so that a single failure never reaches an application as EINTR (I8).
inline constexpr Duration kStalledRequestAge = 3s;

// The errno with which an interrupted request ends now, or 0 if it continues. `signals` is as in ProcessStatus.
int SelectInterruptError(RequestKind kind, uint64_t signals, Duration request_age);

}  // namespace rowan
