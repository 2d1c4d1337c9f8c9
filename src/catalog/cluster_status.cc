#include "catalog/cluster_status.h"

#include <algorithm>

#include "catalog/diagnosis.h"
#include "catalog/fence_inheritance.h"
#include "catalog/placement.h"
#include "catalog/volume_diagnosis.h"

namespace rowan {
namespace {

constexpr Duration kCheckTimeout = kNodeCheckDuration + 1s;

// Replaces the entry of `node` in `observations`, which is from its last heartbeat.
Task<> CheckNode(CatalogReplica& replica, const NodeMonitor& monitor, NodeInfo node, Observations& observations) {
  RpcClient& rpc_client = replica.context().rpc_client;
  const TimePoint start_time = replica.runtime().Now();
  Result<NodeCheck> check =
      co_await rpc_client.Call(node.address, CheckNodeRequest{}, kCheckTimeout, kNodeCheckDuration);
  if (check.ok()) {
    observations.checks[node.id] = *std::move(check);
    co_return;
  }
  observations.check_errors[node.id] = check.status();
  // A node that has sent a heartbeat meanwhile is running, so only the link to it has failed.
  if (monitor.GetSilence(node.id) >= replica.runtime().Now() - start_time) observations.checks.erase(node.id);
}

void AddNodes(const Topology& topology, const NodeMonitor& monitor, const Observations& observations,
              ClusterStatus& status) {
  std::map<NodeId, uint32_t> group_counts = CountPlacementGroups(topology);
  const std::set<NodeId> fenced_nodes =
      CollectFencedNodes(topology, [&](NodeId node) { return observations.FindReport(node); });
  for (const auto& [id, node] : topology.nodes) {
    if (node.state == NodeState::kRemoved) continue;
    const NodeHeartbeat* heartbeat = monitor.FindHeartbeat(id);
    NodeStatus& entry = status.nodes.emplace_back(NodeStatus{.info = node,
                                                             .has_reported = heartbeat != nullptr,
                                                             .report_age = monitor.GetSilence(id),
                                                             .placement_group_count = group_counts[id],
                                                             .is_fenced = fenced_nodes.contains(id)});
    const NodeReport* report = observations.FindReport(id);
    if (report == nullptr) {
      if (heartbeat != nullptr) entry.report = heartbeat->report;
      entry.info.is_live &= !observations.check_errors.contains(id);
      continue;
    }
    entry.report = *report;
    if (node.kind != NodeKind::kStore) continue;
    status.capacity_bytes += report->capacity_bytes;
    status.used_bytes += report->used_bytes;
  }
}

void AddGroups(const CatalogReplica& replica, const Observations& observations, ClusterStatus& status) {
  const CatalogState& state = replica.state();
  std::map<GroupId, uint32_t> volume_counts;
  for (const auto& [name, id] : state.volume_names) ++volume_counts[state.volumes.at(id).info.group];
  for (const auto& [id, group] : state.topology.groups) {
    GroupOverview& overview = status.groups.emplace_back(GroupOverview{group, {.group = id}, volume_counts[id]});
    const auto find_report = [&](NodeId node) { return observations.FindReport(node); };
    if (id == kCatalogGroup) {
      overview.status = replica.group().GetStatus();
    } else if (const GroupStatus* leader_status = FindLeaderStatus(group, find_report)) {
      overview.status = *leader_status;
    }
  }
}

void CountPlacementGroupStates(const Topology& topology, const Observations& observations, ClusterStatus& status) {
  for (const PlacementGroup& group : topology.placement_groups) {
    if (group.is_closed && group.stores.empty()) {
      continue;
    }
    ++status.placement_group_count;
    status.changing_placement_group_count += !group.previous_stores.empty();
    status.degraded_placement_group_count +=
        std::ranges::any_of(group.stores, [&](NodeId id) { return observations.IsDown(topology.nodes.at(id)); });
  }
}

}  // namespace

Task<Result<ClusterStatus>> CollectClusterStatus(CatalogReplica& replica, NodeMonitor& monitor,
                                                 GetClusterStatusRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica.ConfirmLeadership());
  Observations observations;
  TaskGroup checks;
  for (const auto& [id, node] : replica.state().topology.nodes) {
    if (node.state == NodeState::kRemoved) continue;
    const NodeHeartbeat* heartbeat = monitor.FindRecentHeartbeat(id);
    if (heartbeat != nullptr) observations.checks[id] = {heartbeat->report};
    if (heartbeat == nullptr || !heartbeat->topology_version) observations.nodes_without_topology.insert(id);
    // Waiting for a node that is known to be down would only delay the answer.
    if (request.checks_nodes && (node.is_live || heartbeat != nullptr)) {
      checks.Spawn(CheckNode(replica, monitor, node, observations));
    }
  }
  if (request.checks_nodes || request.checks_volumes) {
    checks.Spawn(DiagnoseVolumes(replica, kNodeCheckDuration, observations.volume_problems));
  }
  co_await checks.Join();
  ROWAN_CO_RETURN_IF_ERROR(replica.CheckLeadership());

  const Topology& topology = replica.state().topology;
  ClusterStatus status{.topology_version = topology.version, .available_bytes = monitor.UpdateAvailableBytes()};
  AddNodes(topology, monitor, observations, status);
  AddGroups(replica, observations, status);
  CountPlacementGroupStates(topology, observations, status);
  status.findings = DiagnoseCluster(replica.state(), observations, status);
  for (const Problem& problem : status.findings) {
    if (problem.severity > Severity::kNotice) status.problems.push_back(problem.description);
  }
  status.is_healthy = status.problems.empty();
  co_return status;
}

}  // namespace rowan
