#include "client/jobs/pinned_namespace.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <system_error>
#include <thread>

#include "client/jobs/user_namespace.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr char kCoverName[] = "rowan-pinned";
constexpr unsigned long kCoverFlags = MS_NOSUID | MS_NODEV | MS_NOATIME;

// `file` keeps showing the namespace in which it was opened.
std::vector<MountEntry> ReadMountTable(const FileDescriptor& file) {
  std::string text;
  char buffer[16 * kKiB];
  for (ssize_t size = 0; (size = pread(file.get(), buffer, sizeof(buffer), static_cast<off_t>(text.size()))) > 0;) {
    text.append(buffer, size);
  }
  return ParseMountTable(text);
}

// Returns the root of the tmpfs, or an invalid descriptor.
FileDescriptor CoverMount(const std::string& mount_point, const std::string& link_target) {
  const char* const root = mount_point.c_str();
  const std::string releases_path = mount_point + "/releases";
  const FileDescriptor releases = OpenPath(releases_path);
  // As a slave, the release mount does not pass its cover on to the host.
  if (mount(nullptr, root, nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      mount(kCoverName, root, "tmpfs", kCoverFlags, "mode=555") != 0) {
    return {};
  }
  // Removing the cover disconnects its bind mount, but a working directory stays in it. `current` then leads from there
  // to the next mount, by a symlink that the bind mount has hidden.
  const std::string release_path = fmt::format("{}/{}", mount_point, link_target);
  if (symlink(link_target.c_str(), (mount_point + "/current").c_str()) == 0 && mkdir(releases_path.c_str(), 0) == 0 &&
      chmod(releases_path.c_str(), ACCESSPERMS) == 0 && symlink(release_path.c_str(), release_path.c_str()) == 0 &&
      mount(FormatDescriptorPath(releases.get()).c_str(), releases_path.c_str(), nullptr, MS_BIND | MS_REC, nullptr) ==
          0 &&
      mount(nullptr, root, nullptr, MS_REMOUNT | MS_RDONLY | kCoverFlags, nullptr) == 0) {
    return OpenPath(mount_point);
  }
  umount2(root, MNT_DETACH);
  return {};
}

}  // namespace

std::shared_ptr<PinnedNamespace> PinnedNamespace::TryEnter(const std::string& mount_point,
                                                           const std::string& link_target,
                                                           const std::function<bool()>& is_remount_visible) {
  auto self = std::make_shared<PinnedNamespace>();
  // A change from here on wakes the follower, so the namespace may be copied after it.
  self->host_table_file_ = OpenProcessFile(getpid(), "mountinfo");
  const std::vector<MountEntry> table = ReadMountTable(self->host_table_file_);
  const MountEntry* covered = FindMount(table, ReadMountId(OpenPath(mount_point).get()));
  if (covered == nullptr || (!covered->is_shared && !covered->is_slave && is_remount_visible())) return nullptr;
  self->covered_mount_ = *covered;
  if (unshare(CLONE_NEWNS) != 0 && (!EnterUserNamespace().ok() || unshare(CLONE_NEWNS) != 0)) return nullptr;
  self->cover_ = CoverMount(mount_point, link_target);
  // The namespace of a nested job then follows this one. A mount that was private or a slave still
  // sends nothing to the host.
  mount(nullptr, "/", nullptr, MS_REC | MS_SHARED, nullptr);
  return self->cover_.is_valid() ? self : nullptr;
}

void PinnedNamespace::FollowHost(std::shared_ptr<PinnedNamespace> self) {
  try {
    std::thread([self = std::move(self)] { self->RemoveCoverAfterUnmount(); }).detach();
  } catch (const std::system_error& error) {
    // The job is already running, and keeps its release without this thread.
    fmt::print(stderr, "rowan: a remount will not reach this job: cannot start a thread: {}\n", error.what());
  }
}

void PinnedNamespace::RemoveCoverAfterUnmount() {
  // The bind mount keeps the device number from being reused.
  const auto is_covered = [this](const MountEntry& entry) { return entry.IsEquivalent(covered_mount_); };
  for (pollfd change{host_table_file_.get(), POLLPRI};;) {
    if (poll(&change, 1, -1) <= 0) continue;
    const std::vector<MountEntry> table = ReadMountTable(host_table_file_);
    // An empty table is a failed read.
    if (!table.empty() && std::ranges::none_of(table, is_covered)) break;
  }
  // By its path, the cover could be another mount by now.
  umount2(FormatDescriptorPath(std::exchange(cover_, {}).get()).c_str(), MNT_DETACH);
}

}  // namespace rowan
