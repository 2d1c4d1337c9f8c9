#include "client/jobs/submounts.h"

#include <algorithm>

#include "client/jobs/mount_table.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

std::string AppendSlash(const std::string& path) { return path.ends_with('/') ? path : path + '/'; }

}  // namespace

Result<std::vector<std::string>> ListSubmounts(pid_t thread_id, int descriptor) {
  std::vector<std::string> submounts;
  std::vector<MountEntry> table = ParseMountTable(ReadProcessFile(thread_id, "mountinfo"));
  const std::string mount_id = ReadMountId(descriptor);
  const bool is_listed = FindMount(table, mount_id) != nullptr;
  std::erase_if(table, [&](const MountEntry& mount) { return mount.parent_id != mount_id; });
  if (is_listed && table.empty()) return submounts;

  // After a chroot, the table has paths from the new root, and omits the mount that contains that root.
  const FileDescriptor root = OpenPath(fmt::format("/proc/{}/root", thread_id));
  const std::string root_prefix = AppendSlash(ReadLink(FormatDescriptorPath(root.get())));
  const std::string path = ReadLink(FormatDescriptorPath(descriptor));
  if (!root.is_valid() || path.empty() || !AppendSlash(path).starts_with(root_prefix) ||
      (!is_listed && ReadMountId(root.get()) != mount_id)) {
    return MakeError(ErrorCode::kNotFound, "the mount table of process {} does not cover directory {:?}", thread_id,
                     path);
  }
  const std::string prefix = AppendSlash(path).substr(root_prefix.size() - 1);
  for (const MountEntry& mount : table) {
    if (mount.mount_point.size() > prefix.size() && mount.mount_point.starts_with(prefix)) {
      submounts.push_back(mount.mount_point.substr(prefix.size()));
    }
  }
  return submounts;
}

Status CheckNoSubmount(const std::vector<std::string>& submounts, std::string_view name) {
  for (const std::string& path : submounts) {
    if (name.empty() || path.substr(0, path.find('/')) == name) {
      return MakeError(ErrorCode::kBusy, "{:?} is a mount point; unmount it, or name a directory that has none", path);
    }
  }
  return {};
}

}  // namespace rowan
