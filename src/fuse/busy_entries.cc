#include "fuse/busy_entries.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "fuse/process_status.h"
#include "fuse/system_call.h"

namespace rowan {
namespace {

// Neither call sends a FUSE request.
bool HasWorkingDirectory(const std::filesystem::path& process, const std::string& name, InodeId inode) {
  std::error_code error;
  struct statx status{};
  const std::filesystem::path link = process / "cwd";
  return std::filesystem::read_symlink(link, error).filename() == name &&
         statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 && status.stx_ino == inode.value();
}

bool SearchProcesses(const std::string& name, InodeId inode) {
  absl::flat_hash_set<std::string> seen_namespaces;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    pid_t process_id = 0;
    if (!absl::SimpleAtoi(entry->path().filename().native(), &process_id)) continue;
    if (inode && HasWorkingDirectory(entry->path(), name, inode)) return true;
    if (seen_namespaces.insert(std::filesystem::read_symlink(entry->path() / "ns/mnt", error)).second &&
        LeadsToMountPoint(ReadProcessFile(process_id, "mountinfo"), name)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool LeadsToMountPoint(std::string_view mount_table, std::string_view name) {
  struct Mount {
    std::string parent_id;
    std::string root;  // Within its file system.
    std::string mount_point;
    bool is_rowan = false;
  };
  absl::flat_hash_map<std::string, Mount> mounts;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(mount_table.data(), mount_table.size()), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
    if (fields.size() <= 5) continue;
    mounts[fields[0]] = {fields[1], fields[3], fields[4], fields[5].find(" - fuse.rowan ") != std::string::npos};
  }
  const std::string component = fmt::format(
      "/{}/",
      absl::StrReplaceAll(std::string(name), {{" ", "\\040"}, {"\t", "\\011"}, {"\n", "\\012"}, {"\\", "\\134"}}));
  return std::ranges::any_of(mounts, [&](const auto& entry) {
    const Mount& mount = entry.second;
    const auto found = mounts.find(mount.parent_id);
    if (found == mounts.end()) return false;
    const Mount& parent = found->second;
    return parent.is_rowan && mount.mount_point.starts_with(parent.mount_point) &&
           fmt::format("{}/{}/", parent.root, mount.mount_point.substr(parent.mount_point.size())).find(component) !=
               std::string::npos;
  });
}

Task<bool> IsEntryBusy(PosixRuntime& runtime, std::string name, InodeId inode) {
  return InspectCaller(runtime, [name = std::move(name), inode] { return SearchProcesses(name, inode); });
}

}  // namespace rowan
