// The symlinks on the path that `transaction run` was given. The view covers only the directory that they led to, so by
// a retargeted one the command would reach the live volume.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "client/transactions/mount_protocol.h"

namespace rowan {

class FollowedSymlinks {
 public:
  // Call it before `path` is opened, so that a change in between counts.
  explicit FollowedSymlinks(const std::filesystem::path& path) { AddSymlinks(path); }

  std::vector<FollowedSymlink> ListInFileSystem(dev_t device) const;
  bool HasChanged() const;

 private:
  struct Entry {
    std::filesystem::path path;
    dev_t device = 0;
    FollowedSymlink symlink;
  };

  void AddSymlinks(const std::filesystem::path& path);

  std::vector<Entry> entries_;
};

}  // namespace rowan
