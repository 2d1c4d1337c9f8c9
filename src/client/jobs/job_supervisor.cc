#include "client/jobs/job_supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <optional>
#include <set>

#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

constexpr int kSignalExitCodeBase = 128;
constexpr int kParentDeathSignal = SIGALRM;

Status BecomeSubreaper() {
  return prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 ? Status() : MakeSystemError(errno, "cannot become a child subreaper");
}

Result<pid_t> StartCommand(const std::vector<std::string>& command, const sigset_t& signal_mask) {
  std::vector<char*> arguments;
  for (const std::string& argument : command) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  int pipe_ends[2];
  if (pipe2(pipe_ends, O_CLOEXEC) != 0) return MakeSystemError(errno, "cannot create a pipe");
  const FileDescriptor error_input(pipe_ends[0]);
  FileDescriptor error_output(pipe_ends[1]);
  const pid_t child_id = fork();
  if (child_id < 0) return MakeSystemError(errno, "cannot fork");
  if (child_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    signal(SIGPIPE, SIG_DFL);
    sigprocmask(SIG_SETMASK, &signal_mask, nullptr);
    execvp(arguments[0], arguments.data());
    const int error_number = errno;
    std::ignore = write(error_output.get(), &error_number, sizeof(error_number));
    _exit(EXIT_FAILURE);
  }
  error_output = FileDescriptor();
  if (int error_number = 0; read(error_input.get(), &error_number, sizeof(error_number)) > 0) {
    return MakeSystemError(error_number, fmt::format("cannot run {:?}", command.front()));
  }
  return child_id;
}

// Includes the orphans that this process has adopted.
std::set<pid_t> ListChildren() {
  std::ifstream file(fmt::format("/proc/self/task/{}/children", getpid()));
  std::set<pid_t> children;
  for (pid_t child_id = 0; file >> child_id;) children.insert(child_id);
  return children;
}

// A killed child's own children are adopted before it can be reaped.
void KillDescendants() {
  while (true) {
    const std::set<pid_t> children = ListChildren();
    if (children.empty()) return;
    for (const pid_t child_id : children) kill(child_id, SIGKILL);
    for (const pid_t child_id : children) waitpid(child_id, nullptr, 0);
  }
}

// Whether the terminal has sent `received` to the whole process group. It sends a hangup only to the session's leader.
bool IsFromTerminal(const siginfo_t& received) {
  const int number = received.si_signo;
  if (received.si_code != SI_KERNEL) return false;
  if (number == SIGHUP || number == SIGCONT) return getsid(0) != getpid();
  return number == SIGINT || number == SIGQUIT || number == SIGTSTP || number == SIGWINCH;
}

// Takes the default action of a pending SIGTSTP, so that the parent sees the job stop. The signal stays pending until
// then, so that a SIGCONT cancels it; raising it again would discard that SIGCONT instead.
void ForwardPendingStop(pid_t inner_id) {
  sigset_t signals;
  if (sigpending(&signals) != 0 || sigismember(&signals, SIGTSTP) != 1) return;
  sigqueue(inner_id, SIGTSTP, {.sival_int = 0});
  sigemptyset(&signals);
  sigaddset(&signals, SIGTSTP);
  sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
}

bool IsTerminationSignal(int number) {
  return number == SIGHUP || number == SIGINT || number == SIGQUIT || number == SIGTERM;
}

bool IsIgnored(int number) {
  struct sigaction action{};
  return sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

int ConvertToExitCode(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
}

// The inner process. A forwarded signal's value says whether it came from the terminal.
int SuperviseCommand(pid_t command_id, pid_t outer_id, const sigset_t& signals, bool needs_all_descendants) {
  std::optional<int> exit_code;
  while (getppid() == outer_id) {
    int status = 0;
    const pid_t exited_id = waitpid(-1, &status, WNOHANG);
    if (exited_id < 0) return exit_code.value_or(EXIT_FAILURE);
    if (exited_id == command_id && !exit_code) exit_code = ConvertToExitCode(status);
    if (needs_all_descendants && exit_code.value_or(0) != 0) KillDescendants();
    if (exited_id > 0) continue;
    siginfo_t received{};
    if (sigwaitinfo(&signals, &received) < 0 || received.si_code != SI_QUEUE) continue;
    if (exit_code) {
      const bool ends_job = needs_all_descendants && IsTerminationSignal(received.si_signo);
      // Linux queues a blocked signal although it is ignored, as SIGHUP is under nohup.
      if (ends_job && IsIgnored(received.si_signo)) continue;
      for (const pid_t child_id : ListChildren()) kill(child_id, received.si_signo);
      if (ends_job) exit_code = kSignalExitCodeBase + received.si_signo;
    } else if (received.si_value.sival_int == 0) {  // The terminal signals the whole process group itself.
      kill(command_id, received.si_signo);
    }
  }
  KillDescendants();
  return EXIT_FAILURE;
}

// The calling process. Returns the wait status of its child `inner_id`.
int ForwardSignals(pid_t inner_id, const sigset_t& signals) {
  int status = 0;
  const FileDescriptor pending(signalfd(-1, &signals, SFD_CLOEXEC));
  sigset_t other_signals = signals;
  sigdelset(&other_signals, SIGTSTP);
  while (waitpid(inner_id, &status, WNOHANG) == 0) {
    pollfd event{pending.get(), POLLIN};
    poll(&event, 1, pending.is_valid() ? -1 : 100);
    ForwardPendingStop(inner_id);
    siginfo_t received{};
    const timespec no_wait{};
    if (sigtimedwait(&other_signals, &received, &no_wait) < 0 || received.si_signo == SIGCHLD) continue;
    sigqueue(inner_id, received.si_signo, {.sival_int = IsFromTerminal(received)});
  }
  return status;
}

// An outer process that is not the calling process. It passes on what ForwardSignals sends, and returns likewise.
int RelaySignals(pid_t inner_id, pid_t caller_id, const sigset_t& signals) {
  prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  while (getppid() == caller_id) {
    if (int status = 0; waitpid(inner_id, &status, WNOHANG) != 0) return status;
    if (siginfo_t received{}; sigwaitinfo(&signals, &received) > 0 && received.si_code == SI_QUEUE) {
      sigqueue(inner_id, received.si_signo, received.si_value);
    }
  }
  return W_EXITCODE(0, SIGKILL);
}

[[noreturn]] void ExitChild(const Result<int>& exit_code) {
  if (!exit_code.ok()) fmt::print(stderr, "rowan: {}\n", exit_code.status());
  _exit(exit_code.ok() ? *exit_code : EXIT_FAILURE);
}

Result<int> RunInnerProcess(const JobOptions& job, pid_t outer_id, const sigset_t& signals,
                            const sigset_t& command_mask) {
  ROWAN_RETURN_IF_ERROR(BecomeSubreaper());
  ROWAN_RETURN_IF_ERROR(job.prepare());
  // It follows `prepare`, because a change of credentials clears it.
  prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  ROWAN_ASSIGN_OR_RETURN(const pid_t command_id, StartCommand(job.command, command_mask));
  if (job.on_started) job.on_started();
  setpgid(0, 0);  // A SIGKILL for the job's process group must not reach both.
  const int exit_code = SuperviseCommand(command_id, outer_id, signals, job.needs_all_descendants);
  if (job.on_finished) job.on_finished();
  return exit_code;
}

// Precondition: this process has no child. `wait_for_inner` returns the wait status of the inner process.
Result<int> RunOuterProcess(const JobOptions& job, const sigset_t& signals, const sigset_t& command_mask,
                            const std::function<int(pid_t)>& wait_for_inner) {
  ROWAN_RETURN_IF_ERROR(BecomeSubreaper());
  if (job.prepare_outer) ROWAN_RETURN_IF_ERROR(job.prepare_outer());
  const pid_t outer_id = getpid();
  const pid_t inner_id = fork();
  if (inner_id < 0) return MakeSystemError(errno, "cannot fork");
  if (inner_id == 0) ExitChild(RunInnerProcess(job, outer_id, signals, command_mask));
  const int status = wait_for_inner(inner_id);
  // An inner process that exits by itself has no descendant left.
  if (WIFSIGNALED(status)) KillDescendants();
  return ConvertToExitCode(status);
}

}  // namespace

Result<int> RunJob(const JobOptions& job) {
  if (job.command.empty()) return MakeError(ErrorCode::kInvalidArgument, "the command is empty");
  sigset_t signals;
  sigset_t previous_mask;
  sigfillset(&signals);
  // The terminal sends these to the whole process group, which must then stop.
  sigdelset(&signals, SIGTTIN);
  sigdelset(&signals, SIGTTOU);
  signal(SIGCHLD, SIG_DFL);  // If it were ignored, the exit code would be discarded.
  sigprocmask(SIG_BLOCK, &signals, &previous_mask);
  const pid_t caller_id = getpid();
  if (caller_id != 1 && ListChildren().empty()) {
    return RunOuterProcess(job, signals, previous_mask,
                           [&](pid_t child_id) { return ForwardSignals(child_id, signals); });
  }
  // A shell leaves its background processes and output filters to the program that it executes, and process 1 adopts
  // any orphan. Those are no part of the job, so it gets an outer process that is not their ancestor.
  const pid_t outer_id = fork();
  if (outer_id < 0) return MakeSystemError(errno, "cannot fork");
  if (outer_id > 0) return ConvertToExitCode(ForwardSignals(outer_id, signals));
  ExitChild(RunOuterProcess(job, signals, previous_mask,
                            [&](pid_t child_id) { return RelaySignals(child_id, caller_id, signals); }));
}

}  // namespace rowan
