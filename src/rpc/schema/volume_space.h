// What occupies a shard's volumes. The shard's leader answers both requests as fresh reads.
#pragma once

#include <map>

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

// All sizes are logical, without copies or parity.
struct VolumeSpace {
  uint64_t used_bytes = 0;   // What counts towards the quota.
  uint64_t quota_bytes = 0;  // 0 is unlimited.
  // An upper bound of the data that only snapshots, releases and pins keep.
  uint64_t snapshot_bytes = 0;
  uint64_t block_size_bytes = 0;  // 0 for a file volume.
  uint64_t inode_count = 0;
  uint64_t snapshot_count = 0;
};

// Reads one record per block volume, and otherwise only memory.
struct ListVolumeSpaceRequest {
  static constexpr Method kMethod{390, "ListVolumeSpace", Role::kAdmin};
  using Response = std::map<VolumeId, VolumeSpace>;

  GroupId group;
};

struct UserUsage {
  uint64_t used_bytes = 0;
  uint64_t inode_count = 0;
};

struct UserUsagePage {
  std::map<uint32_t, UserUsage> users;  // By user id.
  InodeId next_inode;                   // InodeId() after the last page.
};

// Sums a bounded number of the linked inodes from `first_inode` on, by owner. Pages may be of different versions, but
// no inode is in two of them.
struct ScanUserUsageRequest {
  static constexpr Method kMethod{391, "ScanUserUsage", Role::kAdmin};
  using Response = UserUsagePage;

  GroupId group;
  VolumeId volume;
  InodeId first_inode;
};

}  // namespace rowan
