// What occupies a shard's volumes. The shard's leader answers both requests as fresh reads.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/units.h"
#include "rpc/method.h"
#include "rpc/schema/transaction.h"

namespace rowan {

struct ScheduleProgress {
  WallTime next_time{};            // When the next snapshot is or was due.
  bool has_last_snapshot = false;  // Whether the snapshot of the interval before that exists.
};

// All sizes are logical, without copies or parity.
struct VolumeSpace {
  uint64_t used_bytes = 0;   // What counts towards the quota.
  uint64_t quota_bytes = 0;  // 0 is unlimited.
  // An upper bound of the data that only snapshots, releases and pins keep.
  uint64_t snapshot_bytes = 0;
  uint64_t block_size_bytes = 0;  // 0 for a file volume.
  uint64_t inode_count = 0;
  uint64_t snapshot_count = 0;

  static constexpr size_t kBaseFieldCount = 6;
  uint64_t deleted_snapshot_count = 0;  // They can be restored, and so count in `snapshot_bytes`.
  // The rest needs ListVolumeSpaceRequest::includes_backups.
  std::optional<ScheduleProgress> schedule;  // Absent until the schedule's first attempt.
  std::optional<WallTime> mirrored_time;     // Of a mirror: MirrorStatus::source_time.
  // Of the source of mirrors: the time of the oldest version that it keeps for one of them.
  std::optional<WallTime> oldest_mirror_snapshot_time;
  bool requires_transactions = false;
  // The open transaction that has been idle for the longest time, without its problems.
  std::optional<TransactionInfo> idlest_transaction;
  uint64_t transaction_count = 0;
  // These two are always set: the sizes of the volume's own objects, and their parts by StorageClassId, for the classes
  // other than the default one.
  uint64_t object_bytes = 0;
  std::map<PlacementGroupId, uint64_t> cold_bytes;
};

// Reads one record per block volume, and otherwise only memory.
struct ListVolumeSpaceRequest {
  static constexpr Method kMethod{390, "ListVolumeSpace", Role::kServer};
  using Response = std::map<VolumeId, VolumeSpace>;

  GroupId group;

  static constexpr size_t kBaseFieldCount = 1;
  bool includes_backups = false;  // Also reads a few snapshot records per volume.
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
