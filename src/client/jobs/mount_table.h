// The mounts of a mount namespace, as /proc/PID/mountinfo lists them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/file_descriptor.h"

namespace rowan {

struct MountEntry {
  // Whether both show the same directory at the same path, as a mount and its copy in another namespace do.
  bool IsEquivalent(const MountEntry& other) const {
    return device == other.device && root == other.root && mount_point == other.mount_point;
  }

  std::string id;
  std::string device;  // MAJOR:MINOR
  std::string root;    // Within the file system.
  std::string mount_point;
  bool is_shared = false;
  bool is_slave = false;
  std::string parent_id;
};

std::vector<MountEntry> ParseMountTable(std::string_view text);
// The inode number of this process's mount namespace, or 0 if it is unknown.
uint64_t FindMountNamespaceId();
// Null if `table` has no mount with `id`.
const MountEntry* FindMount(const std::vector<MountEntry>& table, std::string_view id);
// The id of the mount through which this process's `descriptor` was opened. Empty if it is unknown.
std::string ReadMountId(int descriptor);

// With O_PATH.
FileDescriptor OpenPath(const std::string& path);
// A path that leads to what this process's `descriptor` refers to, whatever has been renamed since.
std::string FormatDescriptorPath(int descriptor);

}  // namespace rowan
