// The keys of the granted directories (GetTreeKey) whose set of inodes a change may alter. The leader knows no grants,
// so it lists the key of every directory that could be one.
#pragma once

#include <span>
#include <vector>

#include "rpc/schema/mutation.h"
#include "volume/shard/shard_state.h"

namespace rowan {

// It ignores the type of what a rename moves, which an unapplied entry may still change.
void AppendTreeKeys(ShardState& state, const Mutation& mutation, std::vector<LeaseKey>& keys);
// For the commit of the transaction on `root`, which moves nothing across the boundary of that or a higher directory.
void AppendTreeKeysOfMerge(ShardState& state, VolumeId volume, InodeId root, std::span<const InodeId> claimed_inodes,
                           std::vector<LeaseKey>& keys);

}  // namespace rowan
