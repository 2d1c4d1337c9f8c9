#include "catalog/status/cluster_status.h"

#include <algorithm>

#include "catalog/state/catalog_commands.h"
#include "catalog/status/diagnosis.h"
#include "catalog/status/volume_diagnosis.h"
#include "catalog/topology/class_projection.h"
#include "catalog/topology/fence_inheritance.h"
#include "catalog/topology/node_dependencies.h"
#include "catalog/topology/placement.h"
#include "catalog/topology/planned_stops.h"
#include "cluster/topology_change.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr Duration kCheckTimeout = kNodeCheckDuration + 1s;
constexpr Duration kStoreReportTimeout = 1s;
constexpr Duration kStoreReportPollInterval = 20ms;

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
  }
}

void AddStorageClasses(const Topology& topology, const NodeMonitor& monitor, const Observations& observations,
                       ClusterStatus& status) {
  for (const std::string& name : ListStoreClasses(topology)) {
    StorageClassStatus& entry = status.storage_classes.emplace_back(name);
    const auto is_open = [&](const PlacementGroup& group) { return group.storage_class == name && !group.is_closed; };
    if (std::ranges::any_of(topology.placement_groups, is_open)) {
      entry.data_fragment_count = GetCurrentDataFragmentCount(topology, name);
      entry.available_bytes = monitor.MeasureClassSpace(name).available_bytes;
    }
    for (const auto& [id, node] : topology.nodes) {
      if (!IsStoreOfClass(node, name) || node.state == NodeState::kRemoved) continue;
      ++entry.store_count;
      if (const NodeReport* report = observations.FindReport(id)) {
        entry.capacity_bytes += report->capacity_bytes;
        entry.used_bytes += report->used_bytes;
      }
    }
  }
  status.capacity_bytes = status.storage_classes.front().capacity_bytes;
  status.used_bytes = status.storage_classes.front().used_bytes;
  for (const PlacementGroup& group : topology.placement_groups) {
    if (group.is_bucket && !group.is_closed) {
      status.storage_classes.push_back({group.storage_class, /*is_bucket=*/true});
    }
  }
}

void AddGroups(const CatalogReplica& replica, const Observations& observations, ClusterStatus& status) {
  const CatalogState& state = replica.state();
  std::map<GroupId, uint32_t> volume_counts;
  for (const auto& [name, id] : state.volume_names) ++volume_counts[state.volumes.at(id).info.group];
  for (const auto& [id, group] : state.topology.groups) {
    GroupOverview& overview = status.groups.emplace_back(GroupOverview{group, {.group = id}, volume_counts[id]});
    const auto find_report = [&](NodeId node) { return observations.FindReport(node); };
    // A draining server is no longer a desired member, but may still lead.
    GroupInfo candidates = group;
    for (const NodeStatus& node : status.nodes) {
      if (node.info.state == NodeState::kDraining) candidates.members.push_back({node.info.id});
    }
    if (id == kCatalogGroup) {
      overview.status = replica.group().GetStatus();
    } else if (const GroupStatus* leader_status = FindLeaderStatus(candidates, find_report)) {
      overview.status = *leader_status;
    }
  }
}

void AddMaintenance(const CatalogReplica& replica, const NodeMonitor& monitor, ClusterStatus& status) {
  for (NodeStatus& node : status.nodes) {
    const NodeId id = node.info.id;
    node.maintenance_duration = GetRemainingMaintenance(replica, id);
    const NodeHeartbeat* heartbeat = monitor.FindRecentHeartbeat(id);
    if (node.maintenance_duration == Duration::zero() || heartbeat == nullptr) continue;
    const auto is_led = [&](const GroupOverview& group) { return group.status.leader == id; };
    const bool serves_hosts = node.info.kind == NodeKind::kGateway || node.info.kind == NodeKind::kSite;
    node.has_handed_over = serves_hosts ? heartbeat->has_redirected_hosts : std::ranges::none_of(status.groups, is_led);
  }
}

void CountPlacementGroupStates(const Topology& topology, const Observations& observations, ClusterStatus& status) {
  for (const PlacementGroup& group : topology.placement_groups) {
    if (group.stores.empty()) {
      continue;
    }
    ++status.placement_group_count;
    status.changing_placement_group_count += !group.previous_stores.empty();
    status.degraded_placement_group_count +=
        std::ranges::any_of(group.stores, [&](NodeId id) { return observations.IsDown(topology.nodes.at(id)); });
  }
}

Task<Result<Observations>> ObserveNodes(CatalogReplica& replica, const NodeMonitor& monitor, bool checks_nodes,
                                        bool checks_volumes) {
  ROWAN_CO_RETURN_IF_ERROR(co_await replica.ConfirmLeadership());
  Observations observations;
  TaskGroup checks;
  for (const auto& [id, node] : replica.state().topology.nodes) {
    if (node.state == NodeState::kRemoved) continue;
    const NodeHeartbeat* heartbeat = monitor.FindRecentHeartbeat(id);
    if (heartbeat != nullptr) observations.checks[id] = {heartbeat->report};
    if (heartbeat == nullptr || !heartbeat->topology_version) observations.nodes_without_topology.insert(id);
    if (const Duration duration = GetRemainingPlannedStop(replica, id); duration > Duration::zero()) {
      observations.planned_stops[id] = duration;
    }
    // Waiting for a node that is known to be down would only delay the answer.
    if (checks_nodes && (node.is_live || heartbeat != nullptr)) {
      checks.Spawn(CheckNode(replica, monitor, node, observations));
    }
  }
  if (checks_volumes) {
    checks.Spawn(DiagnoseVolumes(replica, kNodeCheckDuration, observations.volume_problems));
  }
  co_await checks.Join();
  ROWAN_CO_RETURN_IF_ERROR(replica.CheckLeadership());
  co_return observations;
}

ClusterStatus SummarizeObservations(const CatalogReplica& replica, NodeMonitor& monitor,
                                    const Observations& observations) {
  const Topology& topology = replica.state().topology;
  ClusterStatus status{.topology_version = topology.version, .available_bytes = monitor.UpdateAvailableBytes()};
  AddNodes(topology, monitor, observations, status);
  AddStorageClasses(topology, monitor, observations, status);
  AddGroups(replica, observations, status);
  AddMaintenance(replica, monitor, status);
  CountPlacementGroupStates(topology, observations, status);
  return status;
}

// Completes when every live store has reported its sizes again, or after kStoreReportTimeout. A store that is still
// opening its objects reports none.
Task<> WaitForStoreReports(CatalogReplica& replica, const NodeMonitor& monitor) {
  Runtime& runtime = replica.runtime();
  const TimePoint start_time = runtime.Now();
  const auto is_outdated = [&](const auto& entry) {
    const NodeHeartbeat* heartbeat = monitor.FindHeartbeat(entry.first);
    return entry.second.kind == NodeKind::kStore && entry.second.is_live && entry.second.state != NodeState::kRemoved &&
           (heartbeat == nullptr || heartbeat->receive_time < start_time ||
            (heartbeat->report.capacity_bytes == 0 && heartbeat->report.nominal_capacity_bytes == 0));
  };
  while (runtime.Now() < start_time + kStoreReportTimeout &&
         std::ranges::any_of(replica.state().topology.nodes, is_outdated)) {
    co_await runtime.Sleep(kStoreReportPollInterval);
  }
}

// The factor by which the stored bytes can grow because too few failure domains remain for the layout without `store`.
// The reports do not tell coded objects from copies, so all count as coded if any volume is.
double EstimateRecodingGrowth(const CatalogState& state, NodeId store) {
  const Topology topology = ProjectStorageClass(state.topology, state.topology.nodes.at(store).storage_class);
  std::set<std::string_view> domains;
  for (const auto& [id, node] : topology.nodes) {
    if (id != store && node.state == NodeState::kActive) {
      domains.insert(node.failure_domain);
    }
  }
  const auto is_coded = [](const auto& entry) { return entry.second.info.redundancy == Redundancy::kAuto; };
  if (std::ranges::none_of(state.volumes, is_coded)) return 1;
  size_t new_count = GetCurrentDataFragmentCount(topology);
  if (new_count + kParityFragmentCount > domains.size()) {
    // The new layout leaves one domain spare.
    const size_t unused_count = kParityFragmentCount + 1;
    new_count = std::max(domains.size(), unused_count + 1) - unused_count;
  }
  // The groups that an earlier drain has closed may not be empty yet.
  size_t present_count = new_count;
  for (const PlacementGroup& group : topology.placement_groups) {
    if (group.stores.size() > (group.is_closed ? 0 : domains.size())) {
      present_count = std::max<size_t>(present_count, group.data_fragment_count);
    }
  }
  return ComputeRecodingGrowth(present_count, new_count);
}

// A class that would keep fewer than kCopyCount failure domains ends, so it must be unused.
Status CheckClassSurvivesOrIsUnused(const CatalogState& state, const Observations& observations,
                                    const NodeInfo& store) {
  const std::string& storage_class = store.storage_class;
  if (storage_class.empty() || store.state != NodeState::kActive) return {};
  Topology topology = ProjectStorageClass(state.topology, storage_class);
  topology.nodes.at(store.id).state = NodeState::kDraining;
  if (CountActiveFailureDomains(topology, {}) >= kCopyCount) return {};
  const auto refuse = [&](std::string reason) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "without {}, class {} would have fewer than {} failure domains, and {}; add a replacement first, "
                     "or run `rowan volume set --cold-class none`, `rowan volume recall` and `rowan gc`",
                     store.name, storage_class, kCopyCount, reason);
  };
  for (const auto& [name, id] : state.volume_names) {
    const std::optional<ColdPolicy>& policy = state.volumes.at(id).info.cold_policy;
    if (policy && policy->storage_class == storage_class) return refuse(fmt::format("volume {:?} uses it", name));
  }
  for (const auto& [id, group_count] : CountPlacementGroups(topology)) {
    const NodeReport* report = observations.FindReport(id);
    if (report != nullptr && report->used_bytes == 0 && report->capacity_bytes > 0) continue;
    return refuse(fmt::format("{} may have data", topology.nodes.at(id).name));
  }
  return {};
}

}  // namespace

Task<Status> CheckNodeMayLeave(CatalogReplica& replica, NodeMonitor& monitor, std::string name, NodeState state) {
  const NodeInfo* node = FindNodeByName(replica.state().topology, name);
  // The last heartbeat of a voter does not show that it has just failed.
  const bool checks_nodes = node != nullptr && node->kind == NodeKind::kMeta && state == NodeState::kRemoved;
  // Nor does that of a store show the latest writes, or the end of its drain. A new leader has none at all.
  if (node != nullptr && node->kind == NodeKind::kStore &&
      (state == NodeState::kDraining || (node->state == NodeState::kDraining && node->is_live))) {
    co_await WaitForStoreReports(replica, monitor);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Observations observations,
                            co_await ObserveNodes(replica, monitor, checks_nodes, /*checks_volumes=*/false));
  const Topology& topology = replica.state().topology;
  ROWAN_CO_RETURN_IF_ERROR(PlanNodeStateChange(topology, name, state));
  const NodeId id = FindNodeByName(topology, name)->id;
  ROWAN_CO_RETURN_IF_ERROR(CheckClassSurvivesOrIsUnused(replica.state(), observations, topology.nodes.at(id)));
  const ClusterStatus status = SummarizeObservations(replica, monitor, observations);
  const NodeDependencies dependencies(status, observations.ListDownNodes(topology));
  if (state == NodeState::kRemoved) {
    ROWAN_CO_RETURN_IF_ERROR(dependencies.CheckRemoval(id));
    if (!observations.ListDownNodes(topology).contains(id)) co_return Status();
  }
  co_return dependencies.CheckDrain(id, EstimateRecodingGrowth(replica.state(), id));
}

Task<Result<ClusterStatus>> CollectClusterStatus(CatalogReplica& replica, NodeMonitor& monitor,
                                                 GetClusterStatusRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(
      const Observations observations,
      co_await ObserveNodes(replica, monitor, request.checks_nodes, request.checks_nodes || request.checks_volumes));
  ClusterStatus status = SummarizeObservations(replica, monitor, observations);
  // A draining store counts the groups that still depend on it, so that 0 means that it may be removed.
  const NodeDependencies dependencies(status, observations.ListDownNodes(replica.state().topology));
  for (NodeStatus& node : status.nodes) {
    if (node.info.kind == NodeKind::kStore && node.info.state == NodeState::kDraining &&
        !observations.IsDown(node.info)) {
      node.placement_group_count = dependencies.CountDependentGroups(node.info.id);
    }
  }
  status.findings = DiagnoseCluster(replica.state(), observations, status);
  for (const Problem& problem : status.findings) {
    if (problem.severity > Severity::kNotice) status.problems.push_back(problem.description);
  }
  status.is_healthy = status.problems.empty();
  co_return status;
}

}  // namespace rowan
