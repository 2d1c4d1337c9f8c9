#include "catalog/topology/planned_stops.h"

#include <algorithm>

namespace rowan {
namespace {

Duration GetRemainingTime(const CatalogReplica& replica, const std::map<NodeId, WallTime>& times, NodeId node,
                          Duration offset) {
  const auto found = times.find(node);
  if (found == times.end()) return {};
  return std::max<Duration>(found->second + offset - replica.runtime().GetWallTime(), Duration::zero());
}

}  // namespace

Duration GetRemainingMaintenance(const CatalogReplica& replica, NodeId node) {
  return GetRemainingTime(replica, replica.state().maintenance_end_times, node, Duration::zero());
}

Duration GetRemainingPlannedStop(const CatalogReplica& replica, NodeId store) {
  return std::max(
      GetRemainingMaintenance(replica, store),
      GetRemainingTime(replica, replica.state().store_stop_times, store, replica.options().planned_stop_timeout));
}

bool ShouldHandOver(const CatalogReplica& replica, const NodeInfo& node) {
  if (GetRemainingMaintenance(replica, node.id) == Duration::zero()) return false;
  return std::ranges::any_of(replica.state().topology.nodes, [&](const auto& entry) {
    const NodeInfo& other = entry.second;
    return other.kind == node.kind && other.is_live && other.state == NodeState::kActive &&
           GetRemainingMaintenance(replica, other.id) == Duration::zero();
  });
}

}  // namespace rowan
