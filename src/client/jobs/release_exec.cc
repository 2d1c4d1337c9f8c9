#include "client/jobs/release_exec.h"

#include <fcntl.h>

#include <cerrno>
#include <filesystem>

#include "client/jobs/job_supervisor.h"
#include "client/jobs/job_tag.h"
#include "client/jobs/pinned_namespace.h"
#include "client/jobs/process_pins.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

// The open directory keeps the release in use.
Result<FileDescriptor> OpenRelease(const std::string& mount_point, std::optional<ReleaseNumber> release) {
  if (access((mount_point + "/releases").c_str(), F_OK) != 0) {
    return MakeSystemError(errno, fmt::format("{:?} is not a release mount", mount_point));
  }
  const std::string path = release ? fmt::format("{}/releases/{}", mount_point, *release) : mount_point + "/current";
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return MakeSystemError(errno, fmt::format("cannot open release {:?}", path));
  return directory;
}

Status PinDescendants(const FileDescriptor& release_directory, const std::string& mount_point) {
  const int job_tag = ioctl(release_directory.get(), kPinReleaseIoctl);
  if (job_tag < 0 && errno == EOPNOTSUPP) {
    return MakeError(
        ErrorCode::kNotSupported,
        "cannot pin a release of {:?}: its mount runs in a PID namespace that does not contain this process",
        mount_point);
  }
  if (job_tag < 0) return MakeSystemError(errno, fmt::format("cannot pin a release of {:?}", mount_point));
  return AddJobTag(job_tag);
}

Result<std::optional<PinnedNamespace>> EnterNamespace(const FileDescriptor& release_directory,
                                                      const std::string& mount_point) {
  // While the mount invalidates a retiring release, " (deleted)" follows the number.
  const std::string name =
      std::filesystem::path(ReadLink(fmt::format("/proc/self/fd/{}", release_directory.get()))).filename();
  const std::string link_target = "releases/" + name.substr(0, name.find(' '));
  std::optional<PinnedNamespace> entered = PinnedNamespace::TryEnter(mount_point, link_target);
  const std::string actual_target = ReadLink(mount_point + "/current");
  if (actual_target == link_target) return entered;
  return MakeError(ErrorCode::kNotPermitted,
                   "cannot pin {:?} without CAP_SYS_ADMIN: an enclosing job has fixed `current` to {:?}", link_target,
                   actual_target);
}

}  // namespace

// A descendant that outlived its pin would continue on another release. So both of RunJob's processes hold the pin. If
// both die at once, the mount refuses `current` to whoever has the job tag.
Result<int> RunPinnedCommand(const std::string& mount_point, std::optional<ReleaseNumber> release,
                             const std::vector<std::string>& command) {
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenRelease(mount_point, release));
  ROWAN_RETURN_IF_ERROR(PinDescendants(directory, mount_point));
  std::optional<PinnedNamespace> pinned_namespace;
  const auto prepare = [&]() -> Status {
    ROWAN_RETURN_IF_ERROR(PinDescendants(directory, mount_point));
    ROWAN_ASSIGN_OR_RETURN(pinned_namespace, EnterNamespace(directory, mount_point));
    return {};
  };
  const auto follow_unmount = [&] {
    if (pinned_namespace) pinned_namespace->FollowUnmount();
  };
  return RunJob({command, prepare, follow_unmount});
}

}  // namespace rowan
