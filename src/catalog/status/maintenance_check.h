// Decides whether nodes may stop for maintenance. A node counts as down if it does not answer, is in maintenance, or is
// catching up.
#pragma once

#include "catalog/topology/node_monitor.h"

namespace rowan {

// Asks all nodes, which takes up to 4 s. kBusy if, without the nodes `names`, a placement group, a cell or a list of
// witnesses would lack its write quorum, or no gateway or site would remain.
Task<Status> CheckMaintenance(CatalogReplica& replica, NodeMonitor& monitor, std::vector<std::string> names);

}  // namespace rowan
