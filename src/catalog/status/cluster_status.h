// What `rowan status` shows, from the catalog's state and the nodes' reports.
#pragma once

#include "catalog/topology/node_monitor.h"

namespace rowan {

// Answers GetClusterStatusRequest on the leader, as a fresh read.
Task<Result<ClusterStatus>> CollectClusterStatus(CatalogReplica& replica, NodeMonitor& monitor,
                                                 GetClusterStatusRequest request);

// Ok if the node `name` may change to `state` now, which is kDraining or kRemoved, by the topology and by its reports.
Task<Status> CheckNodeMayLeave(CatalogReplica& replica, NodeMonitor& monitor, std::string name, NodeState state);

}  // namespace rowan
