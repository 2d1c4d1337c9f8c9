// Keeps a commit or a revert from filling the disks of its shard (volume/branch/merge_size.h). A store whose checkpoint
// does not fit cannot record deletions either, so it would stay full. A large one is refused unless it fits above the
// headroom, and pauses if other writes take that room.
#pragma once

#include "meta/shard/shard.h"

namespace rowan {

// The headroom covers a smaller one, which thus can still delete files on a full disk.
inline constexpr uint64_t kMinLargeMergeBytes = 4 * kMiB;

Task<Result<uint64_t>> EstimateCommitBytes(NodeContext context, Shard& shard, VolumeId volume, BranchTag tag);
Task<Result<uint64_t>> EstimateRevertBytes(NodeContext context, Shard& shard, VolumeId volume, Version target);
// Whether `byte_count` is small, or fits on a majority of the members of `group` that answer.
Task<bool> HasRoomForMerge(NodeContext context, GroupId group, uint64_t byte_count);
// kNoSpace if `command` would begin a revert that has no room.
Task<Status> CheckRevertSpace(NodeContext context, Shard& shard, RevertVolumeCommand command);

}  // namespace rowan
