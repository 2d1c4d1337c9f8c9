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

// The signals that make a call return, of those that are `pending`: the `handled` ones, and SIGKILL in place of any
// that will end the process. A stop is not one of them. Bit N - 1 is signal N.
uint64_t SelectEffectiveSignals(uint64_t pending, uint64_t handled, uint64_t ignored);
// The errno with which an interrupted request ends now, or 0 if it continues. `signals` are the effective ones.
int SelectInterruptError(RequestKind kind, uint64_t signals, Duration request_age);

}  // namespace rowan
