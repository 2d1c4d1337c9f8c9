#include "fuse/device/interrupt_policy.h"

#include <cerrno>
#include <csignal>

namespace rowan {
namespace {

constexpr uint64_t GetSignalBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

constexpr uint64_t kTerminationSignals =
    GetSignalBit(SIGHUP) | GetSignalBit(SIGINT) | GetSignalBit(SIGQUIT) | GetSignalBit(SIGTERM);

// Those whose default action does not end the process.
constexpr uint64_t kNonFatalSignals = GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGSTOP) |
                                      GetSignalBit(SIGTSTP) | GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU) |
                                      GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH);

}  // namespace

// The kernel itself adds a SIGKILL only for the fatal signals that dump no core.
uint64_t SelectEffectiveSignals(uint64_t pending, uint64_t handled, uint64_t ignored) {
  const bool is_fatal = (pending & ~handled & ~ignored & ~kNonFatalSignals) != 0;
  return (pending & handled) | (is_fatal ? GetSignalBit(SIGKILL) : 0);
}

int SelectInterruptError(RequestKind kind, uint64_t signals, Duration request_age) {
  if (signals == 0) return 0;
  const bool is_killed = (signals & GetSignalBit(SIGKILL)) != 0;
  if (!is_killed && request_age < kStalledRequestAge) return 0;
  if (kind == RequestKind::kQuery) return EINTR;
  return is_killed || (signals & kTerminationSignals) != 0 ? EIO : 0;
}

}  // namespace rowan
