#include "client/transactions/followed_symlinks.h"

#include <sys/stat.h>

#include <algorithm>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kMaxSymlinkCount = 40;  // The kernel's MAXSYMLINKS.

}  // namespace

void FollowedSymlinks::AddSymlinks(const std::filesystem::path& path) {
  std::filesystem::path directory = ".";
  for (const std::filesystem::path& name : path) {
    const std::string target = name.empty() ? "" : ReadLink(directory / name);
    if (struct stat status{}; !target.empty() && stat(directory.c_str(), &status) == 0) {
      Entry entry{directory / name, status.st_dev, {status.st_ino, name, target}};
      const auto is_same = [&](const Entry& other) {
        return other.device == entry.device && other.symlink == entry.symlink;
      };
      if (entries_.size() < kMaxSymlinkCount && std::ranges::none_of(entries_, is_same)) {
        entries_.push_back(std::move(entry));
        AddSymlinks(directory / target);
      }
    }
    directory /= name;
  }
}

std::vector<FollowedSymlink> FollowedSymlinks::ListInFileSystem(dev_t device) const {
  std::vector<FollowedSymlink> symlinks;
  for (const Entry& entry : entries_) {
    if (entry.device == device) symlinks.push_back(entry.symlink);
  }
  return symlinks;
}

bool FollowedSymlinks::HasChanged() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) { return ReadLink(entry.path) != entry.symlink.target; });
}

}  // namespace rowan
