#include "cli/cluster/local_nodes.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>

#include "admin/admin_client.h"
#include "cli/common/output.h"
#include "cli/common/pid_file.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

// Linux's default ephemeral range starts at 32768.
constexpr uint16_t kFirstPort = 10000;
constexpr uint16_t kLastPort = 32767;
constexpr int kMaxPortAttempts = 1000;
constexpr uint64_t kCounterSpacing = 7919;
constexpr Duration kPollInterval = 25ms;
constexpr Duration kStopGracePeriod = 10s;

std::string GetProgramPath() {
  std::error_code error;
  const std::filesystem::path executable = std::filesystem::read_symlink("/proc/self/exe", error);
  // In the tarball, the executable is the dynamic loader in lib/rowan, which has no loader of its own (launcher.cc).
  const bool is_loader = getauxval(AT_BASE) == 0;
  return is_loader ? (executable.parent_path() / "../../bin/rowan").lexically_normal() : executable;
}

Result<pid_t> SpawnNode(const ClusterDirectory& directory, const std::string& name) {
  std::string program = GetProgramPath();
  std::string command = "serve";
  std::string config_path = directory.GetNodeConfigPath(name);
  const std::array<char*, 4> arguments{program.data(), command.data(), config_path.data(), nullptr};

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, directory.GetLogPath(name).c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0640);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t child = 0;
  const int error_number = posix_spawn(&child, program.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeSystemError(error_number, fmt::format("cannot start {}", name));
  return child;
}

Status DescribeExit(const std::string& name, int wait_status, const std::string& log_path) {
  if (WIFSIGNALED(wait_status)) {
    return MakeError(ErrorCode::kIoError, "{} ended at startup with signal {} ({}); see {}", name,
                     WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status)), log_path);
  }
  std::ifstream log(log_path);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return MakeError(ErrorCode::kIoError, "{} exited at startup; {} ends with: {}", name, log_path, last_line);
}

struct StartedNode {
  pid_t process_id = 0;
  TimePoint start_time;
};
using StartedNodes = std::map<std::string, StartedNode>;

// Called repeatedly, because a node that was killed a moment ago may still have held its pid file's lock.
Status StartMissingNodes(const ClusterDirectory& directory, const std::vector<std::string>& names, Runtime& runtime,
                         StartedNodes& started) {
  for (const std::string& name : names) {
    if (const auto node = started.find(name); node != started.end()) {
      int wait_status = 0;
      if (waitpid(node->second.process_id, &wait_status, WNOHANG) <= 0) continue;
      return DescribeExit(name, wait_status, directory.GetLogPath(name));
    }
    if (PidFile::FindOwner(directory.GetPidPath(name))) continue;
    ROWAN_ASSIGN_OR_RETURN(const pid_t process_id, SpawnNode(directory, name));
    started[name] = {process_id, runtime.Now()};
  }
  return {};
}

// Returns why `condition` does not hold yet, or "" if it does. A heartbeat from before a node's start does not count.
std::string FindStartProblem(AdminClient& admin, const StartedNodes& started, StartCondition condition) {
  const TimePoint request_time = admin.runtime().Now();
  const Result<ClusterStatus> status = admin.CallCatalog(GetClusterStatusRequest{}, 500ms);
  if (!status.ok()) return status.status().ToString();
  for (const NodeStatus& node : status->nodes) {
    const auto found = started.find(node.info.name);
    if (found == started.end()) continue;
    if (!node.has_reported || request_time - node.report_age < found->second.start_time) {
      return fmt::format("{} has not sent a heartbeat", node.info.name);
    }
  }
  return condition == StartCondition::kClusterIsHealthy && !status->problems.empty() ? status->problems.front() : "";
}

// The process that owns a pid file. A process descriptor identifies it, because a process id can be reused. Linux
// before 5.3 has no process descriptors; there, the process counts as running while it holds the pid file's lock.
class NodeProcess {
 public:
  NodeProcess(std::string pid_path, pid_t process_id)
      : pid_path_(std::move(pid_path)),
        process_id_(process_id),
        descriptor_(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))) {}

  // Succeeds if the process has already exited.
  Status SendSignal(int signal_number) const {
    // The kernel reports 0 for the owner of a lock in another PID namespace, and kill would signal the caller's group.
    if (process_id_ <= 0) {
      return MakeError(ErrorCode::kNotFound, "the owner of {:?} is in another PID namespace", pid_path_);
    }
    const bool is_sent = descriptor_.is_valid()
                             ? syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0) == 0
                             : !OwnsPidFile() || kill(process_id_, signal_number) == 0;
    return is_sent || errno == ESRCH ? Status()
                                     : MakeSystemError(errno, fmt::format("cannot signal process {}", process_id_));
  }

  bool WaitForExit(std::chrono::steady_clock::time_point deadline) const {
    // poll ignores an invalid descriptor, and then only sleeps.
    for (pollfd request{.fd = descriptor_.get(), .events = POLLIN}; descriptor_.is_valid() || OwnsPidFile();) {
      if (poll(&request, 1, kPollInterval / 1ms) == 1) break;
      if (std::chrono::steady_clock::now() >= deadline) return false;
    }
    return true;
  }

 private:
  bool OwnsPidFile() const { return PidFile::FindOwner(pid_path_) == process_id_; }

  std::string pid_path_;
  pid_t process_id_;
  FileDescriptor descriptor_;
};

// The port of a stopped node is free, so a random choice could take it. A counter that all commands of this user share
// returns to a port only after all others. It is the size of a file, which an append increments atomically.
uint16_t ChooseNextPort() {
  constexpr uint64_t kPortCount = kLastPort - kFirstPort + 1;
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::temp_directory_path(error) / fmt::format("rowan-port-counter-{}", geteuid());
  const FileDescriptor counter(
      error ? -1 : open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  const bool is_usable = counter.is_valid() && fstat(counter.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                         status.st_uid == geteuid() && status.st_nlink == 1 && write(counter.get(), "\n", 1) == 1;
  // The inode number gives each counter its own first port.
  const uint64_t index =
      is_usable ? status.st_ino * kCounterSpacing + static_cast<uint64_t>(lseek(counter.get(), 0, SEEK_CUR))
                : std::random_device()();
  return static_cast<uint16_t>(kFirstPort + index % kPortCount);
}

}  // namespace

Result<Address> PortReservation::ReserveAddress() {
  FileDescriptor reservation(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (int attempt = 0; attempt < kMaxPortAttempts && reservation.is_valid(); ++attempt) {
    const uint16_t port = ChooseNextPort();
    const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(reservation.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) continue;
    // Set after the bind: a node's bind, which has the option, now succeeds, and another reservation's still fails.
    const int is_enabled = 1;
    setsockopt(reservation.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    sockets_.push_back(std::move(reservation));
    return fmt::format("127.0.0.1:{}", port);
  }
  return MakeSystemError(errno, fmt::format("cannot reserve a loopback port from {} to {}", kFirstPort, kLastPort));
}

Result<PlannedNode> PlanLocalNode(NodeKind kind, const std::string& name, uint32_t cell, PortReservation& ports) {
  ROWAN_ASSIGN_OR_RETURN(const Address address, ports.ReserveAddress());
  return PlannedNode{.info = {.name = name, .kind = kind, .address = address, .failure_domain = name, .cell = cell}};
}

Result<size_t> StartLocalNodes(const ClusterDirectory& directory, const std::vector<std::string>& names,
                               StartCondition condition, Duration timeout) {
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(directory.GetAdminConfigPath()));
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Create(std::move(config)));
  PosixRuntime& runtime = admin->runtime();
  const TimePoint deadline = runtime.Now() + timeout;
  StartedNodes started;
  ProgressLine progress;
  for (bool was_ready = false;;) {
    const size_t previous_count = started.size();
    ROWAN_RETURN_IF_ERROR(StartMissingNodes(directory, names, runtime, started));
    if (was_ready && started.size() == previous_count) return started.size();
    const std::string problem = FindStartProblem(*admin, started, condition);
    was_ready = problem.empty();
    if (!was_ready && runtime.Now() >= deadline) {
      return MakeError(ErrorCode::kUnavailable, "the cluster is not healthy after {:g} s: {}",
                       ConvertToSeconds(timeout), problem);
    }
    progress.Update(was_ready ? "" : "Waiting: " + problem);
    runtime.Run(runtime.Sleep(kPollInterval));
  }
}

Result<size_t> StopLocalNodes(const ClusterDirectory& directory, const std::vector<std::string>& names) {
  std::map<std::string, NodeProcess> processes;
  for (const std::string& name : names) {
    const std::optional<pid_t> owner = PidFile::FindOwner(directory.GetPidPath(name));
    if (!owner) continue;
    const NodeProcess& process = processes.try_emplace(name, directory.GetPidPath(name), *owner).first->second;
    ROWAN_RETURN_IF_ERROR(process.SendSignal(SIGTERM));
    ROWAN_RETURN_IF_ERROR(process.SendSignal(SIGCONT));
  }
  const auto deadline = std::chrono::steady_clock::now() + kStopGracePeriod;
  for (const auto& [name, process] : processes) {
    if (!process.WaitForExit(deadline)) ROWAN_RETURN_IF_ERROR(process.SendSignal(SIGKILL));
  }
  for (const auto& [name, process] : processes) {
    if (!process.WaitForExit(deadline + kStopGracePeriod)) {
      return MakeError(ErrorCode::kBusy, "{} is still running after SIGKILL", name);
    }
  }
  return processes.size();
}

}  // namespace rowan
