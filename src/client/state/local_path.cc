#include "client/state/local_path.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <optional>
#include <set>
#include <vector>

namespace rowan {
namespace {

using Path = std::filesystem::path;

constexpr int kMaxSymlinkCount = 40;
constexpr std::array<std::string_view, 9> kLocalTypes{"bcachefs", "btrfs", "ext2", "ext3", "ext4",
                                                      "f2fs",     "tmpfs", "xfs",  "zfs"};

// The mount points of all other file systems, including hidden ones. Nullopt if the mount table is unreadable.
std::optional<std::set<Path>> ListNonlocalMountPoints() {
  std::ifstream table("/proc/self/mountinfo");
  if (!table) return std::nullopt;
  std::set<Path> mount_points;
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const auto separator = std::ranges::find(fields, "-");
    if (separator - fields.begin() < 6 || fields.end() - separator < 3) return std::nullopt;
    // A loop or NBD device may be backed by a volume.
    const std::string_view source = separator[2];
    if (std::ranges::count(kLocalTypes, separator[1]) > 0 && !source.starts_with("/dev/loop") &&
        !source.starts_with("/dev/nbd")) {
      continue;
    }
    std::string mount_point;
    if (!absl::CUnescape(fields[4], &mount_point)) return std::nullopt;
    mount_points.insert(mount_point);
  }
  return mount_points;
}

}  // namespace

bool IsLocalPath(const std::string& path) {
  const std::optional<std::set<Path>> mount_points = ListNonlocalMountPoints();
  if (!mount_points) return false;
  const Path absolute_path(path);
  std::deque<Path> components(absolute_path.begin(), absolute_path.end());
  Path directory = "/";
  for (int symlink_count = 0; !components.empty();) {
    const Path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    if (component == "/" || component == "..") {
      directory = component == "/" ? component : directory.parent_path();
      continue;
    }
    const Path child = directory / component;
    if (mount_points->contains(child)) return false;
    std::error_code error;
    const Path target = read_symlink(child, error);
    if (error) {
      directory = child;
    } else if (++symlink_count > kMaxSymlinkCount) {
      return false;
    } else {
      for (auto next = target.end(); next != target.begin();) components.push_front(*--next);
    }
  }
  return true;
}

}  // namespace rowan
