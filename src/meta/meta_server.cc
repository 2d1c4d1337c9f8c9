#include "meta/meta_server.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "meta/call_relay.h"
#include "meta/object_auditor.h"
#include "meta/shard_service.h"
#include "rpc/schema/node_check.h"

namespace rowan {
namespace {

constexpr Duration kOpenRetryInterval = 1s;

bool HasMember(const std::vector<GroupMember>& members, NodeId node) {
  return std::ranges::find(members, node, &GroupMember::node) != members.end();
}

// A draining node is no longer among the desired members, but a quorum may need it until the group has removed it.
bool MayBelongToGroup(const ClusterView& cluster, const GroupInfo& group) {
  if (HasMember(group.members, cluster.self().id)) return true;
  const auto self = cluster.topology().nodes.find(cluster.self().id);
  return group.has_started && self != cluster.topology().nodes.end() && self->second.state == NodeState::kDraining &&
         self->second.cell == group.cell;
}

std::vector<Address> ListWitnesses(const Topology& topology, const std::vector<NodeInfo>& initial_nodes) {
  std::vector<Address> addresses;
  const auto add_witness = [&](const NodeInfo& node) {
    const bool is_witness = node.kind == NodeKind::kGateway || node.kind == NodeKind::kStore;
    if (is_witness && node.state != NodeState::kRemoved) addresses.push_back(node.address);
  };
  for (const auto& [id, node] : topology.nodes) add_witness(node);
  if (topology.nodes.empty()) std::ranges::for_each(initial_nodes, add_witness);
  return addresses;
}

}  // namespace

struct MetaServer::State {
  State(NodeContext node_context, MetaOptions meta_options)
      : context(node_context),
        options(std::move(meta_options)),
        raft_host(context.runtime, context.rpc_client, context.rpc_server,
                  {context.cluster.self().id, context.cluster.self().address}, options.raft,
                  [this] { return ListWitnesses(context.cluster.topology(), options.catalog.initial_nodes); }),
        shard_service(context, options.shard) {}

  Task<Status> OpenGroup(GroupConfig config) {
    RaftGroup* group = nullptr;
    if (config.id == kCatalogGroup) {
      catalog = std::make_unique<CatalogService>(context, options.catalog);
      ROWAN_CO_ASSIGN_OR_RETURN(group, co_await catalog->Start(raft_host, std::move(config)));
    } else {
      ROWAN_CO_ASSIGN_OR_RETURN(group, co_await Shard::OpenGroup(raft_host, std::move(config), options.shard_state));
      shard_service.AddShard(*group);
      auditors.try_emplace(group->id(), context, *group);
    }
    groups[group->id()] = group;
    tasks.Spawn(FollowDesiredMembers(*group));
    co_return {};
  }

  // Opens each group that the topology assigns to this node.
  Task<> FollowTopology() {
    while (true) {
      const LogIndex version = context.cluster.topology().version;
      const bool is_confirmed = context.cluster.is_topology_confirmed();
      open_errors.clear();
      for (const auto& [id, info] : std::map(context.cluster.topology().groups)) {
        if (groups.contains(id) || !MayBelongToGroup(context.cluster, info)) continue;
        // Only the catalog's present word that a shard has never run lets this node format itself as a voter (I15).
        if (!info.has_started && !is_confirmed) continue;
        const bool is_new = !info.has_started && id != kCatalogGroup;
        const Status status =
            co_await OpenGroup({.id = id, .members = info.members, .is_bootstrap = is_new, .is_confirmed_new = is_new});
        if (status.ok()) continue;
        open_errors.push_back(fmt::format("cannot open group {}: {}", id, status));
        LogError("{}", open_errors.back());
      }
      for (const auto& [id, group] : groups) SetDesiredMembers(*group);
      if (version == context.cluster.topology().version) {
        co_await WaitUntil(context.runtime, context.cluster.topology_changed(),
                           context.runtime.Now() + kOpenRetryInterval);
      }
    }
  }

  Task<> FollowDesiredMembers(RaftGroup& group) {
    while (true) {
      co_await group.leadership_changed().Wait();
      SetDesiredMembers(group);
    }
  }

  void SetDesiredMembers(RaftGroup& group) const {
    const auto& infos = context.cluster.topology().groups;
    const auto found = infos.find(group.id());
    if (found != infos.end() && context.cluster.is_topology_confirmed()) group.SetDesiredMembers(found->second.members);
  }

  void FillReport(NodeReport& report) {
    for (const auto& [id, group] : groups) report.groups.push_back(group->GetStatus());
    report.problems.insert(report.problems.end(), open_errors.begin(), open_errors.end());
    if (raft_host.GetCondition().is_space_low) {
      report.problems.emplace_back("its disk is nearly full, and writes fail once a quorum needs it; free disk space");
    }
    report.fenced_nodes = shard_service.ListFencedNodes();
    for (auto& [id, auditor] : auditors) auditor.FillReport(report);
  }

  Task<> RefreshReport() {
    TaskGroup audits;
    for (auto& [id, auditor] : auditors) audits.Spawn(auditor.Refresh());
    co_await audits.Join();
  }

  Task<Result<Empty>> HandleAuditObjects(const PeerIdentity& /*peer*/, AuditObjectsRequest request) {
    const auto found = auditors.find(request.group);
    if (found == auditors.end()) co_return MakeError(ErrorCode::kNotLeader);
    if (!groups.at(request.group)->GetLeaderTerm()) co_return groups.at(request.group)->MakeNotLeaderError();
    found->second.AddSuspects(request.objects);
    co_return Empty();
  }

  NodeContext context;
  MetaOptions options;
  RaftHost raft_host;
  CallRelay relay{context, raft_host};
  std::unique_ptr<CatalogService> catalog;
  ShardService shard_service;
  std::map<GroupId, RaftGroup*> groups;
  std::map<GroupId, ObjectAuditor> auditors;
  std::vector<std::string> open_errors;
  TaskGroup tasks;
};

MetaServer::MetaServer(NodeContext context, MetaOptions options)
    : state_(std::make_unique<State>(context, std::move(options))) {}

MetaServer::~MetaServer() = default;

Task<Status> MetaServer::TransferLeaderships() {
  std::vector<Task<Status>> transfers;
  for (const auto& [id, group] : state_->groups) {
    if (group->GetLeaderTerm()) transfers.push_back(group->TransferLeadership(NodeId()));
  }
  for (const Status& status : co_await RunAll(std::move(transfers))) ROWAN_CO_RETURN_IF_ERROR(status);
  co_return {};
}

Task<Status> MetaServer::Start() {
  State& state = *state_;
  if (HasMember(state.options.catalog_members, state.context.cluster.self().id)) {
    ROWAN_CO_RETURN_IF_ERROR(
        co_await state.OpenGroup({kCatalogGroup, state.options.catalog_members, state.options.is_bootstrap}));
  }
  state.context.cluster.SetReportFiller(std::bind_front(&State::FillReport, &state));
  state.context.cluster.SetReportRefresher(std::bind_front(&State::RefreshReport, &state));
  state.context.rpc_server.Register(&state, &State::HandleAuditObjects);
  state.tasks.Spawn(state.FollowTopology());
  co_return {};
}

}  // namespace rowan
