#include "client/jobs/pinned_namespace.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <system_error>
#include <thread>

#include "base/log.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

constexpr char kMountTablePath[] = "/proc/self/mountinfo";
constexpr char kCoverName[] = "rowan-pinned";
constexpr unsigned long kCoverFlags = MS_NOSUID | MS_NODEV | MS_NOATIME;

// Empty if there is none.
std::string FindLine(const std::string& path, std::string_view prefix) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) return line;
  }
  return "";
}

std::string FindMountLine(const std::string& path) {
  constexpr std::string_view kPrefix = "mnt_id:\t";
  const FileDescriptor directory(open(path.c_str(), O_PATH | O_CLOEXEC));
  const std::string line = FindLine(fmt::format("/proc/self/fdinfo/{}", directory.get()), kPrefix);
  return line.empty() ? "" : FindLine(kMountTablePath, line.substr(kPrefix.size()) + " ");
}

bool CoverMount(const std::string& mount_point, const std::string& link_target) {
  const char* const root = mount_point.c_str();
  const std::string releases_path = mount_point + "/releases";
  const FileDescriptor releases(open(releases_path.c_str(), O_PATH | O_CLOEXEC));
  // As a slave, the release mount does not pass its cover on to the host.
  if (mount(nullptr, root, nullptr, MS_SLAVE, nullptr) != 0 ||
      mount(kCoverName, root, "tmpfs", kCoverFlags, "mode=555") != 0) {
    return false;
  }
  const std::string source_path = fmt::format("/proc/self/fd/{}", releases.get());
  const bool is_complete = symlink(link_target.c_str(), (mount_point + "/current").c_str()) == 0 &&
                           mkdir(releases_path.c_str(), 0) == 0 &&
                           mount(source_path.c_str(), releases_path.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
                           mount(nullptr, root, nullptr, MS_REMOUNT | MS_RDONLY | kCoverFlags, nullptr) == 0;
  if (!is_complete) umount2(root, MNT_DETACH);
  return is_complete;
}

}  // namespace

std::optional<PinnedNamespace> PinnedNamespace::TryEnter(const std::string& mount_point,
                                                         const std::string& link_target) {
  const auto has_field = [line = FindMountLine(mount_point)](const std::string& text) {
    return line.find(" " + text) != std::string::npos;
  };
  // That of an enclosing job.
  const bool has_cover = has_field(fmt::format("- tmpfs {} ", kCoverName));
  if (!has_cover && !has_field("shared:") && !has_field("master:")) return std::nullopt;
  if (unshare(CLONE_NEWNS) != 0 || (has_cover && umount2(mount_point.c_str(), MNT_DETACH) != 0)) return std::nullopt;
  // The ids of the mount, its parent and its device. The bind mount keeps the last from being reused.
  const std::string line = FindMountLine(mount_point);
  if (!CoverMount(mount_point, link_target)) return std::nullopt;
  return PinnedNamespace(mount_point, line.substr(0, line.find('/')));
}

void PinnedNamespace::FollowUnmount() const {
  const auto follow = [*this] {
    const FileDescriptor table(open(kMountTablePath, O_RDONLY | O_CLOEXEC));
    for (pollfd change{table.get(), POLLPRI}; !FindLine(kMountTablePath, mount_key_).empty();) poll(&change, 1, -1);
    umount2(mount_point_.c_str(), MNT_DETACH);
  };
  try {
    std::thread(follow).detach();
  } catch (const std::system_error& error) {
    // The job is already running, and keeps its release without this thread.
    LogWarning("an unmount of {:?} will not reach this job: cannot start a thread: {}", mount_point_, error.what());
  }
}

}  // namespace rowan
