// A shard leader's side of ComposeSnapshotRequest. It plans in short reads, and appends the overrides in pages.
#pragma once

#include "meta/shard/shard.h"

namespace rowan {

// Registers the handler, and runs its builds until it is cancelled, which must not happen while the server serves.
Task<> RunCompositeBuilder(NodeContext context, Shard& shard);

}  // namespace rowan
