#include "meta/server/meta_server.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "catalog/state/names.h"
#include "meta/server/group_server.h"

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

// The first field of each request that a shard serves is its group.
GroupId PeekGroup(const Buffer& request) {
  Decoder decoder(request.view());
  decoder.ReadVarint();  // The field count.
  return GroupId(decoder.ReadVarint());
}

}  // namespace

struct MetaServer::State {
  struct HostedGroup {
    std::unique_ptr<LoopOwner<GroupServer>> loop;
    Remote<RpcServer> rpc_server;
    NodeReport report;  // As of the last RefreshReports.
  };

  Task<Status> OpenGroup(GroupConfig config) {
    const GroupId id = config.id;
    LoopContext::Seed seed = LoopContext::CreateSeed(context);
    seed.main_methods = node_methods;
    auto create = [seed = std::move(seed), loop_options = options,
                   remote_reserve = reserve.remote()](Runtime& runtime) mutable {
      return std::make_unique<GroupServer>(runtime, std::move(seed), std::move(loop_options),
                                           std::move(remote_reserve));
    };
    ROWAN_CO_ASSIGN_OR_RETURN(auto loop,
                              LoopOwner<GroupServer>::Start(context.runtime, GetGroupName(id), std::move(create)));

    using Served = std::pair<Remote<RpcServer>, std::vector<Method>>;
    const auto open = [config = std::move(config)](GroupServer& server) -> Task<Result<Served>> {
      ROWAN_CO_RETURN_IF_ERROR(co_await server.Open(config));
      co_return Served{server.rpc_server().remote(), server.rpc_server().ListMethods()};
    };
    ROWAN_CO_ASSIGN_OR_RETURN(const Served served, co_await loop->remote().Call(context.runtime, open));
    groups.emplace(id, HostedGroup{std::move(loop), served.first});
    for (const Method& method : served.second) AddForwarding(id, method);
    // A link that was opened for this group before it ran would be forwarded for ever.
    for (const RpcServer::LinkInfo& link : context.rpc_server.ListLinks()) {
      context.rpc_server.RequestReconnect(link.link_id);
    }
    context.cluster.RequestHeartbeat();
    co_return {};
  }

  Task<Status> OpenCatalog() {
    const Status status = co_await OpenGroup({kCatalogGroup, options.catalog_members, options.is_bootstrap});
    is_catalog_pending = !status.ok();
    co_return status;
  }

  // For requests on links without a route key.
  void AddForwarding(GroupId group, const Method& method) {
    if (std::ranges::count(node_methods, method.id, &Method::id) > 0) return;
    if (group != kCatalogGroup) shard_method_ids.insert(method.id);
    if (!forwarded_method_ids.insert(method.id).second) return;
    context.rpc_server.RegisterEncoded(method, std::bind_front(&State::ForwardRequest, this, method.id));
  }

  Task<Result<BufferList>> ForwardRequest(uint16_t method_id, const PeerIdentity& peer, Buffer request) {
    const auto found = groups.find(shard_method_ids.contains(method_id) ? PeekGroup(request) : kCatalogGroup);
    if (found == groups.end()) co_return MakeError(ErrorCode::kNotLeader);
    co_return co_await found->second.rpc_server.Call(context.runtime, [method_id, peer, request](RpcServer& server) {
      return server.DispatchAs(peer, method_id, request);
    });
  }

  std::optional<Remote<RpcServer>> RouteLink(const PeerIdentity& /*peer*/, const Hello& hello) const {
    const auto found = groups.find(GroupId(hello.route_key));
    return found == groups.end() ? std::nullopt : std::optional(found->second.rpc_server);
  }

  // Opens each group that the topology assigns to this node.
  Task<> FollowTopology() {
    while (true) {
      const LogIndex version = context.cluster.topology().version;
      const bool is_confirmed = context.cluster.is_topology_confirmed();
      open_errors.clear();
      if (is_catalog_pending) {
        const Status status = co_await OpenCatalog();
        if (!status.ok()) open_errors.push_back(fmt::format("cannot open the catalog: {}", status));
      }
      for (const auto& [id, info] : std::map(context.cluster.topology().groups)) {
        if (groups.contains(id) || !MayBelongToGroup(context.cluster, info)) continue;
        if (id == kCatalogGroup && is_catalog_pending) continue;
        // Only the catalog's present word that a shard has never run lets this node format itself as a voter (I15).
        if (!info.has_started && !is_confirmed) continue;
        const bool is_new = !info.has_started && id != kCatalogGroup;
        const Status status =
            co_await OpenGroup({.id = id, .members = info.members, .is_bootstrap = is_new, .is_confirmed_new = is_new});
        if (status.ok()) continue;
        open_errors.push_back(fmt::format("cannot open group {}: {}", id, status));
        LogError("{}", open_errors.back());
      }
      if (version == context.cluster.topology().version && is_confirmed == context.cluster.is_topology_confirmed()) {
        co_await WaitUntil(context.runtime, context.cluster.topology_changed(),
                           context.runtime.Now() + kOpenRetryInterval);
      }
    }
  }

  Task<> RefreshReport(HostedGroup& group, bool is_check) const {
    Result<NodeReport> report = co_await group.loop->remote().Call(
        context.runtime, [is_check](GroupServer& server) { return server.CreateReport(is_check); });
    if (report.ok()) group.report = *std::move(report);
  }

  Task<> RefreshReports(bool is_check) {
    TaskGroup calls;
    for (auto& [id, group] : groups) calls.Spawn(RefreshReport(group, is_check));
    co_await calls.Join();
  }

  void FillReport(NodeReport& report) const {
    for (const std::string& error : open_errors) report.AddProblem(Severity::kDegraded, error);
    if (options.raft.ignores_witnesses) {
      report.AddProblem(Severity::kDegraded,
                        "it ignores the witnesses, so an old disk can lose writes; remove meta.ignore_witnesses from "
                        "its settings and restart it");
    }
    // The groups learn of freed space a little later, and act on the shortage until then.
    const auto lacks_space = [](const auto& entry) { return entry.second.report.is_disk_unwritable; };
    if (reserve.is_space_low() || std::ranges::any_of(groups, lacks_space)) {
      report.is_disk_unwritable = true;
      report.AddProblem(Severity::kDegraded,
                        "its disk is nearly full, and writes fail once a quorum needs it; free disk space");
    }
    for (const auto& [id, group] : groups) {
      const NodeReport& part = group.report;
      report.groups.insert(report.groups.end(), part.groups.begin(), part.groups.end());
      report.fenced_nodes.insert(part.fenced_nodes.begin(), part.fenced_nodes.end());
      for (const Problem& problem : CombineProblems(part.problems, part.problem_severities)) {
        report.AddProblem(problem.severity, problem.description);
      }
    }
  }

  NodeContext context;
  const MetaOptions options;
  // Those that the main loop serves itself.
  const std::vector<Method> node_methods = context.rpc_server.ListMethods();
  SpaceReserve reserve{context.runtime, "raft", options.raft.reserve_bytes, /*keeps_headroom=*/true};
  std::map<GroupId, HostedGroup> groups;
  std::set<uint16_t> forwarded_method_ids;
  std::set<uint16_t> shard_method_ids;
  std::vector<std::string> open_errors;
  bool is_catalog_pending = false;  // The disk had no room to open it at the start.
  TaskGroup tasks;
};

MetaServer::MetaServer(NodeContext context, MetaOptions options) : state_(new State{context, std::move(options)}) {}

MetaServer::~MetaServer() = default;

Task<Status> MetaServer::TransferLeaderships() {
  std::vector<Task<Status>> transfers;
  transfers.reserve(state_->groups.size());
  for (const auto& [id, group] : state_->groups) {
    transfers.push_back(group.loop->remote().Call(state_->context.runtime,
                                                  [](GroupServer& server) { return server.TransferLeadership(); }));
  }
  for (const Status& status : co_await RunAll(std::move(transfers))) ROWAN_CO_RETURN_IF_ERROR(status);
  co_return {};
}

Task<Status> MetaServer::Start() {
  State& state = *state_;
  state.tasks.Spawn(state.reserve.Maintain());
  state.context.rpc_server.SetConnectionRouter(std::bind_front(&State::RouteLink, &state));
  if (HasMember(state.options.catalog_members, state.context.cluster.self().id)) {
    const Status status = co_await state.OpenCatalog();
    // The permission to bootstrap ends with this call.
    if (status.code != ErrorCode::kNoSpace || state.options.is_bootstrap) ROWAN_CO_RETURN_IF_ERROR(status);
    if (!status.ok()) LogError("the catalog opens once the disk has space: {}", status);
  }
  state.context.cluster.SetReportRefresher(std::bind_front(&State::RefreshReports, &state));
  state.context.cluster.SetReportFiller(std::bind_front(&State::FillReport, &state));
  state.tasks.Spawn(state.FollowTopology());
  co_return {};
}

}  // namespace rowan
