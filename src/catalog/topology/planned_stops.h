// Which nodes are stopped on purpose, by the leader's wall clock. That clock decides only when data is copied.
#pragma once

#include <set>

#include "catalog/service/catalog_replica.h"

namespace rowan {

// Zero unless `node` is in maintenance.
Duration GetRemainingMaintenance(const CatalogReplica& replica, NodeId node);
// For how long `store` is still expected back, because of its maintenance or its clean stop; otherwise zero.
Duration GetRemainingPlannedStop(const CatalogReplica& replica, NodeId store);
// Whether `node` is in maintenance, and no host needs it. The last running gateway or site goes on serving.
bool ShouldHandOver(const CatalogReplica& replica, const NodeInfo& node);

}  // namespace rowan
