#include "fuse/device/interrupt_policy.h"

#include <cerrno>
#include <csignal>

namespace rowan {
namespace {

constexpr uint64_t GetSignalBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

constexpr uint64_t kTerminationSignals =
    GetSignalBit(SIGHUP) | GetSignalBit(SIGINT) | GetSignalBit(SIGQUIT) | GetSignalBit(SIGTERM);

}  // namespace

int SelectInterruptError(RequestKind kind, uint64_t signals, Duration request_age) {
  // The kernel turns a fatal signal without a handler into a pending SIGKILL.
  const bool is_killed = (signals & GetSignalBit(SIGKILL)) != 0;
  if (!is_killed && request_age < kStalledRequestAge) return 0;
  if (kind == RequestKind::kQuery) return EINTR;
  return is_killed || (signals & kTerminationSignals) != 0 ? EIO : 0;
}

}  // namespace rowan
