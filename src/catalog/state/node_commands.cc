// Commands that change the nodes and the membership of the Raft groups.
#include <algorithm>

#include "catalog/state/catalog_commands.h"
#include "catalog/topology/cluster_layout.h"
#include "catalog/topology/placement.h"
#include "cluster/topology_change.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

// A cell of 5 with two replacements under way.
constexpr size_t kMaxCellSize = 7;
constexpr size_t kMinCellFailureDomains = 3;

// The members of a group that has not started may format themselves as voters, so they must all agree on who they are.
Result<std::vector<GroupInfo>> GetStartedGroups(const Topology& topology, uint32_t cell) {
  std::vector<GroupInfo> groups;
  for (const auto& [id, group] : topology.groups) {
    if (group.cell != cell) continue;
    if (!group.has_started) {
      return MakeError(ErrorCode::kBusy, "cell {} cannot change before its shard {} has started", cell, id);
    }
    groups.push_back(group);
  }
  return groups;
}

Result<std::vector<GroupInfo>> AddMetaServers(const Topology& topology, const std::vector<NodeInfo>& meta_servers,
                                              GroupId& next_group_id) {
  const uint32_t cell = meta_servers.front().cell;
  ROWAN_ASSIGN_OR_RETURN(std::vector<GroupInfo> groups, GetStartedGroups(topology, cell));
  if (groups.empty()) {
    ROWAN_RETURN_IF_ERROR(ValidateNewCell(cell, meta_servers));
    groups = MakeGroups(meta_servers, next_group_id, meta_servers.size());
    next_group_id = groups.back().id + 1;
    return groups;
  }
  std::vector<NodeInfo> members = meta_servers;
  for (const GroupMember& member : groups.front().members) members.push_back(topology.nodes.at(member.node));
  // Exactly half is allowed for a replacement within its failure domain.
  if (const auto [domain, count] = FindLargestFailureDomain(members);
      2 * count > members.size() && topology.HasFeatureVersion(kFeatureVersion4)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "failure domain {} would have {} of the {} meta servers of cell {}; use distinct failure domains",
                     domain, count, members.size(), cell);
  }
  for (GroupInfo& group : groups) {
    for (const NodeInfo& server : meta_servers) group.members.push_back({server.id, server.address});
    if (group.members.size() > kMaxCellSize) {
      return MakeError(ErrorCode::kInvalidArgument, "cell {} can have at most {} meta servers, not {}", cell,
                       kMaxCellSize, group.members.size());
    }
  }
  return groups;
}

// Where `leaving_node` was the preferred leader, the member that leads the fewest groups succeeds it.
void RemoveMember(std::vector<GroupInfo>& groups, NodeId leaving_node) {
  std::map<NodeId, size_t> leader_counts;
  for (const GroupInfo& group : groups) ++leader_counts[group.members.front().node];
  for (GroupInfo& group : groups) {
    const bool needs_leader = group.members.front().node == leaving_node;
    std::erase_if(group.members, [&](const GroupMember& member) { return member.node == leaving_node; });
    if (!needs_leader) continue;
    std::iter_swap(group.members.begin(), std::ranges::min_element(group.members, {}, [&](const GroupMember& member) {
                     return leader_counts[member.node];
                   }));
    ++leader_counts[group.members.front().node];
  }
}

Status CheckRemainingFailureDomains(const Topology& topology, const NodeInfo& leaving, NodeState state) {
  if (leaving.kind != NodeKind::kMeta && leaving.kind != NodeKind::kStore) return {};
  // Any other class than the default one may end. A drain loses nothing, and the leader checks that it can finish.
  if (!leaving.storage_class.empty() &&
      (state == NodeState::kDraining || !CountPlacementGroups(topology).contains(leaving.id))) {
    return {};
  }
  const bool is_meta = leaving.kind == NodeKind::kMeta;
  std::vector<NodeInfo> remaining;
  for (const auto& [id, node] : topology.nodes) {
    if (id != leaving.id && node.state == NodeState::kActive &&
        (is_meta ? node.cell == leaving.cell : node.storage_class == leaving.storage_class)) {
      remaining.push_back(node);
    }
  }
  const size_t count = CountFailureDomains(remaining, leaving.kind);
  const size_t required_count = is_meta ? kMinCellFailureDomains : kCopyCount;
  if (count >= required_count) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "without {}, the {} would span {} failure domains instead of {}; add its replacement first",
                   leaving.name,
                   is_meta                         ? "meta servers of its cell"
                   : leaving.storage_class.empty() ? "stores"
                                                   : "stores of its class",
                   count, required_count);
}

// A group changes only while its other two members run, and a removed store never returns.
Status CheckRemainingCopies(const Topology& topology, const NodeInfo& leaving) {
  for (const PlacementGroup& group : topology.placement_groups) {
    for (const auto* members : {&group.stores, &group.previous_stores}) {
      if (std::ranges::count(*members, leaving.id) == 0) continue;
      for (const NodeId member : *members) {
        const NodeInfo& peer = topology.nodes.at(member);
        if (member == leaving.id || peer.is_live) continue;
        return MakeError(
            ErrorCode::kBusy,
            "{} may have the only copies of data that it shares with {}, which is down too; start one of them first",
            leaving.name, peer.name);
      }
    }
  }
  return {};
}

Status CheckRemainingQuorum(const Topology& topology, const GroupInfo& group, const NodeInfo& leaving) {
  const size_t live_count = std::ranges::count_if(
      group.members, [&](const GroupMember& member) { return topology.nodes.at(member.node).is_live; });
  if (!leaving.is_live || live_count > group.members.size() / 2) return {};
  return MakeError(ErrorCode::kBusy, "without {}, only {} of the {} meta servers of its cell would be running",
                   leaving.name, live_count, group.members.size());
}

// Such a cell holds no data and cannot change its members, so it is removed as a whole. Nothing for any other node.
std::optional<TopologyChange> PlanUnstartedCellRemoval(const Topology& topology, const NodeInfo& leaving) {
  if (leaving.kind != NodeKind::kMeta || !topology.HasFeatureVersion(kFeatureVersion4)) return std::nullopt;
  TopologyChange change;
  for (const auto& [id, group] : topology.groups) {
    if (group.cell != leaving.cell) continue;
    if (group.has_started) return std::nullopt;
    change.removed_groups.push_back(id);
  }
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind != NodeKind::kMeta || node.cell != leaving.cell || node.state == NodeState::kRemoved) continue;
    NodeInfo& removed = change.nodes.emplace_back(node);
    removed.state = NodeState::kRemoved;
    removed.is_live = false;
  }
  return change;
}

Status ChangeNodeState(ApplyContext& context, const std::string& name, NodeState state) {
  ROWAN_ASSIGN_OR_RETURN(context.topology_change, PlanNodeStateChange(context.state.topology, name, state));
  if (!context.state.topology.HasFeatureVersion(kFeatureVersion5)) return {};
  for (const GroupId group : context.topology_change->removed_groups) {
    context.state.max_removed_group = std::max(context.state.max_removed_group, group);
  }
  return {};
}

}  // namespace

Result<TopologyChange> PlanNodeStateChange(const Topology& topology, const std::string& name, NodeState state) {
  const NodeInfo* node = FindNodeByName(topology, name);
  if (node == nullptr) return MakeError(ErrorCode::kNotFound, "there is no node named {:?}", name);
  if (auto change = PlanUnstartedCellRemoval(topology, *node); change && state == NodeState::kRemoved) return *change;
  ROWAN_RETURN_IF_ERROR(CheckRemainingFailureDomains(topology, *node, state));
  if (const uint32_t count = CountPlacementGroups(topology)[node->id];
      count > 0 && node->is_live && state == NodeState::kRemoved) {
    return MakeError(ErrorCode::kBusy, "store {} still holds {} placement groups; drain it first", name, count);
  }
  if (state == NodeState::kRemoved) ROWAN_RETURN_IF_ERROR(CheckRemainingCopies(topology, *node));
  TopologyChange change{.nodes = {*node}};
  change.nodes.front().state = state;
  if (state == NodeState::kRemoved) change.nodes.front().is_live = false;
  if (node->kind == NodeKind::kMeta) {
    ROWAN_ASSIGN_OR_RETURN(change.groups, GetStartedGroups(topology, node->cell));
    const bool is_member = node->state == NodeState::kActive;
    RemoveMember(change.groups, node->id);
    if (is_member) ROWAN_RETURN_IF_ERROR(CheckRemainingQuorum(topology, change.groups.front(), *node));
  }
  return change;
}

Status ApplyCommand(ApplyContext& context, const ChangeTopologyCommand& command) {
  if (command.base_version != context.state.topology.version) return MakeError(ErrorCode::kConflict);
  context.topology_change = command.change;
  return {};
}

Status ApplyCommand(ApplyContext& context, const AddNodesCommand& command) {
  const Topology& topology = context.state.topology;
  if (command.nodes.empty()) return MakeError(ErrorCode::kInvalidArgument, "the list of nodes to add is empty");
  TopologyChange change{.nodes = command.nodes};
  NodeId last_id = topology.nodes.rbegin()->first;
  for (NodeInfo& node : change.nodes) {
    if (IsBucketClass(topology, node.storage_class)) {
      return MakeError(ErrorCode::kInvalidArgument, "class {:?} is a bucket, so it cannot have the store {}",
                       node.storage_class, node.name);
    }
    node.id = ++last_id;
    node.state = NodeState::kActive;
    node.is_live = false;
  }
  std::vector<NodeInfo> all_nodes;
  for (const auto& [id, node] : topology.nodes) {
    if (node.state != NodeState::kRemoved) all_nodes.push_back(node);
  }
  std::ranges::copy(change.nodes, std::back_inserter(all_nodes));
  ROWAN_RETURN_IF_ERROR(ValidateNodes(all_nodes));

  GroupId next_group_id = std::max(topology.groups.rbegin()->first, context.state.max_removed_group) + 1;
  for (const auto& [cell, meta_servers] : GroupMetaServersByCell(change.nodes)) {
    ROWAN_ASSIGN_OR_RETURN(std::vector<GroupInfo> groups, AddMetaServers(topology, meta_servers, next_group_id));
    std::ranges::move(groups, std::back_inserter(change.groups));
  }
  for (const NodeInfo& node : change.nodes) context.outcome.added_nodes.push_back(node.id);
  context.topology_change = std::move(change);
  return {};
}

Status ApplyCommand(ApplyContext& context, const DrainNodeCommand& command) {
  return ChangeNodeState(context, command.name, NodeState::kDraining);
}

Status ApplyCommand(ApplyContext& context, const RemoveNodeCommand& command) {
  return ChangeNodeState(context, command.name, NodeState::kRemoved);
}

}  // namespace rowan
