// What the leader's background work asks about a batch of whole objects before it rewrites them.
#pragma once

#include <span>
#include <vector>

#include "meta/shard/shard.h"

namespace rowan {

// The records of those `objects` that are still referenced, in their order. It never blocks the shard's loop for long.
Task<Result<std::vector<ObjectUsage>>> FindObjects(Shard& shard, std::span<const ObjectRange> objects);
// Those of `objects` that are referenced, and whose bytes the stores have intact, as `rowan fsck` would find.
Task<std::vector<ObjectRange>> ListReadableObjects(NodeContext context, Shard& shard,
                                                   std::span<const ObjectRange> objects);
// A listing flushes the record cache, which would otherwise stall the loop.
Task<> FlushCachesGradually(Runtime& runtime, Shard& shard);

}  // namespace rowan
