// ThreadSanitizer knows only one descriptor table, so this file opens and closes descriptors with `syscall`.
#include "fuse/device/inode_probe.h"

#include <fcntl.h>
#include <glob.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <tuple>

namespace rowan {
namespace {

// The layout of the kernel's fuse_encode_fh.
struct NodeHandle {
  uint32_t byte_count = sizeof(words);
  int32_t type = 0x81;
  std::array<uint32_t, 3> words{};  // The node's upper and lower half, and its generation.
};

// Reads the kernel's copy, without a request. Empty unless the file is on `device_number`.
std::optional<struct statx> ReadCachedStatus(int directory, const char* path, dev_t device_number) {
  struct statx status{};
  const bool is_found = statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) == 0 &&
                        makedev(status.stx_dev_major, status.stx_dev_minor) == device_number;
  return is_found ? std::optional(status) : std::nullopt;
}

long OpenByHandle(const std::string& mount_point, dev_t device_number, uint64_t node) {
  if (!ReadCachedStatus(AT_FDCWD, mount_point.c_str(), device_number) || unshare(CLONE_FS) != 0 ||
      chdir(mount_point.c_str()) != 0) {
    return -1;
  }
  NodeHandle handle{.words = {static_cast<uint32_t>(node >> 32), static_cast<uint32_t>(node)}};
  const long descriptor = syscall(SYS_open_by_handle_at, AT_FDCWD, &handle, O_PATH);
  std::ignore = chdir("/");  // The thread's exit would release the mount only after the join.
  return descriptor;
}

long OpenThroughProcess(dev_t device_number, uint64_t node) {
  glob_t paths{};
  glob("/proc/[0-9]*/fd/*", GLOB_NOSORT, nullptr, &paths);
  long descriptor = -1;
  for (size_t index = 0; descriptor < 0 && index < paths.gl_pathc; ++index) {
    const auto status = ReadCachedStatus(AT_FDCWD, paths.gl_pathv[index], device_number);
    if (status && status->stx_ino == node) descriptor = syscall(SYS_openat, AT_FDCWD, paths.gl_pathv[index], O_PATH);
  }
  globfree(&paths);
  return descriptor;
}

}  // namespace

std::optional<InodePermissions> ProbeInode(const std::string& mount_point, dev_t device_number, uint64_t node) {
  int descriptor = static_cast<int>(OpenByHandle(mount_point, device_number, node));
  if (descriptor < 0 && errno != ESTALE) descriptor = static_cast<int>(OpenThroughProcess(device_number, node));
  if (descriptor < 0) return std::nullopt;
  struct statx reply{};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &reply);
  const auto status = ReadCachedStatus(descriptor, "", device_number);
  syscall(SYS_close, descriptor);
  if (!status || status->stx_ino != node) return std::nullopt;
  return InodePermissions{status->stx_mode, status->stx_uid, status->stx_gid, status->stx_nlink};
}

}  // namespace rowan
