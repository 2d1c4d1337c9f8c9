#include "fuse/device/device_connection.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <fstream>

#include "fuse/device/private_descriptors.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kReadAheadBytes = kMiB;
constexpr Duration kShutdownTimeout = 3s;
// The successor repeats the requests that take longer.
constexpr Duration kHandoverDrainTimeout = 100ms;
constexpr Duration kMountPointWalkTimeout = 5s;
constexpr const char* kCapabilitiesOptionName = "the FUSE capabilities";

// The options that the kernel has fixed for the lifetime of the mount, by the name under which users know them.
std::map<std::string, std::string> ListFixedOptions(const FuseOptions& options) {
  return {{"--read-only", fmt::to_string(options.is_read_only)},
          {"SELinux contexts", FormatSelinuxOptions(options.selinux_contexts)},
          {"--allow-other", fmt::to_string(options.allows_other_users || geteuid() == 0)},
          {kCapabilitiesOptionName, fmt::to_string(options.capabilities)}};
}

// INIT can only lower the kernel's default of 128 KiB. Only root may raise it; other mounts keep the default.
void RaiseReadAhead(dev_t device_number) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}{}/read_ahead_kb", major(device_number), minor(device_number),
                            IsBlockMount(device_number) ? "-fuseblk" : ""))
      << kReadAheadBytes / kKiB;
}

// A store raises the size before it copies its data. The copy from a null pointer then fails, so no byte changes.
void StoreUnreadableByte(fuse_session* library, fuse_ino_t node, uint64_t offset) {
  fuse_bufvec unreadable_byte{.count = 1, .buf = {{.size = 1, .mem = nullptr}}};
  fuse_lowlevel_notify_store(library, node, static_cast<off_t>(offset), &unreadable_byte, {});
}

// The store may leave an empty page, which the invalidation removes.
void NotifySize(fuse_session* library, fuse_ino_t node, uint64_t size) {
  StoreUnreadableByte(library, node, size - 1);
  fuse_lowlevel_notify_inval_inode(library, node, static_cast<off_t>(size - 1), 1);
}

}  // namespace

Status DeviceConnection::CheckInheritedConnection() const {
  // A predecessor with --read-only has the flag too.
  if (options().is_read_only || !inherited_init_ || !KernelFeatures(*inherited_init_).AllowsSharedMappings()) return {};
  return MakeError(ErrorCode::kNotSupported,
                   "cannot take over {:?}: it was mounted with --read-only or by version 0.4, and allows shared "
                   "mappings that a writable mount cannot keep consistent; unmount it first",
                   options().mount_point);
}

Task<Status> DeviceConnection::Serve(MountedFileSystem& file_system, std::function<void()> on_ready) {
  TaskGroup tasks;
  tasks.Spawn(EndAtTerminationSignal());
  tasks.Spawn(EndAtHandover());
  co_await runtime_.Yield();  // Installs the signal handlers.
  if (!options().is_read_only) inspector_.StartProcessEvents();
  ROWAN_CO_RETURN_IF_ERROR(Mount());
  inspector_.set_device_number(supervisor_.mount().device_number);
  ROWAN_CO_RETURN_IF_ERROR(Attach(file_system, fcntl(supervisor_.mount().device.get(), F_DUPFD_CLOEXEC, 0)));
  is_attached_.Set({});
  on_ready_ = [&] {
    RaiseReadAhead(supervisor_.mount().device_number);
    on_ready();
    supervisor_.ReportReady();
  };
  StartReceiving();
  if (IsBlockMount(supervisor_.mount().device_number)) threads_->StartUnmountMonitor();
  const Status status = co_await ended_.Get();
  tasks.Cancel();
  threads_->Stop();
  co_await JoinWithTimeout(runtime_, handlers(), is_handing_over_ ? kHandoverDrainTimeout : kShutdownTimeout);
  if (is_handing_over_) {
    co_await file_system.PrepareHandover();
    // Destructors would cancel the remaining handlers and erase the retained records.
    syscall(SYS_exit_group, EXIT_SUCCESS);  // After _exit, sanitizers would report what is left as leaked.
  }
  Unmount();
  co_return status;
}

Task<> DeviceConnection::EndAtTerminationSignal() {
  co_await runtime_.WaitForTerminationSignal();
  ended_.Set({});
}

Task<> DeviceConnection::EndAtHandover() {
  co_await supervisor_.WaitForHandover(runtime_);
  is_handing_over_ = !ended_.is_set();
  ended_.Set({});
}

Status DeviceConnection::Mount() {
  auto fixed_options = ListFixedOptions(options());
  if (const auto inherited_options = options_record_.Inherit<decltype(fixed_options)>()) {
    for (const auto& [name, value] : *inherited_options) {
      if (fixed_options[name] == value) continue;
      if (name == kCapabilitiesOptionName) {
        // A connection of version 0.4 lacks it, and so only never asks for a file handle's inode.
        if (value == fmt::to_string(options().capabilities & ~unsigned{FUSE_CAP_EXPORT_SUPPORT})) continue;
        return MakeError(ErrorCode::kNotSupported,
                         "the mount on {:?} was created by an earlier version; unmount it first",
                         options().mount_point);
      }
      return MakeError(ErrorCode::kInvalidArgument, "cannot change {} from {} to {} while {:?} is mounted", name, value,
                       fixed_options[name], options().mount_point);
    }
    return {};
  }
  options_record_.Store(fixed_options);
  ROWAN_ASSIGN_OR_RETURN(KernelMount mount, AttachMount(options()));
  supervisor_.ReportMount(std::move(mount));
  return {};
}

void DeviceConnection::Unmount() {
  CancelHandlers();
  worker_replies_.Cancel();
  threads_.reset();
  slots_.reset();
  DetachMount(supervisor_.mount(), options().mount_point);
  supervisor_.ReportUnmount();
  // A blocked notification keeps `library_` alive, and ends only when the device is closed.
  dup3(FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), fuse_session_fd(library().get()), O_CLOEXEC);
}

Task<> DeviceConnection::RaiseCachedSize(uint64_t node, uint64_t size, bool may_have_pages) {
  co_await is_attached_.Get();
  if (!may_have_pages) co_return NotifySize(library().get(), node, size);
  co_await SendNotification([node, size](fuse_session* library) { NotifySize(library, node, size); });
}

Task<> DeviceConnection::RaiseSizeWithoutDrop(uint64_t node, uint64_t size) {
  return SendNotification([node, size](fuse_session* library) { StoreUnreadableByte(library, node, size - 1); });
}

void DeviceConnection::InvalidateAttributes(uint64_t node) {
  if (threads_) fuse_lowlevel_notify_inval_inode(library().get(), node, /*off=*/-1, 0);
}

bool DeviceConnection::IsNodeCached(uint64_t node) {
  return fuse_lowlevel_notify_inval_inode(library().get(), node, /*off=*/-1, 0) != -ENOENT;
}

// Its threads have names of their own.
bool DeviceConnection::IsNfsServerThread(pid_t thread_id) {
  return thread_id != 0 && ReadProcessFile(inspector_.FindProcess(thread_id), "comm") == "ganesha.nfsd\n";
}

Task<> DeviceConnection::InvalidateEntry(uint64_t directory, std::string name) {
  return SendNotification([directory, name = std::move(name)](fuse_session* library) {
    fuse_lowlevel_notify_inval_entry(library, directory, name.data(), name.size());
  });
}

Task<> DeviceConnection::InvalidateContent(uint64_t node, ByteRange range) {
  return SendNotification([node, range](fuse_session* library) {
    fuse_lowlevel_notify_inval_inode(library, node, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  });
}

Task<> DeviceConnection::SendNotification(std::function<void(fuse_session*)> notify) {
  co_await is_attached_.Get();
  co_await runtime_.RunBlocking(
      [library = library(), device = fuse_session_fd(library().get()), notify = std::move(notify)] {
        RunWithPrivateDescriptors(device, [&] { notify(library.get()); });
      });
}

Task<std::string> DeviceConnection::FindInodeLink(uint64_t node, pid_t thread_id) {
  return CallOnWorker(runtime_, kInspectionTimeout,
                      [probe = MakeProbe(node), thread_id] { return probe.FindLink(std::to_string(thread_id)); });
}

// If this process is killed, the thread stays in the kernel until a successor has answered its request.
Task<std::optional<InodeStatus>> DeviceConnection::RefreshInode(uint64_t node, std::string link) {
  if (!threads_) co_return std::nullopt;
  ++refresh_count_;
  const absl::Cleanup finish = [this] { --refresh_count_; };
  const auto status = std::make_shared<std::optional<InodeStatus>>();
  InodeProbe probe = MakeProbe(node);
  probe.generation = GetNodeGeneration(node);
  co_await runtime_.RunBlocking(
      [status, link, probe] { RunWithPrivateDescriptors(-1, [&] { *status = probe.Refresh(link); }); });
  co_return *status;
}

Task<bool> DeviceConnection::IsMountPointResponsive() {
  if (!overdue_walk_.expired()) co_return false;
  const std::shared_ptr<void> walk = std::make_shared<Empty>();
  const bool has_returned =
      co_await CallOnWorker(runtime_, kMountPointWalkTimeout, [path = options().mount_point, walk] {
        std::ignore = FindDeviceNumber(path);
        return true;
      });
  if (!has_returned) overdue_walk_ = walk;
  co_return has_returned;
}

// Older kernels end `syncfs` once the WRITE requests are queued. The GETATTR of a probe follows them in that queue.
Task<> DeviceConnection::WriteDirtyPages(uint64_t node) {
  if (!co_await IsMountPointResponsive() || !threads_) co_return;
  co_await runtime_.RunBlocking(
      [probe = MakeProbe(node)] { RunWithPrivateDescriptors(-1, [&] { probe.SyncMount(); }); });
  std::ignore = co_await RefreshInode(node, /*link=*/"");
  while (std::ranges::count(ListNodesOfRequests(FUSE_WRITE), node) > 0) co_await runtime_.Sleep(1ms);
}

bool DeviceConnection::IsRefreshThread(pid_t thread_id) const {
  return refresh_count_ > 0 && tgkill(getpid(), thread_id, 0) == 0;
}

Task<> DeviceConnection::LookUpPath(std::string path) {
  return runtime_.RunBlocking([full_path = fmt::format("{}/{}", options().mount_point, path)] {
    RunWithPrivateDescriptors(-1, [&] { access(full_path.c_str(), F_OK); });
  });
}

}  // namespace rowan
