#include "client/jobs/open_releases.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "runtime/process_status.h"
#include "runtime/system_clocks.h"
#include "runtime/worker_call.h"

namespace rowan {
namespace {

// The pause after a search, as a multiple of its CPU time.
constexpr int kPauseFactor = 500;
constexpr Duration kMaxPause = 30s;
// A search waits until the mount has had no read for the first duration, but at most for the second.
constexpr Duration kQuietDuration = 3s;
constexpr Duration kMaxPostponement = 2min;
// A program can open an idle release again without a request.
constexpr Duration kIdleSearchInterval = 10min;

// The device of `path` as /proc/PID/maps shows it, without a request to any file system. Empty on an error.
std::string FormatDevice(const std::string& path) {
  const std::optional<dev_t> number = FindDeviceNumber(path);
  return number ? fmt::format(" {:02x}:{:02x} ", major(*number), minor(*number)) : "";
}

// Each N of the components releases/N in `path`. In a container, the mount may be at any path.
std::vector<ReleaseNumber> ParseReleaseNumbers(std::string_view path) {
  constexpr std::string_view kMarker = "/releases/";
  std::vector<ReleaseNumber> numbers;
  for (size_t index = path.find(kMarker); index != std::string_view::npos; index = path.find(kMarker, index + 1)) {
    for (const uint64_t number : ParseNumbers(path.substr(index + kMarker.size()), 10)) numbers.emplace_back(number);
  }
  return numbers;
}

// The working directory and the descriptors.
std::vector<std::string> ListFileLinks(pid_t process_id) {
  std::vector<std::string> links{fmt::format("/proc/{}/cwd", process_id)};
  for (const int descriptor : ListNumericEntries(fmt::format("/proc/{}/fd", process_id))) {
    links.push_back(fmt::format("/proc/{}/fd/{}", process_id, descriptor));
  }
  return links;
}

void AddOpenReleases(pid_t process_id, const std::string& device, std::set<ReleaseNumber>& releases) {
  for (const std::string& link : ListFileLinks(process_id)) {
    const auto numbers = ParseReleaseNumbers(ReadLink(link));
    if (!numbers.empty() && FormatDevice(link) == device) releases.insert(numbers.begin(), numbers.end());
  }
  std::istringstream mappings(ReadProcessFile(process_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(device) == std::string::npos) continue;
    for (const ReleaseNumber number : ParseReleaseNumbers(line)) releases.insert(number);
  }
}

// The releases that are the source of a bind mount, or that contain a mount point. The paths below a bind mount do not
// name its release, but its root in mountinfo does.
void AddMountedReleases(pid_t process_id, dev_t device, std::set<ReleaseNumber>& releases) {
  struct Mount {
    std::string parent_id, device, root, mount_point;
  };
  std::map<std::string, Mount> mounts;  // By id.
  std::istringstream table(ReadProcessFile(process_id, "mountinfo"));
  for (std::string line; std::getline(table, line);) {
    std::string id;
    Mount mount;
    std::istringstream(line) >> id >> mount.parent_id >> mount.device >> mount.root >> mount.mount_point;
    mounts[id] = std::move(mount);
  }
  const std::string expected_device = fmt::format("{}:{}", major(device), minor(device));
  const auto add_release = [&](const std::string& path) {
    const std::vector<ReleaseNumber> numbers = ParseReleaseNumbers(path);
    if (path.starts_with("/releases/") && !numbers.empty()) releases.insert(numbers.front());
  };
  for (const auto& [id, mount] : mounts) {
    if (mount.device == expected_device) add_release(mount.root);
    const auto entry = mounts.find(mount.parent_id);
    if (entry == mounts.end() || entry->second.device != expected_device) continue;
    const Mount& parent = entry->second;
    if (!mount.mount_point.starts_with(parent.mount_point)) continue;
    add_release((parent.root == "/" ? "" : parent.root) +
                mount.mount_point.substr(parent.mount_point == "/" ? 0 : parent.mount_point.size()));
  }
}

// A process sees only the mounts below its root. Another user's namespace may be unknown, while its mounts are public.
bool HasUnvisitedRoot(pid_t process_id, std::set<std::string>& visited_roots) {
  const std::string root =
      ReadLink(fmt::format("/proc/{}/ns/mnt", process_id)) + ReadLink(fmt::format("/proc/{}/root", process_id));
  return root.empty() || visited_roots.insert(root).second;
}

// The inode number of the target of `link`, if that is on `device`. It makes no request to the file system.
std::optional<uint64_t> FindInodeNumber(const std::string& link, dev_t device) {
  struct statx status{};
  if (FindDeviceNumber(link) != device || statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    return std::nullopt;
  }
  return status.stx_ino;
}

std::set<ReleaseNumber> FindAttachedReleases(const std::string& mount_point,
                                             const std::map<uint64_t, ReleaseNumber>& releases_by_inode) {
  const std::optional<dev_t> device = FindDeviceNumber(mount_point);
  if (!device) return {};
  std::set<ReleaseNumber> releases;
  std::set<std::string> visited_roots;
  for (const pid_t process_id : ListNumericEntries("/proc")) {
    if (HasUnvisitedRoot(process_id, visited_roots)) AddMountedReleases(process_id, *device, releases);
    const std::string root_link = fmt::format("/proc/{}/root", process_id);
    const std::vector<ReleaseNumber> root_numbers = ParseReleaseNumbers(ReadLink(root_link));
    if (!root_numbers.empty() && FindDeviceNumber(root_link) == device) {
      releases.insert(root_numbers.begin(), root_numbers.end());
    }
    std::vector<std::string> links = ListFileLinks(process_id);
    links.push_back(root_link);
    for (const std::string& link : links) {
      const std::string path = ReadLink(link);
      for (const auto& [inode_number, number] : releases_by_inode) {
        if (path.ends_with(fmt::format("/{}", number)) && FindInodeNumber(link, *device) == inode_number) {
          releases.insert(number);
        }
      }
    }
  }
  return releases;
}

struct SearchResult {
  std::optional<std::map<ReleaseNumber, pid_t>> users;  // Absent if the mount's device is unknown.
  Duration cpu_time{};
};

// Searches all processes if `process_ids` is empty.
SearchResult FindUsers(const std::string& mount_point, std::vector<pid_t> process_ids) {
  const Duration start_time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  const std::string device = FormatDevice(mount_point);
  const std::optional<dev_t> device_number = FindDeviceNumber(mount_point);
  if (device.empty() || !device_number) return {};
  if (process_ids.empty()) process_ids = ListNumericEntries("/proc");
  std::map<ReleaseNumber, pid_t> users;
  std::set<std::string> visited_roots;
  for (const pid_t process_id : process_ids) {
    std::set<ReleaseNumber> releases;
    if (HasUnvisitedRoot(process_id, visited_roots)) AddMountedReleases(process_id, *device_number, releases);
    if (process_id != getpid()) AddOpenReleases(process_id, device, releases);
    for (const ReleaseNumber number : releases) users.emplace(number, process_id);
  }
  return {std::move(users), ReadClock(CLOCK_THREAD_CPUTIME_ID) - start_time};
}

}  // namespace

std::vector<ReleaseNumber> OpenReleaseFinder::SelectIdleReleases(std::vector<ReleaseNumber> releases) {
  std::erase_if(idle_releases_, [&](ReleaseNumber number) { return std::ranges::count(releases, number) == 0; });
  if (releases.empty()) max_search_time_.reset();
  if (!releases.empty() && tasks_.size() == 0) tasks_.Spawn(UpdateIdleReleases(std::move(releases)));
  return {idle_releases_.begin(), idle_releases_.end()};
}

Task<std::set<ReleaseNumber>> OpenReleaseFinder::ListAttachedReleases(
    std::map<uint64_t, ReleaseNumber> releases_by_inode) {
  return CallOnWorker(runtime_, std::bind_front(FindAttachedReleases, mount_point_, std::move(releases_by_inode)));
}

Task<> OpenReleaseFinder::UpdateIdleReleases(std::vector<ReleaseNumber> releases) {
  std::vector<pid_t> user_ids;
  for (const auto& [number, process_id] : std::exchange(users_, {})) {
    if (std::ranges::count(releases, number) > 0) user_ids.push_back(process_id);
  }
  if (!user_ids.empty()) {
    users_ =
        (co_await CallOnWorker(runtime_, std::bind_front(FindUsers, mount_point_, user_ids))).users.value_or(users_);
  }
  const TimePoint now = runtime_.Now();
  const auto is_known = [&](ReleaseNumber number) {
    return users_.contains(number) ||
           (idle_releases_.contains(number) && now < last_search_time_ + kIdleSearchInterval);
  };
  if (std::ranges::all_of(releases, is_known) || now < min_search_time_) co_return;
  if (!max_search_time_) max_search_time_ = now + kMaxPostponement;
  if (now < *max_search_time_ && now < last_read_time_ + kQuietDuration) co_return;

  SearchResult result = co_await CallOnWorker(runtime_, std::bind_front(FindUsers, mount_point_, std::vector<pid_t>()));
  idle_releases_.clear();
  for (const ReleaseNumber number : releases) {
    if (result.users && !result.users->contains(number)) idle_releases_.insert(number);
  }
  if (result.users) users_ = *std::move(result.users);
  last_search_time_ = runtime_.Now();
  min_search_time_ = last_search_time_ + std::min(kPauseFactor * result.cpu_time, kMaxPause);
  max_search_time_.reset();
}

}  // namespace rowan
