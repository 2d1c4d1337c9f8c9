#include "fuse/supervisor/placeholder_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <thread>

#include "runtime/kernel_release.h"

namespace rowan {
namespace {

// MNT_NS_INIT_INO, of Linux 6.18.
constexpr ino_t kInitialMountNamespaceInode = 0xEFFFFFF8;
// PROC_PID_INIT_INO.
constexpr ino_t kInitialPidNamespaceInode = 0xEFFFFFFC;
// Another process can take a free loop device first.
constexpr int kMaxAttachAttemptCount = 64;

ino_t FindInode(const char* path) {
  struct stat status{};
  return stat(path, &status) == 0 ? status.st_ino : 0;
}

bool IsInInitialMountNamespace() {
  const ino_t inode = FindInode("/proc/self/ns/mnt");
  return inode == kInitialMountNamespaceInode ||
         (FindInode("/proc/self/ns/pid") == kInitialPidNamespaceInode && inode == FindInode("/proc/1/ns/mnt"));
}

Status CheckHost() {
  // The last process of any other namespace would wait for DESTROY in its exit, before it has closed /dev/fuse.
  if (geteuid() != 0 || !IsInInitialMountNamespace()) {
    return MakeError(ErrorCode::kNotPermitted, "the mount is not made by root in the initial mount namespace");
  }
  return {};
}

// LOOP_CONFIGURE needs Linux 5.8.
bool ConfigureLoopDevice(int device, const loop_config& config) {
  if (ioctl(device, LOOP_CONFIGURE, &config) == 0) return true;
  if ((errno != EINVAL && errno != ENOTTY) || ioctl(device, LOOP_SET_FD, config.fd) != 0) return false;
  if (ioctl(device, LOOP_SET_STATUS64, &config.info) == 0) return true;
  const int error_number = errno;
  ioctl(device, LOOP_CLR_FD);
  errno = error_number;
  return false;
}

}  // namespace

bool DoBlockMountsReceiveSyncRequests() { return IsKernelAtLeast("6.18"); }

Result<FileDescriptor> OpenLoopDevice(dev_t device_number, const std::string& label) {
  std::error_code error;
  const std::string link = fmt::format("/sys/dev/block/{}:{}", major(device_number), minor(device_number));
  const std::string path = "/dev" / std::filesystem::read_symlink(link, error).filename();
  if (error) return MakeSystemError(error.value(), fmt::format("cannot read {:?}", link));
  FileDescriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
  loop_info64 information{};
  if (!device.is_valid() || ioctl(device.get(), LOOP_GET_STATUS64, &information) != 0) {
    return MakeSystemError(errno, fmt::format("cannot open {:?} for writing", path));
  }
  if (label == reinterpret_cast<const char*>(information.lo_file_name)) return device;
  return MakeError(ErrorCode::kStale, "{:?} no longer belongs to this mount", path);
}

Result<PlaceholderDevice> PlaceholderDevice::Create(const std::string& source_name) {
  ROWAN_RETURN_IF_ERROR(CheckHost());
  PlaceholderDevice placeholder;
  ROWAN_RETURN_IF_ERROR(placeholder.AttachLoopDevice());
  if (placeholder.CreateLink(source_name)) placeholder.mount_source_ = source_name;
  return placeholder;
}

Result<FileDescriptor> PlaceholderDevice::CreateBackingFile() {
  if (DoBlockMountsReceiveSyncRequests()) return SharedMemory::CreateFile("rowan-placeholder");
  return BackingFileServer::CreateFile(backing_connection_, backing_server_);
}

Status PlaceholderDevice::AttachLoopDevice() {
  const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (!control.is_valid()) return MakeSystemError(errno, "cannot open /dev/loop-control");
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor backing_file, CreateBackingFile());
  loop_config config{.fd = static_cast<uint32_t>(backing_file.get())};
  if (backing_connection_.device.is_valid()) {
    backing_connection_.GetLabel().copy(reinterpret_cast<char*>(config.info.lo_file_name), LO_NAME_SIZE - 1);
  }
  config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  for (int attempt = 0; attempt < kMaxAttachAttemptCount; ++attempt) {
    const int index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (index < 0) break;
    mount_source_ = fmt::format("/dev/loop{}", index);
    device_ = FileDescriptor(open(mount_source_.c_str(), O_RDWR | O_CLOEXEC));
    if (device_.is_valid() && ConfigureLoopDevice(device_.get(), config)) return {};
    if (errno != EBUSY && errno != ENXIO) break;
  }
  return MakeSystemError(errno, "cannot attach a loop device");
}

bool PlaceholderDevice::CreateLink(const std::string& source_name) {
  const std::filesystem::path path(source_name);
  if (!path.is_relative() || !path.has_filename() || path.lexically_normal() != path) return false;
  const FileDescriptor context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!context.is_valid() || fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return false;
  FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  std::filesystem::path directory;
  for (const std::filesystem::path& component : path.parent_path()) {
    if (mkdirat(root.get(), (directory /= component).c_str(), S_IRWXU) != 0) return false;
  }
  if (symlinkat(mount_source_.c_str(), root.get(), path.c_str()) != 0) return false;
  link_directory_ = std::move(root);
  return true;
}

bool PlaceholderDevice::RunMount(const std::function<bool()>& mount) const {
  if (!link_directory_.is_valid()) return mount();
  bool is_mounted = false;
  std::thread([&] { is_mounted = unshare(CLONE_FS) == 0 && fchdir(link_directory_.get()) == 0 && mount(); }).join();
  return is_mounted;
}

}  // namespace rowan
