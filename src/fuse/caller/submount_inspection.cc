// The mounts that a caller has below the directory of its ioctl.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "client/jobs/mount_table.h"
#include "client/jobs/submounts.h"
#include "fuse/caller/proc_inspector.h"

namespace rowan {

Result<std::vector<std::string>> ProcInspector::FindSubmounts(pid_t thread_id, const CallerDirectory& directory) {
  // The caller can replace its descriptor at any time, so all checks use this one.
  const FileDescriptor opened = directory.descriptor
                                    ? OpenPath(fmt::format("/proc/{}/fd/{}", thread_id, *directory.descriptor))
                                    : FileDescriptor();
  if (struct statx status{}; statx(opened.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
                             makedev(status.stx_dev_major, status.stx_dev_minor) == device_number_ &&
                             (status.stx_ino == directory.node || status.stx_ino == directory.usual_node)) {
    return ListSubmounts(thread_id, opened.get());
  }
  // Another user's descriptors need CAP_SYS_PTRACE. Its mount table does not, and may rule out every submount.
  const std::vector<MountEntry> table = ParseMountTable(ReadProcessFile(thread_id, "mountinfo"));
  const std::string device = fmt::format("{}:{}", major(device_number_), minor(device_number_));
  const auto is_submount = [&](const MountEntry& mount) {
    const MountEntry* const parent = FindMount(table, mount.parent_id);
    return parent != nullptr && parent->device == device;
  };
  if (std::ranges::count(table, device, &MountEntry::device) > 0 && std::ranges::none_of(table, is_submount)) {
    return std::vector<std::string>();
  }
  return MakeError(ErrorCode::kNotPermitted,
                   "the mount cannot rule out mount points below the directory: it needs CAP_SYS_PTRACE to inspect "
                   "process {}, and a `rowan` command of its own version",
                   thread_id);
}

}  // namespace rowan
