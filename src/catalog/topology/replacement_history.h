// The leader's memory of the groups in which a store was replaced while it was down. When that store returns with its
// objects, it gets those groups back, which copies only what it has missed. A new leader knows only of the unfinished
// replacements; balancing then gives the store other groups.
#pragma once

#include "catalog/topology/node_monitor.h"
#include "catalog/topology/placement.h"

namespace rowan {

class ReplacementHistory {
 public:
  // Returns StoreObservations::reversible_replacements. Call it for each version of `topology`.
  std::map<PlacementGroupId, Replacement> Update(const Topology& topology, const NodeMonitor& monitor);

 private:
  LogIndex version_;
  std::map<PlacementGroupId, Replacement> replacements_;
};

}  // namespace rowan
