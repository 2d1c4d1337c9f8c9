#include "client/jobs/release_exec.h"

#include <fcntl.h>

#include <cerrno>
#include <filesystem>

#include "client/jobs/job_meter.h"
#include "client/jobs/job_supervisor.h"
#include "client/jobs/job_tag.h"
#include "client/jobs/mount_table.h"
#include "client/jobs/pin_ioctls.h"
#include "client/jobs/pinned_namespace.h"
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

// Returns the job tag of the mount.
Result<uint32_t> PinDescendants(const FileDescriptor& release_directory, const std::string& mount_point) {
  const int job_tag = ioctl(release_directory.get(), kPinReleaseIoctl);
  if (job_tag < 0 && errno == EOPNOTSUPP) {
    return MakeError(
        ErrorCode::kNotSupported,
        "cannot pin a release of {:?}: its mount runs in a PID namespace that does not contain this process",
        mount_point);
  }
  if (job_tag < 0) return MakeSystemError(errno, fmt::format("cannot pin a release of {:?}", mount_point));
  return job_tag;
}

// A mount that was made in another namespace, as that of a container's host, is replaced only there.
bool IsMountedInThisNamespace(const FileDescriptor& release_directory) {
  const uint64_t namespace_id = FindMountNamespaceId();
  return namespace_id == 0 || ioctl(release_directory.get(), kCompareNamespaceIoctl, &namespace_id) != 0;
}

// Returns null if the process stays in its namespace. `enclosing_target` is the target of `current` in an enclosing job
// on the same mount, or empty.
Result<std::shared_ptr<PinnedNamespace>> EnterNamespace(const FileDescriptor& release_directory,
                                                        const ExecOptions& options, uint32_t job_tag,
                                                        const std::string& enclosing_target) {
  // While the mount invalidates a retiring release, " (deleted)" follows the number.
  const std::string name =
      std::filesystem::path(ReadLink(fmt::format("/proc/self/fd/{}", release_directory.get()))).filename();
  const std::string link_target = "releases/" + name.substr(0, name.find(' '));
  const std::string link_path = options.mount_point + "/current";
  const bool is_covered = FindDeviceNumber(options.mount_point) != FindDeviceNumber(options.mount_point + "/releases");
  if (is_covered && ReadLink(link_path) == link_target) return std::shared_ptr<PinnedNamespace>();
  // If both supervisors are killed, the enclosing job adopts the survivors, and the mount takes them for its members.
  const bool needs_namespace = is_covered || (!enclosing_target.empty() && enclosing_target != link_target);
  std::shared_ptr<PinnedNamespace> entered;
  if (options.uses_namespace) {
    entered = PinnedNamespace::TryEnter(options.mount_point, link_target, [&] {
      return !needs_namespace && IsMountedInThisNamespace(release_directory);
    });
  }
  if (entered) return entered;
  if (const std::string actual_target = ReadLink(link_path); needs_namespace || actual_target != link_target) {
    return MakeError(ErrorCode::kNotPermitted,
                     "cannot pin {:?} without a mount namespace: an enclosing job has fixed `current` to {:?}",
                     link_target, enclosing_target.empty() ? actual_target : enclosing_target);
  }
  // Only the tag then tells the survivors from other processes.
  if (const Status status = options.uses_namespace ? ProtectJobTag(job_tag) : Status(); !status.ok()) {
    return MakeError(status.code,
                     "the job has no mount namespace, and its tag cannot be protected: {}; pass --no-namespace",
                     status);
  }
  return entered;
}

// The name only selects prefetches, so the job also runs on a mount that does not know the call.
void NameJob(const FileDescriptor& release_directory, const std::string& name) {
  JobNameBuffer buffer{};
  name.copy(buffer.data(), buffer.size() - 1);
  ioctl(release_directory.get(), kNameJobIoctl, buffer.data());
}

}  // namespace

// A descendant that outlived its pin would continue on another release. So both of RunJob's processes hold the pin. If
// both die at once, the mount refuses `current` to whoever has the job tag.
Result<int> RunPinnedCommand(const ExecOptions& options) {
  if (options.job && (options.job->empty() || options.job->size() >= sizeof(JobNameBuffer))) {
    return MakeError(ErrorCode::kInvalidArgument, "--job {:?} has {} bytes; expected 1 to {}", *options.job,
                     options.job->size(), sizeof(JobNameBuffer) - 1);
  }
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenRelease(options.mount_point, options.release));
  // NOLINTNEXTLINE(concurrency-mt-unsafe): RunJob requires a process with one thread.
  if (options.job && setenv(kJobVariableName, options.job->c_str(), /*replace=*/1) != 0) {
    return MakeSystemError(errno, fmt::format("cannot set {}", kJobVariableName));
  }
  std::string enclosing_target = MayHaveJobTag() ? ReadLink(options.mount_point + "/current") : "";
  const auto prepare_outer = [&]() -> Status {
    ROWAN_ASSIGN_OR_RETURN(const uint32_t job_tag, PinDescendants(directory, options.mount_point));
    if (!HasJobTag(getpid(), job_tag, /*checks_timer_slack=*/false)) enclosing_target.clear();
    return AddJobTag(job_tag);
  };
  std::shared_ptr<PinnedNamespace> pinned_namespace;
  const auto prepare = [&]() -> Status {
    ROWAN_ASSIGN_OR_RETURN(const uint32_t job_tag, PinDescendants(directory, options.mount_point));
    if (options.job) NameJob(directory, *options.job);
    ROWAN_ASSIGN_OR_RETURN(pinned_namespace, EnterNamespace(directory, options, job_tag, enclosing_target));
    return {};
  };
  const auto follow_host = [&] {
    if (pinned_namespace) PinnedNamespace::FollowHost(pinned_namespace);
  };
  return RunJob(
      {.command = options.command, .prepare = prepare, .on_started = follow_host, .prepare_outer = prepare_outer});
}

}  // namespace rowan
