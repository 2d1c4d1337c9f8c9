// ThreadSanitizer knows only one descriptor table, so this file opens and closes descriptors with `syscall`.
#include "fuse/device/inode_probe.h"

#include <fcntl.h>
#include <glob.h>
#include <linux/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>

#include "fuse/device/node_handle.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

// Reads the kernel's copy, without a request. Empty unless the file is the probe's inode.
std::optional<InodeStatus> ReadNodeStatus(int directory, const char* path, const InodeProbe& probe) {
  struct statx status{};
  if (statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != probe.device_number || status.stx_ino != probe.node) {
    return std::nullopt;
  }
  const auto convert_time = [](const statx_timestamp& time) { return ConvertToWallTime({time.tv_sec, time.tv_nsec}); };
  return InodeStatus{status.stx_mode,
                     status.stx_uid,
                     status.stx_gid,
                     status.stx_nlink,
                     status.stx_size,
                     convert_time(status.stx_atime),
                     convert_time(status.stx_mtime),
                     convert_time(status.stx_ctime)};
}

}  // namespace

std::string InodeProbe::FindLink(const std::string& process) const {
  glob_t paths{};
  glob(("/proc/" + process + "/fd/*").c_str(), GLOB_NOSORT, nullptr, &paths);
  std::string link;
  for (size_t index = 0; link.empty() && index < paths.gl_pathc; ++index) {
    if (ReadStatus(paths.gl_pathv[index])) link = paths.gl_pathv[index];
  }
  globfree(&paths);
  return link;
}

std::optional<InodeStatus> InodeProbe::ReadStatus(const std::string& link) const {
  return ReadNodeStatus(AT_FDCWD, link.c_str(), *this);
}

std::optional<InodeStatus> InodeProbe::Refresh(std::string link) const {
  int descriptor =
      link.empty() ? static_cast<int>(OpenByHandle(mount_point, device_number, node, generation, O_PATH)) : -1;
  if (link.empty() && descriptor < 0 && errno != ESTALE) link = FindLink("[0-9]*");
  if (!link.empty()) descriptor = static_cast<int>(syscall(SYS_openat, AT_FDCWD, link.c_str(), O_PATH));
  if (descriptor < 0) return std::nullopt;
  // The link may lead to another file by now.
  if (struct statx reply{}; ReadNodeStatus(descriptor, "", *this)) {
    statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &reply);
  }
  const std::optional<InodeStatus> status = ReadNodeStatus(descriptor, "", *this);
  syscall(SYS_close, descriptor);
  return status;
}

void InodeProbe::SyncMount() const {
  if (FindDeviceNumber(mount_point) != device_number) return;
  const long descriptor = syscall(SYS_openat, AT_FDCWD, mount_point.c_str(), O_RDONLY | O_DIRECTORY);
  if (descriptor < 0) return;
  syscall(SYS_syncfs, descriptor);
  syscall(SYS_close, descriptor);
}

}  // namespace rowan
