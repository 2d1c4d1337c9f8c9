// Serves UpgradeClusterRequest.
#pragma once

#include "catalog/node_monitor.h"

namespace rowan {

void RegisterUpgradeHandler(CatalogReplica& replica, NodeMonitor& monitor);

}  // namespace rowan
