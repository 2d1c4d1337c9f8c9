// Decides from the nodes' reports whether a node may leave. The topology lists only the desired members of each group:
// a meta server votes until the group's own log has removed it, and a store keeps its objects until it has handed them
// over. A missing report counts as a dependency.
#pragma once

#include <set>

#include "rpc/schema/catalog_admin.h"

namespace rowan {

class NodeDependencies {
 public:
  // `down_nodes` are those of `status` that are known not to run.
  NodeDependencies(const ClusterStatus& status, std::set<NodeId> down_nodes)
      : status_(status), down_nodes_(std::move(down_nodes)) {}
  // Takes the nodes that are not live for down.
  explicit NodeDependencies(const ClusterStatus& status);

  // The placement groups and Raft groups that may still need `node`; 0 once it is drained.
  size_t CountDependentGroups(NodeId node) const;
  // kBusy if the stores that remain have no room for the data of `node`, and for all data to grow by `growth_factor`.
  Status CheckDrain(NodeId node, double growth_factor) const;
  // kBusy unless `node` can stop for good now.
  Status CheckRemoval(NodeId node) const;

 private:
  const NodeStatus* FindNode(NodeId id) const;
  // Null unless `node` runs and takes part in the quorums of `group`.
  const GroupStatus* FindVotingStatus(NodeId node, GroupId group) const;
  bool MayHaveNeededObjects(const NodeStatus& store) const;
  bool HasLeftGroup(NodeId node, const GroupOverview& group) const;
  Status CheckQuorumWithout(const NodeInfo& node, const GroupOverview& group) const;
  Status CheckWitnessesWithout(const NodeInfo& store, const GroupOverview& group) const;

  const ClusterStatus& status_;
  std::set<NodeId> down_nodes_;
};

}  // namespace rowan
