// Mounts a file volume, a snapshot of one, or all granted file volumes, through FUSE.
#pragma once

#include <string>
#include <vector>

#include "client/volume_client.h"
#include "fuse/supervisor/mount_point.h"
#include "fuse/supervisor/supervisor_link.h"
#include "rpc/schema/session_limits.h"

namespace rowan {

// A snapshot is read-only whatever `is_read_only` is.
struct LiveMountOptions : MountOptions {
  // The path in the volume or snapshot that appears at the mount point. If empty, its root does.
  std::string directory_path;
  // Shows every granted file volume as a subdirectory.
  bool has_all_volumes = false;
  // With `has_all_volumes`: a volume is detached once it has had no request for this long, and has no open file.
  Duration idle_timeout = 60s;
  // Lets the kernel cache the names of leased directories, which saves one of the two or three requests per path
  // component. It is off by default because a change of such a directory delays the walks through its parent by up to
  // 0.2 s. Turn it on for programs that use deep paths in a quiet tree (journal/kernel-cache.md).
  bool uses_kernel_cache = false;
  // The names of the files that allow MAP_SHARED: see MappableFiles.
  std::vector<std::string> mappable_patterns;
  // Of one volume. A further open gets ENFILE.
  size_t max_open_file_count = kMaxHeldInodeCount;
  ClusterId cluster_id;         // For file handles.
  bool can_hold_leases = true;  // ServeLiveMount sets it from the pool's options.
};

// Resolves `options.directory_path`, and refuses a block volume.
Task<Result<InodeId>> FindMountedDirectory(VolumeClient& client, const LiveMountOptions& options);

// These complete after an unmount, or unmount at SIGINT or SIGTERM.
Task<Status> ServeLiveMount(PosixRuntime& runtime, ServerPool& pool, VolumeClientOptions client_options,
                            LiveMountOptions options, SupervisorLink& supervisor);
// The caller closes `client` afterwards.
Task<Status> ServeSnapshotMount(PosixRuntime& runtime, ServerPool& pool, VolumeClient& client,
                                std::string snapshot_name, LiveMountOptions options, SupervisorLink& supervisor);

}  // namespace rowan
