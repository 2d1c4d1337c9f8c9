#include "monitor/cluster_sampler.h"

namespace rowan {
namespace {

// Long enough for the catalog to elect a new leader.
constexpr Duration kCatalogTimeout = 3s;
constexpr Duration kLoadTimeout = 900ms;

}  // namespace

ClusterSampler::ClusterSampler(RpcClient& rpc_client, std::vector<Address> catalog_addresses)
    : rpc_client_(rpc_client), catalog_(rpc_client, kCatalogGroup, std::move(catalog_addresses)) {}

Task<> ClusterSampler::Update() {
  sample_.catalog_error = co_await ReadCatalog();
  ClusterRates load;
  TaskGroup tasks;
  for (const NodeStatus& node : sample_.status.nodes) {
    const bool serves_clients = node.info.kind == NodeKind::kGateway || node.info.kind == NodeKind::kSite;
    if (serves_clients && (node.info.is_live || !sample_.catalog_error.ok())) tasks.Spawn(ReadLoad(node.info, load));
  }
  co_await tasks.Join();
  sample_.load = std::move(load);
  sample_.time = rpc_client_.runtime().GetWallTime();
}

Task<Status> ClusterSampler::ReadCatalog() {
  ROWAN_CO_ASSIGN_OR_RETURN(sample_.status, co_await catalog_.Call(GetClusterStatusRequest{}, kCatalogTimeout));
  for (const GroupOverview& group : sample_.status.groups) {
    if (group.info.id != kCatalogGroup) continue;
    std::vector<Address> addresses;
    for (const GroupMember& member : group.info.members) addresses.push_back(member.address);
    catalog_.SetMembers(std::move(addresses));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(sample_.channels,
                            co_await catalog_.Call(ListChannelsRequest{.includes_sites = true}, kCatalogTimeout));
  ROWAN_CO_ASSIGN_OR_RETURN(const auto volumes,
                            co_await catalog_.Call(ListVolumesRequest{.includes_deleted = true}, kCatalogTimeout));
  sample_.volume_names.clear();
  for (const VolumeOverview& volume : volumes) sample_.volume_names[volume.info.id] = volume.info.name;
  co_return Status();
}

Task<> ClusterSampler::ReadLoad(NodeInfo node, ClusterRates& load) {
  Result<LoadReport> report = co_await rpc_client_.Call(node.address, GetLoadRequest{}, kLoadTimeout);
  if (!report.ok()) co_return;
  if (const auto previous = previous_reports_.find(node.id); previous != previous_reports_.end()) {
    load.AddInterval(node.name, previous->second, *report);
  }
  previous_reports_[node.id] = *std::move(report);
}

}  // namespace rowan
