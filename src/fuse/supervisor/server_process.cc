#include "fuse/supervisor/server_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <thread>

#include "base/units.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr int kMaxReapAttemptCount = 100;

std::array<struct sigaction, NSIG> previous_actions;

void HandleCrash(int signal_number, siginfo_t* information, void* context) {
  prctl(PR_SET_DUMPABLE, 0);
  previous_actions[signal_number].sa_sigaction(signal_number, information, context);
}

// A core dump first waits for every thread, and one that sends a notification may wait for the successor. The previous
// handlers still log the stack trace.
void DisableCoreDumps() {
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP}) {
    sigaction(signal_number, nullptr, &previous_actions[signal_number]);
    struct sigaction action = previous_actions[signal_number];
    action.sa_sigaction = HandleCrash;
    if ((action.sa_flags & SA_SIGINFO) != 0) sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace

Result<ServerProcess> ServerProcess::Start(const std::function<Status(ControlChannel)>& run) {
  ROWAN_ASSIGN_OR_RETURN(auto ends, ControlChannel::CreatePair());
  std::fflush(nullptr);
  const pid_t id = fork();
  if (id < 0) return MakeSystemError(errno, "cannot start the serving process");
  if (id > 0) return ServerProcess{id, std::move(ends.first)};
  ends.first = {};
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  DisableCoreDumps();
  std::exit(run(std::move(ends.second)).ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

int ServerProcess::ReapProcess() const {
  for (int attempt = 0; attempt < kMaxReapAttemptCount; ++attempt) {
    int status = 0;
    const pid_t reaped_id = waitpid(-1, &status, WNOHANG);  // Also its predecessors.
    if (reaped_id == id || reaped_id < 0) return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    std::this_thread::sleep_for(2ms);
  }
  return ReadExitSignal(id);  // An exit can take long on a busy host.
}

}  // namespace rowan
