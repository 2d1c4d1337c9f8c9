#include "catalog/status/diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/quantities.h"
#include "catalog/state/catalog_commands.h"
#include "catalog/topology/class_projection.h"
#include "catalog/topology/cluster_layout.h"
#include "catalog/topology/node_dependencies.h"
#include "catalog/topology/node_monitor.h"
#include "catalog/topology/placement.h"
#include "cluster/site_channels.h"
#include "cluster/slow_nodes.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr size_t kMaxListedNames = 4;
// Leaves time to order disks, and room to repair a lost store.
constexpr uint64_t kCapacityWarningPercent = 80;

std::string JoinNames(std::span<const std::string> names) {
  if (names.size() <= kMaxListedNames) return fmt::to_string(fmt::join(names, ", "));
  return fmt::format("{} and {} more", JoinNames(names.first(kMaxListedNames)), names.size() - kMaxListedNames);
}

Duration ComputeLowerMedian(std::vector<Duration> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

int64_t CountMinutes(Duration duration) { return std::chrono::ceil<std::chrono::minutes>(duration).count(); }

class Diagnosis {
 public:
  Diagnosis(const CatalogState& state, const Observations& observations, const ClusterStatus& status)
      : state_(state), observations_(observations), status_(status), observed_topology_(state.topology) {
    for (auto& [id, node] : observed_topology_.nodes) node.is_live = !observations.IsDown(node);
  }

  std::vector<Problem> ListProblems() && {
    CheckGateways();
    CheckSites();
    for (const NodeStatus& node : status_.nodes) CheckNode(node);
    for (const GroupOverview& group : status_.groups) CheckGroup(group);
    CheckCells();
    CheckPlacementGroups();
    CheckStorageClasses();
    CheckLinks(&NodeCheck::unreachable_nodes, "cannot reach");
    CheckLinks(&NodeCheck::lossy_nodes, "lost packets to");
    CheckRoundTripTimes();
    CheckUpgrade();
    CheckCapacity();
    std::ranges::copy(observations_.volume_problems, std::back_inserter(problems_));
    std::vector<Problem> sorted_problems;
    for (const Severity severity : {kDataAtRisk, kUnavailable, kDegraded, kNotice}) {
      std::ranges::copy_if(problems_, std::back_inserter(sorted_problems),
                           [&](const Problem& problem) { return problem.severity == severity; });
    }
    return sorted_problems;
  }

 private:
  using enum Severity;

  template <typename... Arguments>
  void AddProblem(Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    problems_.push_back({severity, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
  const NodeInfo& GetNode(NodeId id) const { return state_.topology.nodes.at(id); }

  bool HasReportedProblem(std::string_view text) const {
    return std::ranges::any_of(observations_.checks, [&](const auto& entry) {
      return std::ranges::any_of(entry.second.report.problems,
                                 [&](const std::string& problem) { return problem.find(text) != std::string::npos; });
    });
  }

  // It names `node remove` only if that would succeed.
  std::string GetAdviceForDownNode(const NodeInfo& node) const {
    const std::string& name = node.name;
    // The catalog does not know the serials of the nodes, but their peers report a revoked one (PeerDirectory).
    if (HasReportedProblem(fmt::format("{} at {} has the revoked certificate", name, node.address))) {
      return fmt::format("its certificate is revoked, so run `rowan node restore {}` for a new one, or remove it",
                         name);
    }
    if (node.kind == NodeKind::kStore && HasReportedProblem("is still refilling")) {
      return "start it, because it may have the only copies of what another store is refilling";
    }
    if (!dependencies_.CheckRemoval(node.id).ok()) return "start it";
    const Result<TopologyChange> removal = PlanNodeStateChange(observed_topology_, name, NodeState::kRemoved);
    if (removal.ok()) return fmt::format("start it, or run `rowan node remove {}`", name);
    if (removal.code() == ErrorCode::kBusy) return "start it";
    return fmt::format("start it, or add a replacement with `rowan node add` and then run `rowan node remove {}`",
                       name);
  }

  void CheckGateways() {
    size_t gateway_count = 0;
    size_t running_count = 0;
    std::vector<std::string> fenced_names;
    for (const NodeStatus& node : status_.nodes) {
      if (node.info.kind != NodeKind::kGateway) continue;
      ++gateway_count;
      if (node.info.state != NodeState::kActive || observations_.IsDown(node.info)) continue;
      ++running_count;
      if (node.is_fenced) fenced_names.push_back(node.info.name);
    }
    if (gateway_count > 0 && running_count == 0) {
      AddProblem(kUnavailable,
                 "no gateway is in service, so no live volume can be read or written; start or add a gateway");
    } else if (running_count > 0 && fenced_names.size() == running_count) {
      AddProblem(kUnavailable, "every running gateway is fenced, so all writes fail; run `rowan gateway unfence {}`",
                 fenced_names.front());
    }
  }

  void CheckSites() {
    const auto is_serving_site = [&](const NodeStatus& node) {
      return node.info.kind == NodeKind::kSite && node.info.state == NodeState::kActive &&
             !observations_.IsDown(node.info);
    };
    const auto has_release = [](const auto& entry) { return !entry.second.releases.empty(); };
    if (std::ranges::any_of(state_.channels, has_release) && std::ranges::none_of(status_.nodes, is_serving_site)) {
      AddProblem(kUnavailable, "no site is in service, so no release can be read; start or add a site");
      return;
    }
    for (const auto& [name, channel] : state_.channels) {
      const auto serves_channel = [&](const NodeStatus& node) {
        return is_serving_site(node) && CarriesChannel(state_.topology, node.info.id, name);
      };
      if (!channel.GetCurrentNumber() || std::ranges::any_of(status_.nodes, serves_channel)) continue;
      AddProblem(
          kUnavailable,
          "no site in service carries channel {:?}, so it cannot be read; start one, or run `rowan node set SITE "
          "--channels`",
          name);
    }
  }

  void CheckUpgrade() {
    const auto is_ahead = [&](const NodeStatus& node) {
      return node.report.max_feature_version > state_.topology.feature_version;
    };
    if (!std::ranges::all_of(status_.nodes, is_ahead)) return;
    AddProblem(kNotice,
               "every node has been upgraded; to enable the new features for good, run `rowan cluster upgrade`");
  }

  void CheckCapacity() {
    const uint64_t used_percent =
        status_.capacity_bytes < 100 ? 0 : status_.used_bytes / (status_.capacity_bytes / 100);
    if (used_percent < kCapacityWarningPercent) return;
    AddProblem(
        kNotice,
        "the stores are {}% full, with room for {} of new data; add stores, or purge deleted volumes and snapshots",
        std::min<uint64_t>(used_percent, 100), FormatSize(status_.available_bytes));
    problems_.back().kind = ProblemKind::kStoresFull;
  }

  void CheckNode(const NodeStatus& node) {
    const std::string& name = node.info.name;
    if (node.is_fenced) AddProblem(kNotice, "{0} accepts no writes until you run `rowan gateway unfence {0}`", name);
    if (node.info.state == NodeState::kDraining && dependencies_.CountDependentGroups(node.info.id) == 0) {
      AddProblem(kNotice, "{0} has been taken out of service; finish with `rowan node remove {0}`", name);
    }
    const auto error = observations_.check_errors.find(node.info.id);
    const bool has_error = error != observations_.check_errors.end();
    const NodeReport* report = observations_.FindReport(node.info.id);
    if (node.maintenance_duration > Duration::zero()) {
      AddProblem(kNotice, "{0} is in maintenance for another {1} min, or until you run `rowan maintenance end {0}`",
                 name, CountMinutes(node.maintenance_duration));
    }
    if (report == nullptr) {
      if (const auto stop = observations_.planned_stops.find(node.info.id); stop != observations_.planned_stops.end()) {
        return AddProblem(
            kDegraded, "{} has been stopped on purpose; start it{}", name,
            node.info.kind == NodeKind::kStore
                ? fmt::format(" within {} min, or its data is copied elsewhere", CountMinutes(stop->second))
                : "");
      }
      if (has_error) {
        return AddProblem(kDegraded, "{} does not answer ({}); {}", name, error->second,
                          GetAdviceForDownNode(node.info));
      }
      if (!node.has_reported && node.info.is_live) return AddProblem(kDegraded, "{} has not reported yet", name);
      return AddProblem(kDegraded, "{} has been silent for at least {:.0f} s; {}", name,
                        ConvertToSeconds(node.report_age), GetAdviceForDownNode(node.info));
    }
    if (has_error) {
      AddProblem(kDegraded,
                 "{} sends heartbeats, but does not answer the catalog's leader ({}); check the network between them",
                 name, error->second);
    }
    if (!node.info.is_live || observations_.nodes_without_topology.contains(node.info.id)) {
      AddProblem(kDegraded, "{} is starting", name);
    }
    for (const Problem& problem : CombineProblems(report->problems, report->problem_severities)) {
      AddProblem(problem.severity, "{}: {}", name, problem.description);
    }
  }

  void CheckGroup(const GroupOverview& group) {
    const GroupId id = group.info.id;
    const std::string name = id == kCatalogGroup ? "the catalog" : fmt::format("shard {}", id);
    const NodeId leader = group.status.leader;
    const auto is_running = [&](NodeId voter) { return !observations_.IsDown(GetNode(voter)); };
    // A leader takes a second to notice that it has lost its quorum.
    if (!leader || 2 * std::ranges::count_if(group.status.voters, is_running) <= std::ssize(group.status.voters)) {
      AddProblem(kUnavailable,
                 "{} has no leader, so its {} volumes cannot be read or written; a majority of the meta servers of "
                 "cell {} must run",
                 name, group.volume_count, group.info.cell);
    } else if (!group.info.has_started) {
      AddProblem(kDegraded, "{} is starting", name);
    } else if (group.status.voters.size() > group.info.members.size()) {
      AddProblem(kDegraded, "{} is removing a member; keep its meta servers running", name);
    }
    CheckWitnesses(group, name);
    for (const GroupMember& member : group.info.members) {
      const NodeReport* report = observations_.FindReport(member.node);
      if (report == nullptr) continue;  // Reported as the node's problem.
      const std::string& member_name = GetNode(member.node).name;
      const GroupStatus* status = FindGroupStatus(report, id);
      if (status != nullptr && !status->blocked_reason.empty()) {
        AddProblem(kDegraded, "{} does not vote in {}: {}", member_name, name, status->blocked_reason);
      } else if (status == nullptr || (leader && std::ranges::count(group.status.voters, member.node) == 0)) {
        AddProblem(kDegraded, "{} is joining {}", member_name, name);
      } else if (leader && !status->leader) {
        AddProblem(kDegraded, "{} does not hear {}, which leads {}; check the network between them", member_name,
                   GetNode(leader).name, name);
      }
    }
  }

  void CheckWitnesses(const GroupOverview& group, const std::string& name) {
    const auto format_names = [&](const std::vector<NodeId>& stores) {
      return fmt::to_string(
          fmt::join(stores | std::views::transform([&](NodeId id) { return GetNode(id).name; }), ", "));
    };
    for (const GroupMember& member : group.info.members) {
      const GroupStatus* status = FindGroupStatus(observations_.FindReport(member.node), group.info.id);
      if (status == nullptr || !status->is_waiting_for_witnesses) continue;
      return AddProblem(kUnavailable,
                        "{} lacks a meta server and waits for its witnesses; start most of the stores {}, or all meta "
                        "servers of cell {}",
                        name, format_names(status->witnesses), group.info.cell);
    }
    if (!group.status.lacks_witnesses) return;
    if (group.status.silent_witnesses.empty()) {
      AddProblem(kDegraded, "{} has no witnesses yet; all meta servers of cell {} and most stores must run", name,
                 group.info.cell);
    } else {
      AddProblem(kDegraded,
                 "{} does not hear its witnesses {}, so it needs every meta server of cell {}; start those stores, or "
                 "check their disks and links",
                 name, format_names(group.status.silent_witnesses), group.info.cell);
    }
  }

  void CheckCells() {
    std::map<uint32_t, std::vector<NodeInfo>> cells;
    for (const NodeStatus& node : status_.nodes) {
      if (node.info.kind == NodeKind::kMeta && node.info.state == NodeState::kActive) {
        cells[node.info.cell].push_back(node.info);
      }
    }
    for (const auto& [cell, servers] : cells) {
      const auto [domain, count] = FindLargestFailureDomain(servers);
      if (2 * count < servers.size()) continue;
      AddProblem(kDegraded,
                 "failure domain {} has {} of the {} meta servers of cell {}, so its loss would stop the cell; remove "
                 "one of them",
                 domain, count, servers.size(), cell);
    }
  }

  // With copies and with fragments alike, a put may miss one store, and a complete object survives the loss of two.
  void CheckPlacementGroups() {
    const auto is_down = [&](NodeId store) { return observations_.IsDown(GetNode(store)); };
    const auto is_dead = [&](NodeId store) { return is_down(store) && !observations_.planned_stops.contains(store); };
    const auto is_unwritable = [&](NodeId store) {
      const NodeReport* report = observations_.FindReport(store);
      return is_down(store) || (report != nullptr && report->is_disk_unwritable);
    };
    // A store reports its disk from 95% on, but takes overwrites, and new data until it is full.
    const auto refuses_all_writes = [&](NodeId store) {
      const NodeReport* report = observations_.FindReport(store);
      return is_down(store) ||
             (is_unwritable(store) && report->used_bytes <= report->capacity_bytes - report->capacity_bytes / 20);
    };
    bool is_any_overwritable = false;
    size_t degraded_count = 0;
    size_t critical_count = 0;
    std::map<std::string, size_t> unreadable_counts;  // By storage class.
    bool is_any_writable = false;
    for (const PlacementGroup& group : state_.topology.placement_groups) {
      // Until a change has finished, the data is on the previous members.
      const auto down_count =
          std::max(std::ranges::count_if(group.stores, is_down), std::ranges::count_if(group.previous_stores, is_down));
      degraded_count += down_count == 1 && (std::ranges::any_of(group.stores, is_dead) ||
                                            std::ranges::any_of(group.previous_stores, is_dead));
      critical_count += down_count == 2;
      if (down_count > 2) ++unreadable_counts[group.storage_class];
      if (!group.storage_class.empty()) continue;
      is_any_writable |= !group.is_closed && std::ranges::count_if(group.stores, is_unwritable) <= 1;
      is_any_overwritable |= !group.is_closed && std::ranges::count_if(group.stores, refuses_all_writes) <= 1;
    }
    const size_t group_count = status_.placement_group_count;
    for (const auto& [storage_class, count] : unreadable_counts) {
      AddProblem(kUnavailable, "the data of {} of {} placement groups cannot be read{}; start the stores that are down",
                 count, group_count, storage_class.empty() ? "" : " from class " + storage_class);
    }
    if (!is_any_writable && is_any_overwritable) {
      AddProblem(kUnavailable,
                 "writes of new data fail, or soon will, because too many stores are full; delete data or add stores");
    } else if (!is_any_writable) {
      AddProblem(kUnavailable,
                 "all writes fail, because too many stores are down, failing or stalled; repair the stores that are "
                 "listed here");
    }
    if (critical_count > 0) {
      AddProblem(kDataAtRisk,
                 "{} of {} placement groups have 2 stores down and no redundancy left, and their latest writes may be "
                 "unreadable; start those stores",
                 critical_count, group_count);
    }
    bool is_repair_stopped = false;
    for (const std::string& storage_class : ListStoreClasses(observed_topology_)) {
      const size_t count = CountDownFailureDomains(ProjectStorageClass(observed_topology_, storage_class));
      if (count <= kMaxRepairedDomainCount) continue;
      is_repair_stopped = true;
      AddProblem(kDegraded, "{} failure domains{} are down, so no store is replaced automatically; start the stores",
                 count, storage_class.empty() ? "" : " of class " + storage_class);
    }
    if (!is_repair_stopped && degraded_count > 0) {
      AddProblem(kDegraded,
                 "{} placement groups have a dead store; they are repaired if a spare failure domain has space",
                 degraded_count);
    }
    if (status_.changing_placement_group_count > 0) {
      AddProblem(kNotice, "the stores are copying {} of {} placement groups, to repair or rebalance them",
                 status_.changing_placement_group_count, group_count);
    }
  }

  void CheckStorageClasses() {
    for (const std::string& name : ListStoreClasses(state_.topology)) {
      const size_t count = CountActiveFailureDomains(state_.topology, name);
      if (count >= kCopyCount) continue;
      AddProblem(kNotice, "class {} has stores in {} failure domains, and takes no data until it has {}; add stores",
                 name, count, kCopyCount);
    }
  }

  void CheckLinks(std::set<NodeId> NodeCheck::* nodes, std::string_view finding) {
    std::map<NodeId, std::vector<std::string>> reporter_names;
    for (const auto& [reporter, check] : observations_.checks) {
      for (const NodeId node : check.*nodes) {
        if (observations_.checks.contains(node)) reporter_names[node].push_back(GetNode(reporter).name);
      }
    }
    for (const auto& [node, names] : reporter_names) {
      AddProblem(kDegraded, "{} {} {}; check the network path to {}", JoinNames(names), finding, GetNode(node).name,
                 GetNode(node).address);
    }
  }

  // A slow node is slow on most of its links, and any other only on its links to slow nodes.
  void CheckRoundTripTimes() {
    std::map<NodeId, std::vector<Duration>> link_times;
    for (const auto& [reporter, check] : observations_.checks) {
      const bool is_site = GetNode(reporter).kind == NodeKind::kSite;  // It may be distant by design.
      for (const auto& [node, time] : check.round_trip_times) {
        link_times[reporter].push_back(time);
        if (!is_site && observations_.checks.contains(node)) link_times[node].push_back(time);
      }
    }
    std::map<NodeKind, Duration> best_times;
    for (const auto& [node, times] : link_times) {
      Duration& best_time = best_times.try_emplace(GetNode(node).kind, Duration::max()).first->second;
      best_time = std::min(best_time, ComputeLowerMedian(times));
    }
    for (const auto& [id, times] : link_times) {
      const NodeInfo& node = GetNode(id);
      const Duration time = ComputeLowerMedian(times);
      if (!IsRoundTripSlow(time, best_times[node.kind])) continue;
      AddProblem(node.kind == NodeKind::kSite ? kNotice : kDegraded,
                 "{} is slow: a round trip takes {} ms, and {} ms for its fastest peer; check its network and its load",
                 node.name, time / 1ms, best_times[node.kind] / 1ms);
    }
  }

  const CatalogState& state_;
  const Observations& observations_;
  const ClusterStatus& status_;
  // With the liveness that the catalog will commit within a few seconds.
  Topology observed_topology_;
  const NodeDependencies dependencies_{status_, observations_.ListDownNodes(state_.topology)};
  std::vector<Problem> problems_;
};

}  // namespace

std::vector<Problem> DiagnoseCluster(const CatalogState& state, const Observations& observations,
                                     const ClusterStatus& status) {
  return Diagnosis(state, observations, status).ListProblems();
}

}  // namespace rowan
