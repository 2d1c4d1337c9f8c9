// `gateway fence` reaches the shards that exist at the time. A shard that is added later inherits those fences before
// it starts, and so before it can have a volume.
#pragma once

#include <vector>

#include "catalog/service/catalog_replica.h"
#include "catalog/topology/node_monitor.h"

namespace rowan {

// The nodes that any report lists as fenced.
std::set<NodeId> CollectFencedNodes(const Topology& topology,
                                    const std::function<const NodeReport*(NodeId)>& find_report);

// Commits, on each of `new_shards`, the fences that the meta servers report. Returns the shards that now have them all.
Task<std::vector<GroupInfo>> CopyFences(CatalogReplica& replica, const NodeMonitor& monitor,
                                        std::vector<GroupInfo> new_shards);

}  // namespace rowan
