// Attaching a FUSE connection to a directory, and detaching it again. Nothing here waits for the connection's server.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "base/status.h"
#include "fuse/supervisor/backing_connection.h"
#include "runtime/file_descriptor.h"

namespace rowan {

// By mount option, such as "context". A context contains no quote or backslash, and an empty one is not set.
using SelinuxContexts = std::map<std::string, std::string>;

// What the kernel fixes for the lifetime of a mount.
struct MountOptions {
  // An absolute path.
  std::string mount_point;
  // Shown in /proc/mounts, such as "shots" or "shots@monday".
  std::string source_name;
  // Lets other users access the mount. A mount made by root always does.
  bool allows_other_users = false;
  bool is_read_only = false;
  // Ignored on a host without SELinux, as mount(8) does, so that all hosts can have the same fstab.
  SelinuxContexts selinux_contexts;
  // Whether the server has to receive `syncfs` and `sync`: see PlaceholderDevice.
  bool needs_sync_requests = false;
  // Whether the server buffers changes even if it cannot receive them.
  bool allows_unsafe_sync = false;
};

struct KernelMount {
  // The non-blocking /dev/fuse. The connection is aborted when its last copy is closed.
  FileDescriptor device;
  // The st_dev of the mount's files.
  dev_t device_number = 0;
  // Only of a block mount before Linux 6.18.
  BackingConnection backing_connection;
};

// Whether the mount with that st_dev has a PlaceholderDevice.
bool IsBlockMount(dev_t device_number);
// The mount options that set `contexts` on this host, escaped for libfuse. May be empty.
std::string FormatSelinuxOptions(const SelinuxContexts& contexts);
// Replaces a mount whose process was killed.
Result<KernelMount> AttachMount(const MountOptions& options);
// False after the last unmount and after `umount -f`.
bool IsConnected(const KernelMount& mount);
// False also if `mount` was lazily unmounted, or if another mount covers it.
bool IsMountedAt(const KernelMount& mount, const std::string& mount_point);
// Unmounts lazily. It does nothing unless IsMountedAt, because the path may lead to a successor. It also
// aborts the connection of a block mount. Precondition: a BackingConnection is served by another thread, or has ended.
void DetachMount(const KernelMount& mount, const std::string& mount_point);

}  // namespace rowan
