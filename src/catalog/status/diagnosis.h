// Turns what the nodes report into what clients experience, and what an operator can do about it.
#pragma once

#include <map>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "rpc/schema/node_check.h"

namespace rowan {

struct Observations {
  // Null unless `node` is running.
  const NodeReport* FindReport(NodeId node) const {
    const auto found = checks.find(node);
    return found == checks.end() ? nullptr : &found->second.report;
  }
  // False for a node that only has not reported to a new leader yet.
  bool IsDown(const NodeInfo& node) const {
    return !checks.contains(node.id) && (!node.is_live || check_errors.contains(node.id));
  }
  std::set<NodeId> ListDownNodes(const Topology& topology) const {
    std::set<NodeId> down_nodes;
    for (const auto& [id, node] : topology.nodes) {
      if (IsDown(node)) down_nodes.insert(id);
    }
    return down_nodes;
  }

  // Of each running node: its answer to CheckNodeRequest, or else its recent heartbeat.
  std::map<NodeId, NodeCheck> checks;
  std::map<NodeId, Status> check_errors;
  std::set<NodeId> nodes_without_topology;
  // The nodes that are stopped on purpose, and for how long.
  std::map<NodeId, Duration> planned_stops;
  // Found by asking the shards.
  std::vector<Problem> volume_problems;
};

// Returns ClusterStatus::findings. The nodes and groups of `status` must be filled in.
std::vector<Problem> DiagnoseCluster(const CatalogState& state, const Observations& observations,
                                     const ClusterStatus& status);

}  // namespace rowan
