#include "client/jobs/pinned_namespace.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "client/jobs/user_namespace.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr char kCoverName[] = "rowan-pinned";
constexpr unsigned long kCoverFlags = MS_NOSUID | MS_NODEV | MS_NOATIME;
constexpr unsigned kCloneFlags = OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_NO_AUTOMOUNT | AT_SYMLINK_NOFOLLOW;

FileDescriptor OpenPath(const std::string& path) { return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC)); }

std::string FormatDescriptorPath(const FileDescriptor& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

std::string ReadMountId(const std::string& path) {
  const FileDescriptor directory = OpenPath(path);
  const std::vector<uint64_t> id =
      ParseStatusField(ReadProcessFile(getpid(), fmt::format("fdinfo/{}", directory.get())), "mnt_id", 10);
  return id.empty() ? "" : std::to_string(id.front());
}

// `file` keeps showing the namespace in which it was opened.
std::vector<MountEntry> ReadMountTable(const FileDescriptor& file) {
  std::string text;
  char buffer[16 * kKiB];
  for (ssize_t size = 0; (size = pread(file.get(), buffer, sizeof(buffer), static_cast<off_t>(text.size()))) > 0;) {
    text.append(buffer, size);
  }
  return ParseMountTable(text);
}

bool ContainsEquivalent(const std::vector<MountEntry>& table, const MountEntry& entry) {
  return std::ranges::any_of(table, [&](const MountEntry& other) { return other.IsEquivalent(entry); });
}

// The mounts of `table` that `other_table` lacks, and whose creation or removal the kernel does not propagate.
std::vector<MountEntry> ListUnpropagatedMounts(const std::vector<MountEntry>& table,
                                               const std::vector<MountEntry>& other_table) {
  std::vector<MountEntry> mounts;
  for (const MountEntry& entry : table) {
    if (ContainsEquivalent(other_table, entry)) continue;
    const MountEntry* parent = FindMount(table, entry.parent_id);
    if (parent != nullptr && !parent->is_shared) mounts.push_back(entry);
  }
  return mounts;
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
  if (symlink(link_target.c_str(), (mount_point + "/current").c_str()) == 0 && mkdir(releases_path.c_str(), 0) == 0 &&
      mount(FormatDescriptorPath(releases).c_str(), releases_path.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
      mount(nullptr, root, nullptr, MS_REMOUNT | MS_RDONLY | kCoverFlags, nullptr) == 0) {
    return OpenPath(mount_point);
  }
  umount2(root, MNT_DETACH);
  return {};
}

}  // namespace

PinnedNamespace::Location PinnedNamespace::Location::OpenCurrent() {
  return {OpenProcessFile(getpid(), "ns/mnt"), OpenPath("/")};
}

bool PinnedNamespace::Location::Enter() const {
  return setns(mount_namespace.get(), CLONE_NEWNS) == 0 && fchdir(root.get()) == 0 && chroot(".") == 0;
}

std::shared_ptr<PinnedNamespace> PinnedNamespace::TryEnter(const std::string& mount_point,
                                                           const std::string& link_target,
                                                           const std::function<bool()>& is_remount_visible) {
  auto self = std::make_shared<PinnedNamespace>();
  // A change from here on wakes the follower, so the namespace may be copied after it.
  self->host_table_file_ = OpenProcessFile(getpid(), "mountinfo");
  self->host_table_ = ReadMountTable(self->host_table_file_);
  const MountEntry* covered = FindMount(self->host_table_, ReadMountId(mount_point));
  if (covered == nullptr) return nullptr;
  self->covered_mount_ = *covered;
  const bool needs_copies = !covered->is_shared && !covered->is_slave && is_remount_visible();
  // A kernel before Linux 5.2 cannot copy a mount.
  if (needs_copies && !FileDescriptor(open_tree(AT_FDCWD, "/", OPEN_TREE_CLOEXEC)).is_valid()) return nullptr;
  if (unshare(CLONE_NEWNS) != 0) {
    if (needs_copies || !EnterUserNamespace().ok() || unshare(CLONE_NEWNS) != 0) return nullptr;
    self->has_user_namespace_ = true;
  }
  self->cover_ = CoverMount(mount_point, link_target);
  // The namespace of a nested job then follows this one without a thread. A mount that was private or a slave still
  // sends nothing to the host.
  mount(nullptr, "/", nullptr, MS_REC | MS_SHARED, nullptr);
  return self;
}

void PinnedNamespace::FollowHost(std::shared_ptr<PinnedNamespace> self) {
  try {
    std::thread([self = std::move(self)] { self->RunFollower(); }).detach();
  } catch (const std::system_error& error) {
    // The job is already running, and keeps its release without this thread.
    fmt::print(stderr, "rowan: a remount will not reach this job: cannot start a thread: {}\n", error.what());
  }
}

void PinnedNamespace::RunFollower() {
  for (pollfd change{host_table_file_.get(), POLLPRI}; cover_.is_valid() || !has_user_namespace_;) {
    if (poll(&change, 1, -1) <= 0) continue;
    std::vector<MountEntry> table = ReadMountTable(host_table_file_);
    if (table.empty()) continue;  // The read has failed.
    // The bind mount keeps the device number from being reused. By its path, the cover could be another mount by now.
    if (cover_.is_valid() && !ContainsEquivalent(table, covered_mount_)) {
      umount2(FormatDescriptorPath(std::exchange(cover_, {})).c_str(), MNT_DETACH);
    }
    if (!has_user_namespace_) ApplyChanges(table);
    host_table_ = std::move(table);
  }
}

void PinnedNamespace::ApplyChanges(const std::vector<MountEntry>& table) {
  const std::vector<MountEntry> removed_mounts = ListUnpropagatedMounts(host_table_, table);
  const std::vector<MountEntry> added_mounts = ListUnpropagatedMounts(table, host_table_);
  if (removed_mounts.empty() && added_mounts.empty()) return;
  // The copy of the namespace may be newer than `host_table_`.
  const std::vector<MountEntry> own_table = ReadMountTable(OpenProcessFile(getpid(), "mountinfo"));
  for (const MountEntry& entry : removed_mounts | std::views::reverse) {
    if (ContainsEquivalent(own_table, entry)) umount2(entry.mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  }
  for (const MountEntry& entry : added_mounts) {
    if (!ContainsEquivalent(own_table, entry)) CopyFromHost(entry.mount_point);
  }
}

// A mount can be copied only from inside its namespace, which one thread can enter alone.
void PinnedNamespace::CopyFromHost(const std::string& mount_point) const {
  const Location own = Location::OpenCurrent();
  if (unshare(CLONE_FS) != 0 || !own.Enter()) return;
  const FileDescriptor copy(host_.Enter() ? open_tree(AT_FDCWD, mount_point.c_str(), kCloneFlags) : -1);
  // Every later step would change the host's mounts.
  ROWAN_CHECK(own.Enter());
  move_mount(copy.get(), "", AT_FDCWD, mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH);
}

}  // namespace rowan
