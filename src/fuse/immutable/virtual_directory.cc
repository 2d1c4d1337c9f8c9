#include "fuse/immutable/virtual_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace rowan {

// A link count of 1 tells find(1) that the number of subdirectories is unknown.
Attributes MakeVirtualAttributes(uint32_t mode, WallTime time, uint64_t size) {
  return {
      .mode = mode, .link_count = 1, .size = size, .access_time = time, .modification_time = time, .change_time = time};
}

Attributes MakeVirtualDirectoryAttributes(WallTime time) { return MakeVirtualAttributes(S_IFDIR | 0555, time); }

// The kernel never caches the ACL of a mount's root, and would ask for it in every path walk of a user other than the
// owner, unless the group bits are 0. The group is one that has no members.
Attributes MakeVirtualRootAttributes(WallTime time) {
  Attributes attributes = MakeVirtualAttributes(S_IFDIR | 0505, time);
  attributes.group_id = UINT32_MAX - 1;
  return attributes;
}

bool RecordListing(Attributes& directory, std::string_view listing, WallTime now) {
  const Version checksum(ComputeChecksum(listing));
  if (std::exchange(directory.content_version, checksum) == checksum) return false;
  directory.modification_time = directory.change_time = std::max(now, directory.change_time + Duration(1));
  return true;
}

uint64_t ComputeNameCookie(std::string_view name) {
  constexpr uint64_t kMinCookie = 3;
  return kMinCookie + (ComputeChecksum(name) >> 2);
}

}  // namespace rowan
