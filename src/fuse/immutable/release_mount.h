// Mounts a channel through FUSE, as releases/N/VOLUME/... and the symlink `current`.
#pragma once

#include <string>

#include "client/release/disk_cache.h"
#include "client/release/release_client.h"
#include "fuse/supervisor/mount_point.h"
#include "fuse/supervisor/supervisor_link.h"

namespace rowan {

// `source_name` is the channel. The mount is read-only whatever `is_read_only` is.
struct ReleaseMountOptions : MountOptions {
  bool prefetches = true;
  // Whether near gateways take reads while the site queues.
  bool uses_gateways = true;
  DiskCacheOptions disk_cache;
  // Divides what a site sends to hosts that read the same files by up to the size of their cache group. It is off
  // because it opens a port, and is slower than reads through gateways. Turn it on for hosts that have no near gateway
  // (journal/cache-groups.md).
  bool shares_cache = false;
  Address share_address;  // As CacheGroupOptions::address.
};

// Completes after an unmount, or unmounts at SIGINT or SIGTERM. The caller closes `client` afterwards.
Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, SupervisorLink& supervisor);

}  // namespace rowan
