// A mount namespace in which `current` is an ordinary symlink, so that a pinned job's path walks send no request.
//
// A small tmpfs covers the release mount. It has the symlink, and a bind mount of `releases`. Every other mount still
// propagates to and from the host as before.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"

namespace rowan {

class PinnedNamespace {
 public:
  // Moves the calling process, which has one thread, to a namespace in which `current` leads to `link_target`. Empty if
  // the process lacks CAP_SYS_ADMIN, or if its mounts do not propagate, so that it would miss a later remount.
  static std::optional<PinnedNamespace> TryEnter(const std::string& mount_point, const std::string& link_target);

  // Starts a thread that removes the tmpfs when the host unmounts the release mount, and so uncovers its successor.
  void FollowUnmount() const;

 private:
  PinnedNamespace(std::string mount_point, std::string mount_key)
      : mount_point_(std::move(mount_point)), mount_key_(std::move(mount_key)) {}

  std::string mount_point_;
  // The start of the release mount's line in /proc/self/mountinfo.
  std::string mount_key_;
};

}  // namespace rowan
