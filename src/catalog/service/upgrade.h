// Raises the cluster's feature version.
#pragma once

#include "catalog/topology/node_monitor.h"

namespace rowan {

// Brings a cluster that an earlier release has left below kMinFeatureVersion to that version. It needs no confirmation,
// because no server that lacks that version can connect to this one.
Task<Status> RaiseToMinFeatureVersion(CatalogReplica& replica);

// Serves UpgradeClusterRequest.
void RegisterUpgradeHandler(CatalogReplica& replica, NodeMonitor& monitor);

}  // namespace rowan
