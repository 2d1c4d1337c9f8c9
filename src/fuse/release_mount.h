// Mounts a channel through FUSE, as releases/N/VOLUME/... and the symlink `current`.
#pragma once

#include <string>

#include "client/disk_cache.h"
#include "client/release_client.h"
#include "fuse/mount_point.h"
#include "fuse/supervisor_link.h"

namespace rowan {

struct ReleaseMountOptions {
  // An absolute path.
  std::string mount_point;
  // Shown in /proc/mounts: the channel's name.
  std::string source_name;
  // Lets other users access the mount. A mount made by root always does.
  bool allows_other_users = false;
  SelinuxContexts selinux_contexts;
  bool prefetches = true;
  DiskCacheOptions disk_cache;
};

// Completes after an unmount, or unmounts at SIGINT or SIGTERM. The caller closes `client` afterwards.
Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, SupervisorLink& supervisor);

}  // namespace rowan
