// `gateway fence` reaches the shards that exist at the time. A shard that is added later inherits those fences before
// it starts, and so before it can have a volume.
#pragma once

#include <vector>

#include "catalog/catalog_replica.h"
#include "catalog/node_monitor.h"

namespace rowan {

// Commits, on each of `new_shards`, the fences that the meta servers report. Returns the shards that now have them all.
Task<std::vector<GroupInfo>> CopyFences(CatalogReplica& replica, const NodeMonitor& monitor,
                                        std::vector<GroupInfo> new_shards);

}  // namespace rowan
