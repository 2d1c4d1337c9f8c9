// The leader's task that turns heartbeats into topology changes: liveness, started groups and placement.
#pragma once

#include "catalog/topology/node_monitor.h"

namespace rowan {

// Creates the topology of a new cluster; does nothing if there is one.
Task<Status> InitializeTopology(CatalogReplica& replica);

// Runs until it is cancelled. Each pass commits at most one change, which bounds the rate of topology versions.
Task<> RunTopologyController(CatalogReplica& replica, NodeMonitor& monitor);

// Sends the catalog's addresses to the nodes that are not live, for as long as this member leads.
Task<> RunCatalogAnnouncer(CatalogReplica& replica);

}  // namespace rowan
