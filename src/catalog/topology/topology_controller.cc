#include "catalog/topology/topology_controller.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/topology/class_projection.h"
#include "catalog/topology/cluster_layout.h"
#include "catalog/topology/fence_inheritance.h"
#include "catalog/topology/placement.h"
#include "catalog/topology/planned_stops.h"
#include "catalog/topology/replacement_history.h"
#include "cluster/topology_change.h"
#include "payload/storage_classes.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kAnnouncementInterval = 5s;

// A node that has not reported to a new leader keeps its liveness until the timeout.
std::vector<NodeInfo> FindLivenessChanges(const CatalogReplica& replica, const NodeMonitor& monitor) {
  std::vector<NodeInfo> changed_nodes;
  for (const auto& [id, node] : replica.state().topology.nodes) {
    const bool has_changed = node.is_live ? monitor.GetSilence(id) >= replica.options().liveness_timeout
                                          : monitor.FindRecentHeartbeat(id) != nullptr;
    if (has_changed && node.state != NodeState::kRemoved) changed_nodes.emplace_back(node).is_live = !node.is_live;
  }
  return changed_nodes;
}

// Waits for the live members to open the group, because from then on a member without state must join as a learner.
std::vector<GroupInfo> FindStartedGroups(const Topology& topology, const NodeMonitor& monitor) {
  const auto find_report = [&](NodeId node) { return monitor.FindRecentReport(node); };
  std::vector<GroupInfo> started_groups;
  for (const auto& [id, group] : topology.groups) {
    if (group.has_started || FindLeaderStatus(group, find_report) == nullptr) continue;
    const auto is_opening = [&](const GroupMember& member) {
      return topology.nodes.at(member.node).is_live && FindGroupStatus(find_report(member.node), group.id) == nullptr;
    };
    if (std::ranges::none_of(group.members, is_opening)) started_groups.emplace_back(group).has_started = true;
  }
  return started_groups;
}

// After an outage of many failure domains the stores return one by one, so their silence counts only from its end.
class OutageTracker {
 public:
  Duration UpdateTimeSinceOutage(const Topology& topology, TimePoint now) {
    if (std::exchange(version_, topology.version) != topology.version) {
      is_outage_ = CountDownFailureDomains(topology) > kMaxRepairedDomainCount;
    }
    if (is_outage_) last_outage_time_ = now;
    return last_outage_time_ ? now - *last_outage_time_ : Duration::max();
  }

 private:
  LogIndex version_;
  bool is_outage_ = false;
  std::optional<TimePoint> last_outage_time_;
};

// Stores that are added together start one by one, and planning for each count would add needless layouts and moves.
class JoinTracker {
 public:
  Duration UpdateTimeSinceJoin(const Topology& topology, TimePoint now) {
    const size_t count = std::ranges::count_if(topology.nodes, [](const auto& entry) {
      return entry.second.kind == NodeKind::kStore && entry.second.is_live;
    });
    if (std::exchange(live_store_count_, count) < count) last_join_time_ = now;
    return now - last_join_time_;
  }

 private:
  size_t live_store_count_ = 0;
  TimePoint last_join_time_;
};

// True if all data is on active stores, so that their reports cover it.
bool IsPlacementSettled(const Topology& topology) {
  const auto is_active = [&](NodeId store) { return topology.nodes.at(store).state == NodeState::kActive; };
  return std::ranges::all_of(topology.placement_groups, [&](const PlacementGroup& group) {
    return group.previous_stores.empty() && std::ranges::all_of(group.stores, is_active);
  });
}

StoreObservations ObserveStores(const CatalogReplica& replica, const NodeMonitor& monitor, const Topology& topology,
                                Duration time_since_outage, Duration time_since_join) {
  StoreObservations observations{.are_stores_stable = time_since_join >= replica.options().liveness_timeout};
  uint64_t used_bytes = 0;
  uint64_t active_capacity_bytes = 0;
  std::set<std::string_view> failed_domains;  // Also of stores that have been replaced in all their groups.
  // A group that is closed for too low a fill cannot reopen, so reports that predate the topology do not count.
  bool is_fill_known = IsPlacementSettled(topology);
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind != NodeKind::kStore) continue;
    if (std::min(monitor.GetSilence(id), time_since_outage) >= replica.options().store_replacement_timeout) {
      observations.failed_stores.insert(id);
      if (GetRemainingPlannedStop(replica, id) > Duration::zero()) observations.expected_stores.insert(id);
      if (node.state == NodeState::kActive) failed_domains.insert(node.failure_domain);
    }
    const NodeHeartbeat* heartbeat = monitor.FindRecentHeartbeat(id);
    const bool is_active = node.state == NodeState::kActive;
    is_fill_known &= !is_active || (heartbeat != nullptr && heartbeat->report.capacity_bytes > 0 &&
                                    heartbeat->topology_version == topology.version);
    if (heartbeat == nullptr) continue;
    const NodeReport& report = heartbeat->report;
    used_bytes += report.used_bytes;
    if (is_active) {
      active_capacity_bytes += report.capacity_bytes;
      const uint64_t tenths = std::min<uint64_t>(report.used_bytes / (report.capacity_bytes / 10 + 1) + 1, 10);
      observations.fill_tenths = std::max(observations.fill_tenths, static_cast<uint32_t>(tenths));
    }
    if (report.nominal_capacity_bytes != 0) observations.capacities[id] = report.nominal_capacity_bytes;
    const bool is_opening_log = report.nominal_capacity_bytes == 0 && report.capacity_bytes == 0;
    observations.are_stores_stable &= !is_opening_log;
    if (report.used_bytes > report.capacity_bytes / 100 * kFullStorePercent) observations.full_stores.insert(id);
    if (report.is_disk_unwritable) observations.unwritable_stores.insert(id);
    for (const PlacementGroupId group : report.emptied_groups) observations.emptied_stores[group].insert(id);
    for (const FilledEpoch& filled : report.filled_epochs) {
      const uint64_t index = filled.placement_group.value() - 1;
      if (index < topology.placement_groups.size() && topology.placement_groups[index].epoch == filled.epoch) {
        observations.filled_stores[filled.placement_group].insert(id);
      }
    }
  }
  if (!is_fill_known) observations.fill_tenths = 10;
  observations.lacks_room_for_repair =
      (failed_domains.size() > 1 || (!observations.failed_stores.empty() && CountDownFailureDomains(topology) > 1)) &&
      EstimateRepairGrowth(topology) * static_cast<double>(used_bytes) >
          static_cast<double>(active_capacity_bytes) * kFullStorePercent / 100;
  return observations;
}

// Plans the placement groups of one storage class.
class ClassPlanner {
 public:
  // Adds to `changes`, which has those of the classes before `storage_class`.
  void PlanChanges(const CatalogReplica& replica, const NodeMonitor& monitor, const std::string& storage_class,
                   TimePoint now, PlacementChanges& changes) {
    const Topology& topology = replica.state().topology;
    if (projection_.version != topology.version) projection_ = ProjectStorageClass(topology, storage_class);
    const Duration time_since_outage = outages_.UpdateTimeSinceOutage(projection_, now);
    const Duration time_since_join = joins_.UpdateTimeSinceJoin(projection_, now);
    auto input =
        std::pair(topology.version, ObserveStores(replica, monitor, projection_, time_since_outage, time_since_join));
    input.second.reversible_replacements = replacements_.Update(projection_, monitor);
    // Two classes would give their new groups the same ids.
    const bool has_new_groups = !changes.empty() && changes.rbegin()->first.value() > topology.placement_groups.size();
    if (input == settled_input_ || has_new_groups) return;
    const CatalogOptions& options = replica.options();
    PlacementChanges planned =
        PlanPlacementChanges(projection_, input.second,
                             {options.max_repairs_per_store, options.max_balancing_moves_per_store,
                              options.placement_group_count, /*may_close_all_groups=*/!storage_class.empty()});
    if (planned.empty()) settled_input_ = std::move(input);
    for (auto& [id, group] : planned) group.storage_class = storage_class;
    changes.merge(planned);
  }

 private:
  Topology projection_;
  // The last input for which planning found nothing to do; an idle cluster does not plan again.
  std::pair<LogIndex, StoreObservations> settled_input_;
  OutageTracker outages_;
  JoinTracker joins_;
  ReplacementHistory replacements_;
};

// A crash after the restart is no planned stop.
Task<> ForgetEndedStops(CatalogReplica& replica, const NodeMonitor& monitor) {
  TaskGroup proposals;
  const auto forget_stop = [&](NodeId store) -> Task<> {
    std::ignore = co_await replica.Propose(RecordStoreStopCommand{store, /*is_stopped=*/false});
  };
  for (const auto& [store, stop_time] : std::map(replica.state().store_stop_times)) {
    const NodeHeartbeat* heartbeat = monitor.FindHeartbeat(store);
    if (heartbeat != nullptr && !heartbeat->is_stopping) proposals.Spawn(forget_stop(store));
  }
  co_await proposals.Join();
}

void LogChange(const TopologyChange& change) {
  for (const NodeInfo& node : change.nodes) LogInfo("node {} is {}", node.name, node.is_live ? "live" : "not live");
  if (change.placement_groups.empty()) return;
  const size_t finished_count = std::ranges::count_if(
      change.placement_groups, [](const auto& entry) { return entry.second.previous_stores.empty(); });
  LogInfo("placement group changes: {} started, {} finished or new", change.placement_groups.size() - finished_count,
          finished_count);
}

}  // namespace

Task<Status> InitializeTopology(CatalogReplica& replica) {
  if (replica.state().topology.version) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(TopologyChange change,
                            MakeInitialTopology(replica.options(), replica.runtime().GetRandom()));
  const Status status = co_await replica.ProposeUntilApplied(ChangeTopologyCommand{.change = std::move(change)});
  co_return replica.state().topology.version ? Status() : status;
}

Task<> RunCatalogAnnouncer(CatalogReplica& replica) {
  while (true) {
    co_await replica.runtime().Sleep(kAnnouncementInterval);
    const Topology& topology = replica.state().topology;
    const AnnounceCatalogRequest request{GetMemberAddresses(topology, kCatalogGroup)};
    std::vector<Address> addresses;
    for (const auto& [id, node] : topology.nodes) {
      if (!node.is_live && node.state != NodeState::kRemoved) addresses.push_back(node.address);
    }
    std::vector<Task<Result<Empty>>> calls;
    calls.reserve(addresses.size());
    for (const Address& address : addresses) {
      calls.push_back(replica.context().rpc_client.Call(address, request, kTopologyPropagationTimeout));
    }
    co_await RunAll(std::move(calls));
  }
}

Task<> RunTopologyController(CatalogReplica& replica, NodeMonitor& monitor) {
  Runtime& runtime = replica.runtime();
  std::map<std::string, ClassPlanner> planners;
  while (true) {
    co_await ForgetEndedStops(replica, monitor);
    monitor.UpdateAvailableBytes();
    // No other command changes a group that has not started, so these stay current during the suspension.
    std::vector<GroupInfo> started_groups =
        co_await CopyFences(replica, monitor, FindStartedGroups(replica.state().topology, monitor));
    const Topology& topology = replica.state().topology;
    TopologyChange change{.nodes = FindLivenessChanges(replica, monitor), .groups = std::move(started_groups)};
    for (const std::string& storage_class : ListStoreClasses(topology)) {
      planners[storage_class].PlanChanges(replica, monitor, storage_class, runtime.Now(), change.placement_groups);
    }

    const TimePoint next_pass_time = runtime.Now() + CatalogOptions::kTopologyChangeInterval;
    if (!change.nodes.empty() || !change.groups.empty() || !change.placement_groups.empty()) {
      if ((co_await replica.Propose(ChangeTopologyCommand{topology.version, change})).ok()) LogChange(change);
    }
    if (std::ranges::all_of(replica.state().topology.groups, [](auto& entry) { return entry.second.has_started; })) {
      co_await runtime.Sleep(std::max(Duration(), next_pass_time - runtime.Now()));
    } else {
      co_await WaitUntil(runtime, monitor.group_status_received(), next_pass_time);
    }
  }
}

}  // namespace rowan
