#include "unit/catalog/test_cluster.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/topology/placement.h"
#include "rpc/schema/shard.h"
#include "runtime/synchronization.h"

namespace rowan {

NodeInfo MakeNode(uint64_t id, const std::string& name, NodeKind kind) {
  return {.id = NodeId(id), .name = name, .kind = kind, .address = name + ":1", .failure_domain = name};
}

TestCluster::TestCluster(TestClusterOptions options)
    : SimulatedCluster({.seed = options.seed,
                        .store_count = options.store_count,
                        .gateway_count = options.gateway_count,
                        .site_count = options.site_count,
                        .configure =
                            [](NodeConfig& config) {
                              config.meta.catalog = {.volume_restore_period = 5min};
                              config.meta.shard = {.attachment_timeout = 24h, .session_timeout = 24h};
                            },
                        .run_stub = std::bind_front(&TestCluster::RunStub, static_cast<StubNodes*>(this))}) {}

Task<> StubNodes::RunStub(Runtime& runtime, NodeConfig config) {
  for (const GroupMember& member : config.catalog_members) {
    config.cluster_view.catalog_addresses.push_back(member.address);
  }
  RpcClient rpc_client(runtime);
  RpcServer rpc_server(runtime);
  ClusterView view(runtime, rpc_client, rpc_server, config.self, config.cluster_view);
  const absl::Cleanup stop = [&] { rpc_server.Stop(); };
  views_[config.self.name] = &view;
  ROWAN_CHECK(rpc_server.Listen(config.self.address).ok());
  ROWAN_CHECK((co_await view.Start()).ok());
  if (config.self.kind == NodeKind::kStore) {
    view.SetReportFiller([&](NodeReport& report) { FillStoreReport(view, report); });
  }
  if (config.self.kind == NodeKind::kSite) co_await RunSite(runtime, view);
  co_await Future<Empty>().Get();
}

void StubNodes::FillStoreReport(ClusterView& view, NodeReport& report) const {
  report.capacity_bytes = 4 * kGiB;
  report.used_bytes = CountPlacementGroups(view.topology()).contains(view.self().id) ? kGiB : 0;
  if (stalled_nodes.contains(view.self().name)) return;
  PlacementGroupId id;
  for (const PlacementGroup& group : view.topology().placement_groups) {
    ++id;
    if (!group.previous_stores.empty() && std::ranges::count(group.stores, view.self().id) > 0) {
      report.filled_epochs.push_back({id, group.epoch});
    }
  }
}

Task<> StubNodes::RunSite(Runtime& runtime, ClusterView& view) {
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

Result<Answer> TestCluster::Query(const VolumeInfo& volume, Version snapshot, rowan::Query query) {
  const ValidateRequest request{volume.group, {{.view = {volume.id, snapshot}, .query = std::move(query)}}};
  return Run(CallShard(request))->answers.at(0).answer;
}

std::vector<SnapshotInfo> TestCluster::ListSnapshots(const VolumeInfo& volume) {
  return std::get<std::vector<SnapshotInfo>>(*Query(volume, Version(), ListSnapshotsQuery()));
}

TestWriter::TestWriter(TestCluster& cluster, VolumeInfo volume)
    : cluster_(cluster), volume_(std::move(volume)), node_(1000 + cluster.MakeRequestId().time) {
  generation_ = cluster.simulator()
                    .Run(cluster.GetGroupClient(volume_.group).Call(AttachRequest{volume_.group, node_}, 30s))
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
    const Result<CommitResponse> response = co_await cluster_.GetGroupClient(volume_.group).Call(request, 30s);
    if (response.ok() && !IsRetryable(response->mutation_results.at(0).code())) co_return response->mutation_results[0];
    co_await cluster_.runtime().Sleep(1ms);
  }
}

}  // namespace rowan
