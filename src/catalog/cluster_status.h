// Summarizes the topology and the heartbeats for an administrator, and says what is wrong and what to do.
#pragma once

#include "catalog/node_monitor.h"

namespace rowan {

ClusterStatus BuildClusterStatus(const CatalogReplica& replica, NodeMonitor& monitor);

}  // namespace rowan
