#include "fuse/supervisor/mount_point.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <future>
#include <memory>
#include <thread>

#include "base/log.h"
#include "fuse/supervisor/placeholder_device.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr auto kMountPointTimeout = std::chrono::seconds(5);

void LogLibraryMessage(fuse_log_level /*level*/, const char* format, va_list arguments) {
  std::array<char, 512> message{};
  vsnprintf(message.data(), message.size(), format, arguments);
  LogWarning("{}", std::string(absl::StripSuffix(message.data(), "\n")));
}

// A user other than root needs the setuid helper.
bool UnmountLazily(const std::string& path, int extra_flags = 0) {
  if (umount2(path.c_str(), MNT_DETACH | extra_flags) == 0) return true;
  const std::array<const char*, 5> arguments{"fusermount3", "-uzq", "--", path.c_str(), nullptr};
  pid_t child = 0;
  int status = 0;
  return posix_spawnp(&child, arguments[0], nullptr, nullptr, const_cast<char**>(arguments.data()), environ) == 0 &&
         waitpid(child, &status, 0) == child && status == 0;
}

// A mount whose cluster is gone blocks every call for its --io-timeout. Only the end of this process ends such a call.
Status CheckCoveredMountAnswers(const std::string& path) {
  if (FindDeviceNumber(path) == FindDeviceNumber(std::filesystem::path(path).parent_path())) return {};
  std::packaged_task<void()> call([path] {
    struct statx status{};
    statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_TYPE, &status);
  });
  const std::future<void> answer = call.get_future();
  std::thread(std::move(call)).detach();
  if (answer.wait_for(kMountPointTimeout) == std::future_status::ready) return {};
  return MakeError(ErrorCode::kBusy,
                   "the file system that is mounted on {:?} has not answered for {} s; unmount it first", path,
                   kMountPointTimeout.count());
}

Status CheckMountPoint(const std::string& path) {
  ROWAN_RETURN_IF_ERROR(CheckCoveredMountAnswers(path));
  struct statx status{};
  const auto read_status = [&] { return statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_TYPE, &status) == 0; };
  // ENOTCONN is the mount of a process that was killed.
  if (!read_status() && (errno != ENOTCONN || !UnmountLazily(path) || !read_status())) {
    return MakeSystemError(errno, fmt::format("cannot use mount point {:?}", path));
  }
  if (!S_ISDIR(status.stx_mode)) {
    return MakeError(ErrorCode::kNotDirectory, "mount point {:?} is not a directory", path);
  }
  if (access("/dev/fuse", R_OK | W_OK) != 0) return MakeSystemError(errno, "cannot open /dev/fuse");
  return {};
}

// `placeholder` may be null.
std::string FormatMountOptions(const MountOptions& options, const PlaceholderDevice* placeholder) {
  const std::string& source = placeholder != nullptr ? placeholder->mount_source() : options.source_name;
  return fmt::format("-osubtype=rowan,default_permissions,noatime,fsname={}{}{}{}",
                     absl::StrReplaceAll(source, {{"\\", "\\\\"}, {",", "\\,"}}),
                     placeholder != nullptr ? fmt::format(",blkdev,blksize={}", getpagesize()) : "",
                     options.is_read_only ? ",ro" : "",
                     options.allows_other_users || geteuid() == 0 ? ",allow_other" : "");
}

// libfuse frees a mounted `fuse_session` only by unmounting its path, which it skips if its descriptor reports POLLERR.
// The write end of a pipe without a reader does.
Result<FileDescriptor> TakeDevice(fuse_session* library) {
  FileDescriptor device(fcntl(fuse_session_fd(library), F_DUPFD_CLOEXEC, 0));
  std::array<int, 2> pipe_ends{};
  if (!device.is_valid() || fcntl(device.get(), F_SETFL, O_NONBLOCK) != 0 || pipe(pipe_ends.data()) != 0) {
    return MakeSystemError(errno, "cannot configure /dev/fuse");
  }
  dup2(pipe_ends[1], fuse_session_fd(library));
  for (const int pipe_end : pipe_ends) close(pipe_end);
  return device;
}

Result<KernelMount> CreateMount(const MountOptions& options, const PlaceholderDevice* placeholder) {
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "rowan");
  fuse_opt_add_arg(&arguments, FormatMountOptions(options, placeholder).c_str());
  const std::string selinux_options = FormatSelinuxOptions(options.selinux_contexts);
  if (!selinux_options.empty()) fuse_opt_add_arg(&arguments, ("-o" + selinux_options).c_str());
  const fuse_lowlevel_ops operations{};
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> library(
      fuse_session_new(&arguments, &operations, sizeof(operations), nullptr), fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  const auto mount = [&] { return fuse_session_mount(library.get(), options.mount_point.c_str()) == 0; };
  if (library == nullptr || !(placeholder != nullptr ? placeholder->RunMount(mount) : mount())) {
    return MakeError(ErrorCode::kIoError, "cannot mount on {:?}", options.mount_point);
  }
  Result<FileDescriptor> device = TakeDevice(library.get());
  fuse_session_unmount(library.get());
  ROWAN_RETURN_IF_ERROR(device);
  const std::optional<dev_t> device_number = FindDeviceNumber(options.mount_point);
  if (!device_number) return MakeSystemError(errno, fmt::format("cannot find the mount on {:?}", options.mount_point));
  return KernelMount{*std::move(device), *device_number};
}

}  // namespace

std::string FormatSelinuxOptions(const SelinuxContexts& contexts) {
  std::vector<std::string> options;
  for (const auto& [name, context] : contexts) {
    if (context.empty() || access("/sys/fs/selinux/enforce", F_OK) != 0) continue;
    options.push_back(fmt::format("{}=\"{}\"", name, absl::StrReplaceAll(context, {{",", "\\,"}})));
  }
  return fmt::to_string(fmt::join(options, ","));
}

bool IsBlockMount(dev_t device_number) { return major(device_number) != 0; }

Result<KernelMount> AttachMount(const MountOptions& options) {
  ROWAN_RETURN_IF_ERROR(CheckMountPoint(options.mount_point));
  fuse_set_log_func(LogLibraryMessage);
  if (options.needs_sync_requests) {
    Result<PlaceholderDevice> placeholder = PlaceholderDevice::Create(options.source_name);
    Result<KernelMount> mount = placeholder.ok() ? CreateMount(options, &*placeholder) : placeholder.status();
    if (mount.ok()) {
      mount->backing_connection = placeholder->TakeBackingConnection();
      return mount;
    }
    LogInfo("cannot create a block mount: {}", mount.status());
  }
  return CreateMount(options, nullptr);
}

bool IsConnected(const KernelMount& mount) {
  pollfd device{.fd = mount.device.get()};
  return poll(&device, 1, 0) <= 0;
}

// The kernel reuses a device number only after the connection has ended, so the order of these checks matters.
bool IsMountedAt(const KernelMount& mount, const std::string& mount_point) {
  return FindDeviceNumber(mount_point) == mount.device_number && IsConnected(mount);
}

void DetachMount(const KernelMount& mount, const std::string& mount_point) {
  // No server would answer the DESTROY of a block mount.
  if (IsMountedAt(mount, mount_point) &&
      !UnmountLazily(mount_point, IsBlockMount(mount.device_number) ? MNT_FORCE : 0)) {
    LogWarning("cannot unmount {:?}", mount_point);
  }
}

}  // namespace rowan
