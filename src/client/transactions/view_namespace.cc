#include "client/transactions/view_namespace.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <vector>

#include "client/jobs/job_tag.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

Status WriteProcessFile(std::string_view name, const std::string& text) {
  const std::string path = fmt::format("/proc/self/{}", name);
  if (std::ofstream(path) << text << std::flush) return {};
  return MakeSystemError(errno, fmt::format("cannot write {}", path));
}

// The process keeps its ids, and the capabilities that it gains end with the next execve.
Status EnterUserNamespace() {
  const uid_t user_id = geteuid();
  const gid_t group_id = getegid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return MakeSystemError(errno, "cannot create a user namespace");
  ROWAN_RETURN_IF_ERROR(WriteProcessFile("setgroups", "deny"));
  ROWAN_RETURN_IF_ERROR(WriteProcessFile("uid_map", fmt::format("{0} {0} 1", user_id)));
  return WriteProcessFile("gid_map", fmt::format("{0} {0} 1", group_id));
}

Status CoverDirectory(const std::string& view_path, const std::string& directory) {
  if (unshare(CLONE_NEWNS) != 0) ROWAN_RETURN_IF_ERROR(EnterUserNamespace());
  // As slaves, the mounts do not pass the cover on to the host.
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      mount(view_path.c_str(), directory.c_str(), nullptr, MS_BIND, nullptr) != 0) {
    return MakeSystemError(errno, "cannot bind-mount");
  }
  return {};
}

}  // namespace

Status EnterViewNamespace(const std::string& view_path, const std::string& directory) {
  std::error_code error;
  const std::string working_directory = std::filesystem::current_path(error);
  if (error) return MakeSystemError(error.value(), "cannot find the working directory");
  if (const Status status = CoverDirectory(view_path, directory); !status.ok()) {
    return MakeError(status.code,
                     "cannot show the transaction at {:?}: {}; run as root, allow user namespaces, or use `rowan "
                     "transaction begin`",
                     directory, status);
  }
  if ((working_directory + "/").starts_with(directory + "/") && chdir(working_directory.c_str()) != 0) {
    return MakeSystemError(errno, fmt::format("cannot enter {:?} in the transaction", working_directory));
  }
  ROWAN_RETURN_IF_ERROR(AddJobTag(ComputeJobTag(std::filesystem::path(view_path).filename().native())));
  // The mount learns the path's entries from this walk, and not from that of a container, whose mount table differs.
  return access(directory.c_str(), F_OK) == 0 ? Status()
                                              : MakeSystemError(errno, fmt::format("cannot reach {:?}", directory));
}

bool IsOutsideView(pid_t thread_id, std::string_view view_name, std::string_view directory) {
  if (!HasJobTag(thread_id, ComputeJobTag(view_name), /*checks_timer_slack=*/false)) return false;
  const std::string mount_point =
      absl::StrReplaceAll(std::string(directory), {{" ", "\\040"}, {"\t", "\\011"}, {"\n", "\\012"}, {"\\", "\\134"}});
  const std::string mount_table = ReadProcessFile(thread_id, "mountinfo");
  for (const absl::string_view line : absl::StrSplit(mount_table, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
    // The root within the file system, and the mount point.
    if (fields.size() > 5 && fields[3].find(view_name) != std::string::npos && fields[4] == mount_point) return false;
  }
  return true;
}

}  // namespace rowan
