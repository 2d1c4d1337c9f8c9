#include "fuse/release_exec.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <fstream>

#include "fuse/process_pins.h"

namespace rowan {
namespace {

constexpr int kSignalExitCodeBase = 128;

// The open directory keeps the release in use.
Result<FileDescriptor> PinRelease(const std::string& mount_point, std::optional<ReleaseNumber> release) {
  if (access((mount_point + "/releases").c_str(), F_OK) != 0) {
    return MakeSystemError(errno, fmt::format("{:?} is not a release mount", mount_point));
  }
  const std::string path = release ? fmt::format("{}/releases/{}", mount_point, *release) : mount_point + "/current";
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return MakeSystemError(errno, fmt::format("cannot open release {:?}", path));
  if (ioctl(directory.get(), kPinReleaseIoctl) != 0) {
    return MakeSystemError(errno, fmt::format("cannot pin release {:?}", path));
  }
  return directory;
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
    // If this process is killed the pin ends, and the command must not continue on another release.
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
void SignalChildren(int signal_number) {
  std::ifstream children(fmt::format("/proc/self/task/{}/children", getpid()));
  for (pid_t child_id = 0; children >> child_id;) kill(child_id, signal_number);
}

int WaitForDescendants(pid_t command_id, const sigset_t& signals) {
  std::optional<int> exit_code;
  while (true) {
    int status = 0;
    const pid_t exited_id = waitpid(-1, &status, WNOHANG);
    if (exited_id < 0) return exit_code.value_or(EXIT_FAILURE);
    if (exited_id == command_id && !exit_code) {
      exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
    }
    if (exited_id > 0) continue;
    siginfo_t received{};
    if (sigwaitinfo(&signals, &received) < 0 || received.si_signo == SIGCHLD) continue;
    if (exit_code) {
      SignalChildren(received.si_signo);
    } else if (received.si_code != SI_KERNEL) {  // The terminal signals the whole process group itself.
      kill(command_id, received.si_signo);
    }
  }
}

}  // namespace

Result<int> RunPinnedCommand(const std::string& mount_point, std::optional<ReleaseNumber> release,
                             const std::vector<std::string>& command) {
  if (command.empty()) return MakeError(ErrorCode::kInvalidArgument, "the command is empty");
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor directory, PinRelease(mount_point, release));
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return MakeSystemError(errno, "cannot become a child subreaper");
  sigset_t signals;
  sigset_t previous_mask;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2}) sigaddset(&signals, number);
  signal(SIGCHLD, SIG_DFL);  // If it were ignored, the exit code would be discarded.
  sigprocmask(SIG_BLOCK, &signals, &previous_mask);
  ROWAN_ASSIGN_OR_RETURN(const pid_t command_id, StartCommand(command, previous_mask));
  return WaitForDescendants(command_id, signals);
}

}  // namespace rowan
