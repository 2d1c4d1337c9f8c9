#include "simulation/simulated_cluster.h"

#include <absl/strings/str_join.h>

#include "base/log.h"
#include "rpc/peer_directory.h"
#include "rpc/schema/catalog.h"
#include "simulation/tunables.h"

namespace rowan {
namespace {

constexpr char kControllerName[] = "controller";
constexpr Duration kRestartDelay = 1s;
constexpr std::array kKindNames = {"meta", "store", "gateway", "site"};

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulatedClusterOptions& options)
    : run_stub_(options.run_stub), simulator_(options.seed) {
  if (options.prepare_simulator) options.prepare_simulator(simulator_);
  config_.cluster_id = kClusterId;
  ScaleTunablesDown(config_);
  if (options.configure) options.configure(config_);

  std::vector<NodeInfo>& initial_nodes = config_.meta.catalog.initial_nodes;
  for (const auto& [kind, count] : {std::pair{NodeKind::kMeta, options.meta_count * options.cell_count},
                                    {NodeKind::kStore, options.store_count},
                                    {NodeKind::kGateway, options.gateway_count},
                                    {NodeKind::kSite, options.site_count}}) {
    for (size_t index = 0; index < count; ++index) {
      NodeInfo& node =
          initial_nodes.emplace_back(MakeNodeInfo(kind, kind == NodeKind::kMeta ? index / options.meta_count : 0));
      node.id = NodeId(initial_nodes.size());
      if (kind != NodeKind::kMeta) continue;
      if (node.cell == 0) config_.catalog_members.push_back({node.id, node.address});
      unformatted_meta_names_.insert(node.name);
    }
  }
  for (const NodeInfo& node : initial_nodes) AddNodeHost(node);

  EXPECT_THAT(WaitUntilHealthy(), IsOk());
  for (const auto& [id, group] : Topology(*Run(CallCatalog(GetTopologyRequest{}))).groups) {
    if (id != kCatalogGroup) shard_ids_.push_back(id);
  }
}

NodeInfo SimulatedCluster::MakeNodeInfo(NodeKind kind, uint32_t cell) {
  const std::string name = fmt::format("{}-{}", kKindNames.at(static_cast<size_t>(kind)), node_counts_[kind]++);
  return {.name = name, .kind = kind, .address = name + ":1", .failure_domain = name, .cell = cell};
}

void SimulatedCluster::AddNodeHost(const NodeInfo& node) {
  nodes_[node.name] = node;
  host_names_.push_back(node.name);
  simulator_.AddHost(node.name);
  StartNode(node.name);
  for (auto& [group, client] : group_clients_) client.SetMembers(ListMetaAddresses());
  // Otherwise a connection that the administrator opens to a misrouted address would stay in use for ever.
  auto peers = std::make_shared<PeerDirectory>();
  for (const auto& [name, info] : nodes_) peers->names_by_address[info.address] = name;
  rpc_client_.SetPeerDirectory(std::move(peers));
}

SimulatedHost& SimulatedCluster::AddClientHost(const std::string& name) {
  for (const GrantScope scope : {GrantScope::kVolume, GrantScope::kChannel}) {
    const Grant grant{name, scope, std::string(kAnyGrantTarget), /*is_writable=*/scope == GrantScope::kVolume};
    ROWAN_CHECK(Run(CallCatalog(SetGrantRequest{.grant = grant})).ok());
  }
  host_names_.push_back(name);
  return simulator_.AddHost(name, Role::kClient);
}

std::vector<std::string> SimulatedCluster::ListNodes(std::optional<NodeKind> kind) const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (node.kind == kind.value_or(node.kind) && node.state != NodeState::kRemoved) names.push_back(name);
  }
  return names;
}

std::vector<Endpoint> SimulatedCluster::ListEndpoints(NodeKind kind) const {
  std::vector<Endpoint> endpoints;
  for (const std::string& name : ListNodes(kind)) endpoints.push_back({name, GetNode(name).address});
  return endpoints;
}

std::vector<Address> SimulatedCluster::ListMetaAddresses() const {
  std::vector<Address> addresses;
  for (const Endpoint& endpoint : ListEndpoints(NodeKind::kMeta)) addresses.push_back(endpoint.address);
  return addresses;
}

GroupClient& SimulatedCluster::GetGroupClient(GroupId group) {
  return group_clients_.try_emplace(group, rpc_client_, group, ListMetaAddresses()).first->second;
}

void SimulatedCluster::StartNode(const std::string& name) {
  start_statuses_.erase(name);
  GetHost(name).Start([this, name](Runtime& runtime) { return RunNode(runtime, name); });
}

Task<> SimulatedCluster::RunNode(Runtime& runtime, std::string name) {
  if (unformatted_meta_names_.erase(name) > 0) ROWAN_CHECK((co_await MarkForBootstrap(runtime.disk())).ok());
  for (;; co_await runtime.Sleep(kRestartDelay)) {
    NodeConfig config = config_;
    config.self = GetNode(name);
    if (run_stub_ && config.self.kind != NodeKind::kMeta) co_return co_await run_stub_(runtime, std::move(config));
    Node node(runtime, std::move(config));
    const Status status = co_await node.Start();
    start_statuses_[name] = status;
    if (status.ok()) {
      const auto [stop_request, stop_result] = stops_[name] = {};
      co_await stop_request.Get();
      stop_result.Set(co_await node.HandOver());
      co_return;
    }
    LogError("cannot start: {}", status);
  }
}

Task<Status> SimulatedCluster::StopNode(std::string name) {
  const auto [stop_request, stop_result] = stops_.at(name);
  stop_request.Set({});
  Status status = co_await stop_result.Get();
  GetHost(name).Kill();
  co_return status;
}

Task<std::string> SimulatedCluster::AddNode(NodeKind kind, uint32_t cell, std::string storage_class) {
  AddNodesRequest request{MakeRequestId(), {MakeNodeInfo(kind, cell)}};
  request.nodes.front().storage_class = std::move(storage_class);
  Result<std::vector<NodeInfo>> added;
  while (IsRetryable(added.code())) added = co_await CallCatalog(request);
  EXPECT_THAT(added, IsOk());
  AddNodeHost(added->front());
  co_return added->front().name;
}

Task<Status> SimulatedCluster::RemoveNode(std::string name) {
  const RemoveNodeRequest request{MakeRequestId(), name};
  Result<Empty> removed;
  while (IsRetryable(removed.code())) removed = co_await CallCatalog(request);
  ROWAN_CO_RETURN_IF_ERROR(removed);
  nodes_.at(name).state = NodeState::kRemoved;
  GetHost(name).Kill();
  co_return {};
}

void SimulatedCluster::SetPartitioned(const std::set<std::string>& side, bool is_partitioned) {
  std::vector<std::string> names = host_names_;
  names.emplace_back(kControllerName);
  for (const std::string& inside : side) {
    for (const std::string& outside : names) {
      if (side.contains(outside)) continue;
      simulator_.SetLinkBlocked(inside, outside, is_partitioned);
      simulator_.SetLinkBlocked(outside, inside, is_partitioned);
    }
  }
}

Task<Result<ReleaseNumber>> SimulatedCluster::WaitForPublish(RequestId request_id) {
  while (true) {
    const Result<PublishStatus> status = co_await CallCatalog(GetPublishStatusRequest{request_id, 1s});
    if (IsRetryable(status.code())) continue;
    ROWAN_CO_RETURN_IF_ERROR(status);
    if (status->phase == PublishPhase::kFailed) co_return status->error;
    if (status->phase == PublishPhase::kActivated) co_return status->number;
  }
}

Task<> SimulatedCluster::ReplayRequest(uint16_t method_id, Buffer body) {
  std::vector<Task<Result<Buffer>>> calls;
  for (const Address& address : ListMetaAddresses()) {
    calls.push_back(rpc_client_.CallEncoded(address, {{method_id, "Replayed", Role::kAdmin}, body}, 1s));
  }
  co_await RunAll(std::move(calls));
}

Task<Status> SimulatedCluster::SetFence(std::string gateway_name, bool is_fenced) {
  for (const GroupId group : shard_ids_) {
    const SetFenceRequest request{group, GetNode(gateway_name).id, is_fenced, MakeRequestId()};
    Result<Empty> result;
    while (IsRetryable(result.code())) result = co_await CallShard(request);
    ROWAN_CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

Task<Status> SimulatedCluster::CheckHealth() {
  ROWAN_CO_ASSIGN_OR_RETURN(const ClusterStatus status,
                            co_await CallCatalog(GetClusterStatusRequest{.checks_nodes = true}));
  if (status.is_healthy) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "{}", absl::StrJoin(status.problems, "; "));
}

bool SimulatedCluster::WaitUntil(const std::function<bool()>& predicate, Duration timeout, Duration poll_interval) {
  for (const TimePoint deadline = runtime().Now() + timeout; runtime().Now() < deadline; RunFor(poll_interval)) {
    if (predicate()) return true;
  }
  return false;
}

Status SimulatedCluster::WaitUntilOk(const std::function<Task<Status>()>& check, Duration timeout) {
  Status status;
  std::ignore = WaitUntil([&] { return (status = Run(check())).ok(); }, timeout, 500ms);
  return status;
}

VolumeInfo SimulatedCluster::CreateVolume(const std::string& name) {
  return *Run(CallCatalog(CreateVolumeRequest{.name = name}));
}

Result<ReleaseNumber> SimulatedCluster::Publish(const std::string& channel,
                                                const std::vector<std::string>& volume_names) {
  PublishReleaseRequest request{MakeRequestId(), channel};
  for (const std::string& name : volume_names) request.sources.push_back({name});
  ROWAN_RETURN_IF_ERROR(Run(CallCatalog(request)));
  return Run(WaitForPublish(request.request_id));
}

std::string SimulatedCluster::FindLeader(GroupId group) {
  NodeId leader;
  ROWAN_CHECK(WaitUntil([&] {
    for (const GroupOverview& overview : ClusterStatus(*Run(CallCatalog(GetClusterStatusRequest{}))).groups) {
      if (overview.info.id == group) leader = overview.status.leader;
    }
    return static_cast<bool>(leader);
  }));
  return std::ranges::find(nodes_, leader, [](const auto& entry) { return entry.second.id; })->first;
}

uint64_t SimulatedCluster::GetMetric(const std::string& name, const std::string& host_name) {
  if (!host_name.empty()) return GetHost(host_name).runtime().metrics().GetValue(name);
  uint64_t total = 0;
  for (const std::string& host : host_names_) total += GetMetric(name, host);
  return total;
}

}  // namespace rowan
