// Mounts a file volume, or a snapshot of one, through FUSE.
#pragma once

#include <optional>
#include <string>

#include "client/volume_client.h"
#include "fuse/mount_point.h"
#include "fuse/supervisor_link.h"

namespace rowan {

struct LiveMountOptions {
  // An absolute path.
  std::string mount_point;
  // Shown in /proc/mounts, such as "shots" or "shots@monday".
  std::string source_name;
  // Lets other users access the mount. A mount made by root always does.
  bool allows_other_users = false;
  SelinuxContexts selinux_contexts;
  // A snapshot is read-only regardless.
  bool is_read_only = false;
  // Lets the kernel cache leased directories, so that a path's depth costs no requests: `stat` is 90 times faster at
  // depth 16, `ls -lR` twice as fast, and the render wave no faster. It is off by default because a directory may then
  // be stale for 30 ms after the whole machine was paused or suspended. Turn it on for a host that never is, and whose
  // programs use deep paths (journal/kernel-cache.md).
  bool uses_kernel_cache = false;
  // On a kernel that splits calls, lets processes outside the mount's PID namespace read. It is off by default because
  // such threads cannot be told apart, so two that share an open file could get torn reads. Turn it on for a mount in
  // a container that cannot join the host's namespace (journal/old-kernels.md).
  bool allows_split_io = false;
  // Bounds the copies of mapped pages: see PageBaselines. By default an eighth of the machine's memory.
  std::optional<uint64_t> mapping_memory_bytes;
};

// Completes after an unmount, or unmounts at SIGINT or SIGTERM. The caller closes `client` afterwards.
Task<Status> ServeLiveMount(PosixRuntime& runtime, VolumeClient& client, LiveMountOptions options,
                            SupervisorLink& supervisor);

}  // namespace rowan
