// Applies a shard's log entries. A result depends only on the entry and the stored state, never on a cache.
#pragma once

#include <any>

#include "volume/shard/shard_commands.h"

namespace rowan::volume {

struct LiveShard;

// Returns a Result<T::Response>, where T is the type of `command.operation`.
std::any ApplyCommand(LiveShard& shard, const ShardCommand& command);

}  // namespace rowan::volume
