// A mount namespace in which `current` is an ordinary symlink, so that a pinned job's path walks send no request.
//
// A small tmpfs covers the release mount. It has the symlink, and a bind mount of `releases`. The job must still see
// the later mounts and unmounts of the namespace that it has left, called the host's here, or it would miss a remount.
// The kernel propagates those below a shared mount, and a thread repeats the others (journal/pinned-namespaces.md).
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/jobs/mount_table.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class PinnedNamespace {
 public:
  // Moves the calling process, which has one thread, to a namespace in which `current` leads to `link_target`. Without
  // CAP_SYS_ADMIN, that takes a user namespace, which cannot repeat the host's mounts. It is then null unless the
  // release mount propagates or `is_remount_visible` returns false. It is also null if the kernel refuses a step.
  static std::shared_ptr<PinnedNamespace> TryEnter(const std::string& mount_point, const std::string& link_target,
                                                   const std::function<bool()>& is_remount_visible);

  // Starts the thread. When the host unmounts the release mount, it removes the tmpfs, and so uncovers the successor.
  static void FollowHost(std::shared_ptr<PinnedNamespace> self);

 private:
  // A mount namespace, and this process's root directory in it.
  struct Location {
    static Location OpenCurrent();
    bool Enter() const;

    FileDescriptor mount_namespace;
    FileDescriptor root;
  };

  void RunFollower();
  void ApplyChanges(const std::vector<MountEntry>& table);
  void CopyFromHost(const std::string& mount_point) const;

  Location host_ = Location::OpenCurrent();
  FileDescriptor host_table_file_;
  std::vector<MountEntry> host_table_;  // As of the last ApplyChanges.
  MountEntry covered_mount_;            // In `host_table_`.
  FileDescriptor cover_;                // The root of the tmpfs, until it is removed.
  bool has_user_namespace_ = false;
};

}  // namespace rowan
