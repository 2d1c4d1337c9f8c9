#include "catalog/cluster_status.h"

#include <algorithm>

#include "catalog/placement.h"

namespace rowan {
namespace {

void AddNodeStatus(const NodeInfo& node, uint32_t group_count, const NodeMonitor& monitor, ClusterStatus& status) {
  const NodeHeartbeat* heartbeat = monitor.FindHeartbeat(node.id);
  NodeStatus& entry = status.nodes.emplace_back(NodeStatus{.info = node, .placement_group_count = group_count});
  entry.report_age = monitor.GetSilence(node.id);
  if (heartbeat != nullptr) {
    entry.has_reported = true;
    entry.report = heartbeat->report;
  }
  if (monitor.FindRecentHeartbeat(node.id) == nullptr) {
    status.problems.push_back(
        heartbeat == nullptr && node.is_live
            ? fmt::format("{} has not reported yet", node.name)
            : fmt::format("{0} has been silent for at least {1:.0f} s; start it, or run `rowan node remove {0}`",
                          node.name, ConvertToSeconds(entry.report_age)));
    return;
  }
  if (!heartbeat->topology_version || !node.is_live) {
    status.problems.push_back(fmt::format("{} is starting", node.name));
  }
  for (const std::string& problem : entry.report.problems) {
    status.problems.push_back(fmt::format("{}: {}", node.name, problem));
  }
  if (node.kind == NodeKind::kStore) {
    status.capacity_bytes += entry.report.capacity_bytes;
    status.used_bytes += entry.report.used_bytes;
  }
}

void MarkFencedNodes(std::vector<NodeStatus>& nodes) {
  std::set<NodeId> fenced_nodes;
  for (const NodeStatus& node : nodes) {
    if (node.info.is_live) fenced_nodes.insert(node.report.fenced_nodes.begin(), node.report.fenced_nodes.end());
  }
  for (NodeStatus& node : nodes) node.is_fenced = fenced_nodes.contains(node.info.id);
}

void AddGroupProblems(const Topology& topology, const GroupOverview& group, const NodeMonitor& monitor,
                      std::vector<std::string>& problems) {
  const GroupId id = group.info.id;
  const std::string name = id == kCatalogGroup ? "the catalog" : fmt::format("shard {}", id);
  if (!group.status.leader) {
    problems.push_back(
        fmt::format("{} has no leader; a majority of the meta servers of cell {} must run", name, group.info.cell));
  } else if (!group.info.has_started) {
    problems.push_back(fmt::format("{} is starting", name));
  } else if (group.status.voters.size() > group.info.members.size()) {
    problems.push_back(fmt::format("{} is removing a member; keep its meta servers running", name));
  }
  for (const GroupMember& member : group.info.members) {
    if (monitor.FindRecentHeartbeat(member.node) == nullptr) continue;  // Reported as the node's problem.
    const std::string& member_name = topology.nodes.at(member.node).name;
    const GroupStatus* status = monitor.FindMemberStatus(member.node, id);
    if (status != nullptr && !status->blocked_reason.empty()) {
      problems.push_back(fmt::format("{} does not vote in {}: {}", member_name, name, status->blocked_reason));
    } else if (status == nullptr ||
               (group.status.leader && std::ranges::count(group.status.voters, member.node) == 0)) {
      problems.push_back(fmt::format("{} is joining {}", member_name, name));
    }
  }
}

void AddPlacementStatus(const Topology& topology, ClusterStatus& status) {
  uint32_t unavailable_count = 0;
  for (const PlacementGroup& group : topology.placement_groups) {
    const auto dead_count =
        std::ranges::count_if(group.stores, [&](NodeId id) { return !topology.nodes.at(id).is_live; });
    ++status.placement_group_count;
    status.changing_placement_group_count += !group.previous_stores.empty();
    status.degraded_placement_group_count += dead_count > 0;
    unavailable_count += dead_count > 1;
  }
  if (unavailable_count > 0) {
    status.problems.push_back(
        fmt::format("{} placement groups have fewer than 2 live stores and cannot be repaired; restart the dead stores",
                    unavailable_count));
  }
  if (const size_t count = CountDownFailureDomains(topology); count > 1) {
    status.problems.push_back(fmt::format(
        "{} failure domains are down, so no store is replaced automatically; restart or remove the stores", count));
  } else if (status.degraded_placement_group_count > 0) {
    status.problems.push_back(
        fmt::format("{} placement groups have a dead store; they are repaired if a spare failure domain has space",
                    status.degraded_placement_group_count));
  }
}

}  // namespace

ClusterStatus BuildClusterStatus(const CatalogReplica& replica, NodeMonitor& monitor) {
  const CatalogState& state = replica.state();
  ClusterStatus status{.topology_version = state.topology.version, .available_bytes = monitor.UpdateAvailableBytes()};
  std::map<NodeId, uint32_t> group_counts = CountPlacementGroups(state.topology);
  for (const auto& [id, node] : state.topology.nodes) {
    if (node.state != NodeState::kRemoved) AddNodeStatus(node, group_counts[id], monitor, status);
  }
  MarkFencedNodes(status.nodes);

  std::map<GroupId, uint32_t> volume_counts;
  for (const auto& [name, id] : state.volume_names) ++volume_counts[state.volumes.at(id).info.group];
  for (const auto& [id, group] : state.topology.groups) {
    GroupOverview& overview = status.groups.emplace_back(GroupOverview{group, {.group = id}, volume_counts[id]});
    if (id == kCatalogGroup) {
      overview.status = replica.group().GetStatus();
    } else if (const GroupStatus* leader_status = monitor.FindLeaderStatus(group)) {
      overview.status = *leader_status;
    }
    AddGroupProblems(state.topology, overview, monitor, status.problems);
  }
  AddPlacementStatus(state.topology, status);
  status.is_healthy = status.problems.empty();
  return status;
}

}  // namespace rowan
