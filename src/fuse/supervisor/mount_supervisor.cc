#include "fuse/supervisor/mount_supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "fuse/supervisor/connection_watchdog.h"
#include "fuse/supervisor/server_process.h"
#include "fuse/supervisor/supervisor_link.h"

namespace rowan {
namespace {

using enum ControlMessage::Type;
using Clock = std::chrono::steady_clock;

constexpr int kNoTimeout = -1;
// Enough to commit all buffered writes. A server that takes longer is killed.
constexpr int kHandoverTimeoutMilliseconds = 30'000;
// A crash counts as repeated if the server has not lived this long.
constexpr Duration kMinHealthyLifetime = 5s;
constexpr int kMaxCrashCountWithReplay = 3;
constexpr int kMaxCrashCount = 10;
constexpr Duration kRestartDelay = 200ms;
// Longer than a takeover whose predecessor has to be killed.
constexpr Duration kCommandLockTimeout = 120s;
constexpr Duration kCommandLockPollInterval = 10ms;
constexpr int kMaxConnectionAttemptCount = 50;

class MountSupervisor {
 public:
  explicit MountSupervisor(const SupervisorOptions& options) : options_(options) {}

  Status Run() {
    std::signal(SIGCHLD, SIG_DFL);
    ROWAN_ASSIGN_OR_RETURN(resources_.request_file, SharedMemory::CreateFile("rowan-requests"));
    ROWAN_ASSIGN_OR_RETURN(resources_.record_file, SharedMemory::CreateFile("rowan-records"));
    ROWAN_RETURN_IF_ERROR(AcquireCommandLock());
    ROWAN_RETURN_IF_ERROR(DisplacePredecessor());
    ROWAN_RETURN_IF_ERROR(CatchTerminationSignals());
    ROWAN_RETURN_IF_ERROR(StartServer());
    while (server_.is_running() && !server_.is_ready) WaitForEvent();
    if (!server_.is_ready) {
      if (!peer_.is_open()) EndMount();
      return GetServerResult();
    }
    // The server learns it first, so that it never returns the mount to a predecessor that has exited.
    if (peer_.is_open()) SendMessage(server_.channel, {kCommit});
    SendMessage(std::exchange(peer_, {}), {kCommit});
    // Only now, because a predecessor that resumes needs its socket.
    if (Result<ControlListener> listener = ControlListener::Create(options_.state_directory); listener.ok()) {
      listener_ = *std::move(listener);
    } else {
      LogWarning("this mount cannot be taken over: {}", listener.status());
    }
    watchdog_.Start(resources_.mount.device.get(), resources_.request_file.get());
    command_lock_ = {};
    options_.on_ready(server_.id);
    has_served_ = true;
    const Status status = SuperviseServers();
    // After a failure the mount point gives ENOTCONN, so that jobs do not write to the directory below it.
    if (status.ok()) EndMount();
    return status;
  }

 private:
  // One command at a time starts or takes over a mount. A command that found no listener amid another's takeover would
  // start a second mount, whose session would replace that of the first.
  Status AcquireCommandLock() {
    const std::string path = options_.state_directory + "/command-lock";
    command_lock_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
    // A failed disk must not prevent a takeover, so only a held lock stops the command.
    const auto deadline = Clock::now() + kCommandLockTimeout;
    while (flock(command_lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      if (Clock::now() > deadline) {
        return MakeError(ErrorCode::kBusy, "another mount command is still starting with the state directory {:?}",
                         options_.state_directory);
      }
      std::this_thread::sleep_for(kCommandLockPollInterval);
    }
    return {};
  }

  // Afterwards `peer_` is open if `resources_` are those of a suspended predecessor.
  Status DisplacePredecessor() {
    ControlChannel predecessor;
    std::vector<FileDescriptor> files;
    std::optional<ControlMessage> offer;
    // A listener without an offer is ending.
    for (int attempt = 0; attempt < kMaxConnectionAttemptCount; ++attempt) {
      predecessor = ControlChannel::Connect(options_.state_directory);
      offer = ReceiveMessage(predecessor, &files);
      if (offer || !predecessor.is_open()) break;
      std::this_thread::sleep_for(kCommandLockPollInterval);
    }
    if (!offer || files.size() < 3) return {};
    const MountDescription& description = offer->mount;
    MountResources resources{
        {std::move(files[0]), description.device_number, BackingConnection::TakeDescriptors(files, 3)},
        std::move(files[1]),
        std::move(files[2])};
    if (!IsConnected(resources.mount)) return {};
    if (!IsMountedAt(resources.mount, options_.mount_point)) {
      if (description.mount_point != options_.mount_point) {
        return MakeError(ErrorCode::kBusy, "the mount on {:?} already uses the state directory {:?}",
                         description.mount_point, options_.state_directory);
      }
      SendMessage(predecessor, {kVacate});
      const std::optional<ControlMessage> reply = ReceiveMessage(predecessor);
      return reply ? reply->GetStatus() : Status();
    }
    ROWAN_RETURN_IF_ERROR(CheckTakeover(description));
    SendMessage(predecessor, {kSuspend});
    if (!ReceiveMessage(predecessor)) return {};  // The mount has just ended.
    resources_ = std::move(resources);
    peer_ = std::move(predecessor);
    return {};
  }

  Status CheckTakeover(const MountDescription& description) {
    if (description.source != options_.source) {
      return MakeError(ErrorCode::kBusy, "another process already serves {} at {:?}; unmount it first",
                       description.source, options_.mount_point);
    }
    if (description.client_name.empty() && !options_.client_name.empty()) {
      return MakeError(ErrorCode::kNotSupported, "Rowan 0.3 or earlier serves {:?}; unmount it first",
                       options_.mount_point);
    }
    if (description.client_name != options_.client_name) {
      return MakeError(ErrorCode::kBusy,
                       "the session and locks of the mount on {:?} belong to client {:?}, not {:?}; unmount it first",
                       options_.mount_point, description.client_name, options_.client_name);
    }
    if (description.format_version != kRetainedFormatVersion) {
      return MakeError(
          ErrorCode::kNotSupported,
          "the process that serves {:?} keeps its state in format {}, and this build needs format {}; unmount it first",
          options_.mount_point, description.format_version, kRetainedFormatVersion);
    }
    ROWAN_RETURN_IF_ERROR(StartChild([this](SupervisorLink&) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      return options_.check_access();
    }));
    while (server_.is_running()) WaitForEvent();
    return GetServerResult();
  }

  Status CatchTerminationSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC));
    return signals_.is_valid() ? Status() : MakeSystemError(errno, "cannot create a signalfd");
  }

  Status StartServer() { return StartChild(options_.serve); }

  Status StartChild(const std::function<Status(SupervisorLink&)>& function) {
    const auto run = [&](ControlChannel channel) {
      listener_ = {};
      signals_ = {};
      command_lock_ = {};
      ControlChannel peer = std::exchange(peer_, {});
      if (has_served_) peer = {};  // A successor.
      SupervisorLink link(std::move(channel), std::move(peer), std::move(resources_),
                          crash_count_ > kMaxCrashCountWithReplay, has_served_);
      const Status status = function(link);
      link.ReportResult(status);
      return status;
    };
    ROWAN_ASSIGN_OR_RETURN(server_, ServerProcess::Start(run));
    server_start_time_ = Clock::now();
    return {};
  }

  Status GetServerResult() const {
    return server_.result.value_or(
        MakeError(ErrorCode::kIoError, "process {} ended with signal {}", server_.id, last_signal_number_));
  }

  Status SuperviseServers() {
    while (true) {
      while (server_.is_running()) {
        if (!WaitForEvent(peer_.is_open() ? peer_.descriptor() : listener_.descriptor())) continue;
        if (!peer_.is_open()) {
          OfferMount();
        } else if (ServeSuccessor(std::exchange(peer_, {}))) {
          return {};
        }
      }
      if (server_.is_ready && server_.result) return *server_.result;
      if (is_stopping_ || last_signal_number_ == SIGTERM || !HasMount()) return {};
      if (!std::exchange(is_restart_planned_, false)) ROWAN_RETURN_IF_ERROR(CountCrash());
      for (Status status; !(status = StartServer()).ok(); std::this_thread::sleep_for(kRestartDelay)) {
        if (++crash_count_ > kMaxCrashCount) return status;
      }
    }
  }

  // Callers wait while no server runs, so the mount ends if none can.
  Status CountCrash() {
    if (server_.is_ready && Clock::now() - server_start_time_ > kMinHealthyLifetime) crash_count_ = 0;
    if (last_signal_number_ != SIGKILL && ++crash_count_ > kMaxCrashCount) {
      return MakeError(ErrorCode::kIoError, "the serving process has failed {} times in a row: {}", crash_count_,
                       GetServerResult());
    }
    LogWarning("restarting the server of {:?}: {}", options_.mount_point, GetServerResult());
    if (crash_count_ > 1) std::this_thread::sleep_for(kRestartDelay);
    return {};
  }

  void OfferMount() {
    ControlChannel successor = listener_.Accept();
    if (!HasMount()) return;
    const KernelMount& mount = resources_.mount;
    SendMessage(
        successor,
        {kOffer,
         {kRetainedFormatVersion, options_.source, options_.mount_point, mount.device_number, options_.client_name}},
        mount.backing_connection.AppendDescriptors(
            {mount.device.get(), resources_.request_file.get(), resources_.record_file.get()}));
    peer_ = std::move(successor);
  }

  // Returns true if `successor` has taken the mount over.
  bool ServeSuccessor(const ControlChannel& successor) {
    const std::optional<ControlMessage> request = ReceiveMessage(successor);
    if (!request) return false;
    StopServer();
    if (is_stopping_ || !HasMount()) return false;
    if (request->type == kVacate) {
      const Status status = options_.vacate_state_directory();
      if (status.ok()) listener_.Remove();
      SendMessage(successor, {kDone, {}, status.code, status.message});
      return false;
    }
    SendMessage(successor, {kDone});
    if (!ReceiveMessage(successor)) return false;
    watchdog_.Stop(resources_.mount.device.get());
    resources_ = {};
    listener_ = {};
    return true;
  }

  void StopServer() {
    is_restart_planned_ = true;
    SendMessage(server_.channel, {kHandOver});
    while (server_.is_running()) {
      pollfd input{.fd = server_.channel.descriptor(), .events = POLLIN};
      if (poll(&input, 1, kHandoverTimeoutMilliseconds) == 0) kill(server_.id, SIGKILL);
      WaitForEvent();
    }
  }

  // Handles a signal or a message of the server. Returns true if `descriptor` is readable instead.
  bool WaitForEvent(int descriptor = -1) {
    std::array<pollfd, 3> inputs{
        {{signals_.get(), POLLIN}, {server_.channel.descriptor(), POLLIN}, {descriptor, POLLIN}}};
    if (poll(inputs.data(), inputs.size(), kNoTimeout) <= 0) return false;
    if (signalfd_siginfo signal{}; inputs[0].revents != 0 && read(signals_.get(), &signal, sizeof(signal)) > 0) {
      is_stopping_ = true;
      kill(server_.id, SIGTERM);
    }
    if (inputs[1].revents == 0) return inputs[2].revents != 0;
    ReceiveServerMessage();
    return false;
  }

  void ReceiveServerMessage() {
    std::vector<FileDescriptor> files;
    const std::optional<ControlMessage> message = ReceiveMessage(server_.channel, &files);
    if (!message) {
      server_.channel = {};
      last_signal_number_ = server_.ReapProcess();
    } else if (message->type == kMounted && !files.empty()) {
      resources_.mount = {std::move(files.front()), message->mount.device_number,
                          BackingConnection::TakeDescriptors(files, 1)};
    } else if (message->type == kReady) {
      server_.is_ready = true;
    } else if (message->type == kUnmounted) {
      resources_.mount = {};
      listener_.Remove();
    } else if (message->type == kFinished) {
      server_.result = message->GetStatus();
    }
  }

  bool HasMount() const { return resources_.mount.device.is_valid() && IsConnected(resources_.mount); }

  void EndMount() {
    resources_.mount.backing_connection = {};  // No server would answer the WRITE of the unmount.
    if (HasMount()) DetachMount(resources_.mount, options_.mount_point);
    listener_.Remove();
  }

  const SupervisorOptions& options_;
  MountResources resources_;
  FileDescriptor signals_;
  FileDescriptor command_lock_;
  ConnectionWatchdog watchdog_;
  ControlListener listener_;
  // The predecessor until the first server is ready, and later a successor that has received the offer.
  ControlChannel peer_;

  ServerProcess server_;
  Clock::time_point server_start_time_;
  int last_signal_number_ = 0;
  int crash_count_ = 0;
  bool has_served_ = false;
  bool is_restart_planned_ = false;
  bool is_stopping_ = false;
};

}  // namespace

Status RunMountSupervisor(const SupervisorOptions& options) { return MountSupervisor(options).Run(); }

}  // namespace rowan
