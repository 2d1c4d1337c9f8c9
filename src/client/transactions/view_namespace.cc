#include "client/transactions/view_namespace.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <vector>

#include "client/jobs/job_tag.h"
#include "client/jobs/mount_table.h"
#include "client/jobs/user_namespace.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr uint64_t kFileCapabilities =
    1 << CAP_CHOWN | 1 << CAP_DAC_OVERRIDE | 1 << CAP_DAC_READ_SEARCH | 1 << CAP_FOWNER | 1 << CAP_FSETID;

Status EnterMountNamespace() {
  if (unshare(CLONE_NEWNS) != 0) {
    ROWAN_RETURN_IF_ERROR(EnterUserNamespace(kFileCapabilities));
    if (unshare(CLONE_NEWNS) != 0) return MakeSystemError(errno, "cannot create a mount namespace");
  }
  // As slaves, the mounts do not pass the cover on to the host.
  return mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0
             ? Status()
             : MakeSystemError(errno, "cannot change the propagation of mounts");
}

// `descriptor` belongs to the previous namespace, and so cannot be a mount point in this one.
Status CoverDirectory(const std::string& view_path, const std::string& directory, int descriptor) {
  const FileDescriptor target = OpenPath(directory);
  const std::string target_path = FormatDescriptorPath(target.get());
  if (std::error_code error; !std::filesystem::equivalent(target_path, FormatDescriptorPath(descriptor), error)) {
    return MakeError(ErrorCode::kConflict, "{:?} was moved or removed while the transaction began", directory);
  }
  if (mount(view_path.c_str(), target_path.c_str(), nullptr, MS_BIND, nullptr) == 0) return {};
  return MakeSystemError(errno, fmt::format("cannot bind-mount the transaction at {:?}", directory));
}

}  // namespace

uint32_t GetViewJobTag(uint32_t assigned_tag, std::string_view view_name) {
  return assigned_tag != 0 ? assigned_tag : ComputeJobTag(view_name);
}

Status EnterViewNamespace(const std::string& view_path, const std::string& directory, int descriptor,
                          uint32_t job_tag) {
  std::error_code error;
  const std::string working_directory = std::filesystem::current_path(error);
  if (error) return MakeSystemError(error.value(), "cannot find the working directory");
  if (const Status status = EnterMountNamespace(); !status.ok()) {
    return MakeError(status.code,
                     "cannot show the transaction at {:?}: {}; run as root, allow user namespaces, or use `rowan "
                     "transaction begin`",
                     directory, status);
  }
  ROWAN_RETURN_IF_ERROR(CoverDirectory(view_path, directory, descriptor));
  if ((working_directory + "/").starts_with(directory + "/") && chdir(working_directory.c_str()) != 0) {
    return MakeSystemError(errno, fmt::format("cannot enter {:?} in the transaction", working_directory));
  }
  ROWAN_RETURN_IF_ERROR(AddJobTag(job_tag));
  // The mount learns the path's entries from this walk, and not from that of a container, whose mount table differs.
  return access(directory.c_str(), F_OK) == 0 ? Status()
                                              : MakeSystemError(errno, fmt::format("cannot reach {:?}", directory));
}

bool IsOutsideView(pid_t thread_id, uint32_t job_tag, std::string_view view_name, std::string_view directory) {
  if (!HasJobTag(thread_id, job_tag, /*checks_timer_slack=*/false)) return false;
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
