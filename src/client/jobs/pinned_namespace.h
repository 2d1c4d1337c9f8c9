// A mount namespace in which `current` is an ordinary symlink, so that a pinned job's path walks send no request.
//
// A small tmpfs covers the release mount. It has the symlink, and a bind mount of `releases`. Every other mount still
// propagates to and from the namespace that the job has left, called the host's here (journal/pinned-namespaces.md).
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/jobs/mount_table.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class PinnedNamespace {
 public:
  // Moves the calling process, which has one thread, to a namespace in which `current` leads to `link_target`. Without
  // CAP_SYS_ADMIN, that takes a user namespace too. Null if the kernel refuses a step, or if the job would miss a
  // remount: the release mount does not propagate, and `is_remount_visible` returns true.
  static std::shared_ptr<PinnedNamespace> TryEnter(const std::string& mount_point, const std::string& link_target,
                                                   const std::function<bool()>& is_remount_visible);

  // Starts a thread that removes the tmpfs when the host unmounts the release mount, and so uncovers its successor.
  static void FollowHost(std::shared_ptr<PinnedNamespace> self);

 private:
  void RemoveCoverAfterUnmount();

  FileDescriptor host_table_file_;
  MountEntry covered_mount_;  // In the host's table.
  FileDescriptor cover_;      // The root of the tmpfs.
};

}  // namespace rowan
