// The leader's task that makes the shards follow the catalog: it creates and purges volumes, and deletes snapshots.
// The work is in the replicated state and every step is idempotent, so a new leader simply repeats it.
#pragma once

#include "catalog/service/catalog_replica.h"
#include "catalog/topology/node_monitor.h"

namespace rowan {

// Runs until it is cancelled.
Task<> RunShardController(CatalogReplica& replica, const NodeMonitor& monitor);

}  // namespace rowan
