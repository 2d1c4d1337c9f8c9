// What `rowan status` shows, from the catalog's state and the nodes' reports.
#pragma once

#include "catalog/node_monitor.h"

namespace rowan {

// Answers GetClusterStatusRequest on the leader, as a fresh read.
Task<Result<ClusterStatus>> CollectClusterStatus(CatalogReplica& replica, NodeMonitor& monitor,
                                                 GetClusterStatusRequest request);

}  // namespace rowan
