#include "unit/catalog/test_cluster.h"

#include "rpc/schema/shard.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr size_t kMetaCount = 3;

}  // namespace

NodeInfo MakeNode(uint64_t id, const std::string& name, NodeKind kind) {
  return {.id = NodeId(id), .name = name, .kind = kind, .address = name + ":1", .failure_domain = name};
}

TestCluster::TestCluster(TestClusterOptions options) : simulator_(options.seed) {
  const auto add_nodes = [&](std::string_view prefix, NodeKind kind, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      initial_nodes_.push_back(MakeNode(initial_nodes_.size() + 1, fmt::format("{}-{}", prefix, index), kind));
    }
  };
  add_nodes("meta", NodeKind::kMeta, kMetaCount);
  add_nodes("store", NodeKind::kStore, options.store_count);
  add_nodes("gateway", NodeKind::kGateway, options.gateway_count);
  add_nodes("site", NodeKind::kSite, options.site_count);
  for (const NodeInfo& node : initial_nodes_) AddHost(node);

  const std::vector<Address> addresses = {"meta-0:1", "meta-1:1", "meta-2:1"};
  catalog_.emplace(rpc_client_, addresses);
  for (size_t index = 1; index <= kMetaCount; ++index)
    shards_.try_emplace(kCatalogGroup + index, rpc_client_, addresses);
  ROWAN_CHECK(WaitUntilHealthy());
}

void TestCluster::AddHost(const NodeInfo& node) {
  nodes_[node.name] = node;
  simulator_.AddHost(node.name);
  StartNode(node.name);
}

void TestCluster::StartNode(const std::string& name) {
  const bool is_bootstrap = started_nodes_.insert(name).second;
  GetHost(name).Start([=, this](Runtime& runtime) { return RunNode(runtime, nodes_.at(name), is_bootstrap); });
}

Task<> TestCluster::RunNode(Runtime& runtime, NodeInfo node, bool is_bootstrap) {
  ClusterViewOptions view_options;
  MetaOptions meta_options{.is_bootstrap = is_bootstrap,
                           .catalog = {.initial_nodes = initial_nodes_, .volume_restore_period = 5min},
                           .shard = {.attachment_timeout = 24h, .session_timeout = 24h}};
  for (size_t index = 0; index < kMetaCount; ++index) {
    view_options.catalog_addresses.push_back(initial_nodes_[index].address);
    meta_options.catalog_members.push_back({initial_nodes_[index].id, initial_nodes_[index].address});
  }
  RpcClient rpc_client(runtime);
  RpcServer rpc_server(runtime);
  ClusterView view(runtime, rpc_client, rpc_server, node, view_options);
  std::optional<MetaServer> meta_server;
  const std::unique_ptr<RpcServer, decltype([](RpcServer* server) { server->Stop(); })> stopper(&rpc_server);

  views_[node.name] = &view;
  ROWAN_CHECK(rpc_server.Listen(node.address).ok());
  ROWAN_CHECK((co_await view.Start()).ok());
  if (node.kind == NodeKind::kMeta) {
    meta_server.emplace(NodeContext{runtime, rpc_client, rpc_server, view}, meta_options);
    ROWAN_CHECK((co_await meta_server->Start()).ok());
  }
  if (node.kind == NodeKind::kStore) co_await RunStore(view);
  if (node.kind == NodeKind::kSite) co_await RunSite(runtime, view);
  co_await Future<Empty>().Get();
}

Task<> TestCluster::RunStore(ClusterView& view) {
  view.SetReportFiller([&](NodeReport& report) {
    report.capacity_bytes = 4 * kGiB;
    report.used_bytes = kGiB;
    if (stalled_nodes.contains(view.self().name)) return;
    PlacementGroupId id;
    for (const PlacementGroup& group : view.topology().placement_groups) {
      ++id;
      if (!group.previous_stores.empty() && std::ranges::count(group.stores, view.self().id) > 0) {
        report.filled_epochs.push_back({id, group.epoch});
      }
    }
  });
  co_return;
}

Task<> TestCluster::RunSite(Runtime& runtime, ClusterView& view) {
  SyncSiteRequest request{.site = view.self().id, .max_wait = 1s};
  while (true) {
    const Result<SitePlan> plan = co_await view.GetGroupClient(kCatalogGroup).Call(request, 3s);
    if (!plan.ok() || plan->digest == request.known_digest) continue;
    while (stalled_nodes.contains(view.self().name)) co_await runtime.Sleep(100ms);
    request.known_digest = plan->digest;
    request.staged_releases.clear();
    for (const PlannedRelease& planned : plan->releases) {
      request.staged_releases.push_back({planned.release.channel, planned.release.number});
    }
  }
}

uint64_t TestCluster::GetMetric(const std::string& name) {
  uint64_t total = 0;
  for (size_t index = 0; index < kMetaCount; ++index) {
    total += GetHost(initial_nodes_[index].name).runtime().metrics().GetValue(name);
  }
  return total;
}

std::string TestCluster::GetCatalogLeaderName() {
  const NodeId leader = GetStatus().groups.front().status.leader;
  return GetTopology().nodes.at(leader).name;
}

bool TestCluster::WaitUntil(const std::function<bool()>& predicate, Duration timeout) {
  for (const TimePoint deadline = runtime().Now() + timeout; runtime().Now() < deadline; simulator_.RunFor(50ms)) {
    if (predicate()) return true;
  }
  return false;
}

bool TestCluster::WaitUntilHealthy() {
  if (WaitUntil([&] { return GetStatus().is_healthy; })) return true;
  ADD_FAILURE() << testing::PrintToString(GetStatus().problems);
  return false;
}

Result<Answer> TestCluster::Query(const VolumeInfo& volume, Version snapshot, rowan::Query query) {
  const ValidateRequest request{volume.group, {{.view = {volume.id, snapshot}, .query = std::move(query)}}};
  return simulator_.Run(GetShard(volume.group).Call(request, 30s))->answers.at(0).answer;
}

std::vector<SnapshotInfo> TestCluster::ListSnapshots(const VolumeInfo& volume) {
  return std::get<std::vector<SnapshotInfo>>(*Query(volume, Version(), ListSnapshotsQuery()));
}

TestWriter::TestWriter(TestCluster& cluster, VolumeInfo volume)
    : cluster_(cluster), volume_(std::move(volume)), node_(1000 + cluster.MakeRequestId().time) {
  generation_ = cluster.simulator()
                    .Run(cluster.GetShard(volume_.group).Call(AttachRequest{volume_.group, node_}, 30s))
                    ->generation;
  session_ = Apply(OpenSession{.host_name = "workstation-7", .is_writer = true}).session;
}

Task<Result<MutationResult>> TestWriter::Mutate(Operation operation) {
  const uint64_t sequence = next_sequence_++;
  const CommitRequest request{.group = volume_.group,
                              .node = node_,
                              .generation = generation_,
                              .mutations = {{volume_.id, Version(), session_, sequence, sequence, operation}}};
  while (true) {
    const Result<CommitResponse> response = co_await cluster_.GetShard(volume_.group).Call(request, 30s);
    if (response.ok() && !IsRetryable(response->mutation_results.at(0).code())) co_return response->mutation_results[0];
    co_await cluster_.runtime().Sleep(1ms);
  }
}

}  // namespace rowan
