#include "client/jobs/release_exec.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>

#include "client/jobs/job_tag.h"
#include "client/jobs/pinned_namespace.h"
#include "client/jobs/process_pins.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr int kSignalExitCodeBase = 128;
constexpr int kParentDeathSignal = SIGALRM;

// The open directory keeps the release in use.
Result<FileDescriptor> OpenRelease(const std::string& mount_point, std::optional<ReleaseNumber> release) {
  if (access((mount_point + "/releases").c_str(), F_OK) != 0) {
    return MakeSystemError(errno, fmt::format("{:?} is not a release mount", mount_point));
  }
  const std::string path = release ? fmt::format("{}/releases/{}", mount_point, *release) : mount_point + "/current";
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return MakeSystemError(errno, fmt::format("cannot open release {:?}", path));
  return directory;
}

Status PinDescendants(const FileDescriptor& release_directory, const std::string& mount_point) {
  const int job_tag = ioctl(release_directory.get(), kPinReleaseIoctl);
  if (job_tag < 0) return MakeSystemError(errno, fmt::format("cannot pin a release of {:?}", mount_point));
  ROWAN_RETURN_IF_ERROR(AddJobTag(job_tag));
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return MakeSystemError(errno, "cannot become a child subreaper");
  return {};
}

Result<std::optional<PinnedNamespace>> EnterNamespace(const FileDescriptor& release_directory,
                                                      const std::string& mount_point) {
  // While the mount invalidates a retiring release, " (deleted)" follows the number.
  const std::string name =
      std::filesystem::path(ReadLink(fmt::format("/proc/self/fd/{}", release_directory.get()))).filename();
  const std::string link_target = "releases/" + name.substr(0, name.find(' '));
  std::optional<PinnedNamespace> entered = PinnedNamespace::TryEnter(mount_point, link_target);
  const std::string actual_target = ReadLink(mount_point + "/current");
  if (actual_target == link_target) return entered;
  return MakeError(ErrorCode::kNotPermitted,
                   "cannot pin {:?} without CAP_SYS_ADMIN: an enclosing job has fixed `current` to {:?}", link_target,
                   actual_target);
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
void KillDescendants(const std::set<pid_t>& exempt_children = {}) {
  while (true) {
    std::set<pid_t> children = ListChildren();
    for (const pid_t child_id : exempt_children) children.erase(child_id);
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

int ConvertToExitCode(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
}

// The inner process. A forwarded signal's value says whether it came from the terminal.
int SuperviseCommand(pid_t command_id, pid_t outer_id, const sigset_t& signals) {
  std::optional<int> exit_code;
  while (getppid() == outer_id) {
    int status = 0;
    const pid_t exited_id = waitpid(-1, &status, WNOHANG);
    if (exited_id < 0) return exit_code.value_or(EXIT_FAILURE);
    if (exited_id == command_id && !exit_code) exit_code = ConvertToExitCode(status);
    if (exited_id > 0) continue;
    siginfo_t received{};
    if (sigwaitinfo(&signals, &received) < 0 || received.si_code != SI_QUEUE) continue;
    if (exit_code) {
      for (const pid_t child_id : ListChildren()) kill(child_id, received.si_signo);
    } else if (received.si_value.sival_int == 0) {  // The terminal signals the whole process group itself.
      kill(command_id, received.si_signo);
    }
  }
  KillDescendants();
  return EXIT_FAILURE;
}

// The outer process. `earlier_children` are no part of the job: a shell leaves its output filters to the program that
// it executes.
int ForwardSignals(pid_t inner_id, const sigset_t& signals, const std::set<pid_t>& earlier_children) {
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
  // An inner process that exits by itself has no descendant left.
  if (WIFSIGNALED(status)) KillDescendants(earlier_children);
  return ConvertToExitCode(status);
}

}  // namespace

// A descendant that outlived its pin would continue on another release. So two processes hold the pin, and each kills
// the descendants when the other dies. If both die at once, the mount refuses `current` to whoever has the job tag.
Result<int> RunPinnedCommand(const std::string& mount_point, std::optional<ReleaseNumber> release,
                             const std::vector<std::string>& command) {
  if (command.empty()) return MakeError(ErrorCode::kInvalidArgument, "the command is empty");
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenRelease(mount_point, release));
  ROWAN_RETURN_IF_ERROR(PinDescendants(directory, mount_point));
  sigset_t signals;
  sigset_t previous_mask;
  sigfillset(&signals);
  // The terminal sends these to the whole process group, which must then stop.
  sigdelset(&signals, SIGTTIN);
  sigdelset(&signals, SIGTTOU);
  signal(SIGCHLD, SIG_DFL);  // If it were ignored, the exit code would be discarded.
  sigprocmask(SIG_BLOCK, &signals, &previous_mask);
  const pid_t outer_id = getpid();
  const std::set<pid_t> earlier_children = ListChildren();
  const pid_t inner_id = fork();
  if (inner_id < 0) return MakeSystemError(errno, "cannot fork");
  if (inner_id > 0) return ForwardSignals(inner_id, signals, earlier_children);

  prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  ROWAN_RETURN_IF_ERROR(PinDescendants(directory, mount_point));
  ROWAN_ASSIGN_OR_RETURN(const auto pinned_namespace, EnterNamespace(directory, mount_point));
  ROWAN_ASSIGN_OR_RETURN(const pid_t command_id, StartCommand(command, previous_mask));
  if (pinned_namespace) pinned_namespace->FollowUnmount();
  setpgid(0, 0);  // A SIGKILL for the job's process group must not reach both.
  return SuperviseCommand(command_id, outer_id, signals);
}

}  // namespace rowan
