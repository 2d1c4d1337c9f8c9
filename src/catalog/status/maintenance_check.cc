#include "catalog/status/maintenance_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "catalog/state/catalog_commands.h"
#include "catalog/status/cluster_status.h"
#include "catalog/topology/planned_stops.h"
#include "cluster/site_channels.h"
#include "rpc/schema/maintenance.h"

namespace rowan {
namespace {

constexpr Duration kStoreTimeout = 1s;
// A member that is further behind its leader would delay commits if a quorum needed it.
constexpr uint64_t kMaxLaggingEntryCount = 50'000;

// Why each node cannot be counted on, as a clause after its name.
using Outages = std::map<NodeId, std::string_view>;

Task<> CheckStore(RpcClient& rpc_client, NodeInfo store, Outages& outages) {
  const Result<uint64_t> count = co_await rpc_client.Call(store.address, CountIncompleteGroupsRequest{}, kStoreTimeout);
  if (!count.ok() || *count > 0) outages.emplace(store.id, "is catching up");
}

class QuorumCheck {
 public:
  QuorumCheck(const Topology& topology, const ClusterStatus& status, std::set<NodeId> leaving_nodes, Outages outages)
      : topology_(topology), status_(status), leaving_nodes_(std::move(leaving_nodes)), outages_(std::move(outages)) {}

  Status CheckAll(const std::map<std::string, ChannelRecord>& channels) const {
    for (const GroupOverview& group : status_.groups) {
      if (group.info.has_started) ROWAN_RETURN_IF_ERROR(CheckGroup(group));
    }
    for (size_t index = 0; index < topology_.placement_groups.size(); ++index) {
      const PlacementGroup& group = topology_.placement_groups[index];
      const std::string name = fmt::format("placement group {}", index + 1);
      ROWAN_RETURN_IF_ERROR(CheckQuorum(name, group.stores, group.GetWriteQuorum(), outages_));
      ROWAN_RETURN_IF_ERROR(CheckQuorum(name, group.previous_stores, group.GetWriteQuorum(), outages_));
    }
    ROWAN_RETURN_IF_ERROR(CheckQuorum("the gateways", ListActiveNodes(NodeKind::kGateway), 1, outages_));
    ROWAN_RETURN_IF_ERROR(CheckQuorum("the sites", ListActiveNodes(NodeKind::kSite), 1, outages_));
    for (const auto& [name, channel] : channels) {
      if (!channel.GetCurrentNumber()) continue;
      ROWAN_RETURN_IF_ERROR(
          CheckQuorum(fmt::format("the sites of channel {:?}", name), ListChannelSites(topology_, name), 1, outages_));
    }
    return {};
  }

 private:
  std::vector<NodeId> ListActiveNodes(NodeKind kind) const {
    std::vector<NodeId> nodes;
    for (const auto& [id, node] : topology_.nodes) {
      if (node.kind == kind && node.state == NodeState::kActive) nodes.push_back(id);
    }
    return nodes;
  }

  Status CheckGroup(const GroupOverview& group) const {
    const GroupId id = group.info.id;
    const std::string name = id == kCatalogGroup ? "the catalog" : fmt::format("shard {}", id);
    const GroupStatus& leader_status = group.status;
    if (!leader_status.leader) {
      return MakeError(ErrorCode::kBusy, "{} has no leader, so its quorums are unknown; see `rowan status`", name);
    }
    Outages outages = outages_;
    for (const NodeStatus& node : status_.nodes) {
      if (node.info.kind != NodeKind::kMeta) continue;
      const GroupStatus* status = FindGroupStatus(&node.report, id);
      if (status == nullptr || !status->blocked_reason.empty() || !status->leader ||
          status->applied_index.value() + kMaxLaggingEntryCount < leader_status.applied_index.value()) {
        outages.emplace(node.info.id, "is catching up");
      }
    }
    ROWAN_RETURN_IF_ERROR(CheckQuorum(name, leader_status.voters, leader_status.voters.size() / 2 + 1, outages));

    for (const NodeId witness : leader_status.silent_witnesses) outages.emplace(witness, "does not answer");
    // A group that lacks a voter commits only with its witnesses (I15).
    const bool needs_witnesses = HasLeavingNode(leader_status.voters);
    if (needs_witnesses && leader_status.lacks_witnesses && leader_status.witnesses.empty()) {
      return MakeError(ErrorCode::kBusy, "{} has no witnesses yet, so it needs all of its meta servers", name);
    }
    return CheckQuorum("the witnesses of " + name, leader_status.witnesses, leader_status.witnesses.size() / 2 + 1,
                       outages, needs_witnesses);
  }

  bool HasLeavingNode(const std::vector<NodeId>& nodes) const {
    return std::ranges::any_of(nodes, [this](NodeId node) { return leaving_nodes_.contains(node); });
  }

  // A quorum that no leaving node belongs to is checked only if `is_required`.
  Status CheckQuorum(std::string_view name, const std::vector<NodeId>& members, size_t quorum, const Outages& outages,
                     bool is_required = false) const {
    if (members.empty() || !(is_required || HasLeavingNode(members))) return {};
    std::vector<std::string> reasons;
    for (const NodeId member : members) {
      const auto outage = outages.find(member);
      if (outage == outages.end() && !leaving_nodes_.contains(member)) continue;
      reasons.push_back(fmt::format("{} {}", topology_.nodes.at(member).name,
                                    outage != outages.end() ? outage->second : "would stop"));
    }
    if (members.size() - reasons.size() >= quorum) return {};
    return MakeError(ErrorCode::kBusy, "{} would have {} of {} nodes in service, but {} must be: {}", name,
                     members.size() - reasons.size(), members.size(), quorum, fmt::join(reasons, ", "));
  }

  const Topology& topology_;
  const ClusterStatus& status_;
  const std::set<NodeId> leaving_nodes_;
  const Outages outages_;
};

}  // namespace

Task<Status> CheckMaintenance(CatalogReplica& replica, NodeMonitor& monitor, std::vector<std::string> names) {
  ROWAN_CO_RETURN_IF_ERROR(FindNodesByNames(replica.state().topology, names));
  ROWAN_CO_ASSIGN_OR_RETURN(const ClusterStatus status,
                            co_await CollectClusterStatus(replica, monitor, {.checks_nodes = true}));
  Outages outages;
  TaskGroup store_checks;
  for (const NodeStatus& node : status.nodes) {
    if (GetRemainingMaintenance(replica, node.info.id) > Duration::zero()) {
      outages.emplace(node.info.id, "is in maintenance");
    } else if (!node.info.is_live) {
      outages.emplace(node.info.id, "is down");
    } else if (node.info.kind == NodeKind::kStore) {
      store_checks.Spawn(CheckStore(replica.context().rpc_client, node.info, outages));
    }
  }
  co_await store_checks.Join();
  ROWAN_CO_RETURN_IF_ERROR(replica.CheckLeadership());
  const Topology& topology = replica.state().topology;
  for (const auto& [id, node] : topology.nodes) {
    if (!node.is_live) outages.emplace(id, "is down");
  }
  ROWAN_CO_ASSIGN_OR_RETURN(std::set<NodeId> leaving_nodes, FindNodesByNames(topology, names));
  // A longer maintenance takes nothing more from a quorum.
  std::erase_if(leaving_nodes, [&](NodeId id) { return GetRemainingMaintenance(replica, id) > Duration::zero(); });
  if (leaving_nodes.empty()) co_return Status();
  co_return QuorumCheck(topology, status, std::move(leaving_nodes), std::move(outages))
      .CheckAll(replica.state().channels);
}

}  // namespace rowan
