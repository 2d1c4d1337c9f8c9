#include "monitor/cluster_sampler.h"

namespace rowan {
namespace {

// Long enough for the catalog to elect a new leader.
constexpr Duration kCatalogTimeout = 3s;
constexpr Duration kLoadTimeout = 900ms;

std::vector<Address> ListMemberAddresses(const GroupInfo& group) {
  std::vector<Address> addresses;
  std::ranges::transform(group.members, std::back_inserter(addresses), &GroupMember::address);
  return addresses;
}

}  // namespace

ClusterSampler::ClusterSampler(RpcClient& rpc_client, std::vector<Address> catalog_addresses)
    : rpc_client_(rpc_client), catalog_(rpc_client, kCatalogGroup, std::move(catalog_addresses)) {}

Task<> ClusterSampler::Update() {
  sample_.catalog_error = co_await ReadCatalog();
  ClusterRates load{.volume_totals = sample_.load.volume_totals};
  std::erase_if(load.volume_totals, [&](const auto& entry) { return !sample_.volume_names.contains(entry.first); });
  std::map<VolumeId, VolumeSpace> spaces;
  TaskGroup tasks;
  for (const NodeStatus& node : sample_.status.nodes) {
    const bool serves_clients = node.info.kind == NodeKind::kGateway || node.info.kind == NodeKind::kSite;
    if (serves_clients && (node.info.is_live || !sample_.catalog_error.ok())) tasks.Spawn(ReadLoad(node.info, load));
  }
  for (const GroupOverview& group : sample_.status.groups) {
    if (group.info.id != kCatalogGroup && group.volume_count > 0 && sample_.catalog_error.ok()) {
      tasks.Spawn(ReadMirrors(group.info));
      tasks.Spawn(ReadVolumeSpaces(group.info, spaces));
    }
  }
  co_await tasks.Join();
  sample_.load = std::move(load);
  sample_.volume_spaces.clear();
  for (const auto& [name, volume] : live_volumes_) {
    const auto found = spaces.find(volume.id);
    sample_.volume_spaces[name] = found != spaces.end() ? std::optional(found->second) : std::nullopt;
  }
  sample_.time = rpc_client_.runtime().GetWallTime();
}

Task<Status> ClusterSampler::ReadCatalog() {
  ROWAN_CO_ASSIGN_OR_RETURN(sample_.status, co_await catalog_.Call(GetClusterStatusRequest{}, kCatalogTimeout));
  for (const GroupOverview& group : sample_.status.groups) {
    if (group.info.id == kCatalogGroup) {
      catalog_.SetMembers(ListMemberAddresses(group.info));
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(sample_.channels,
                            co_await catalog_.Call(ListChannelsRequest{.includes_sites = true}, kCatalogTimeout));
  ROWAN_CO_ASSIGN_OR_RETURN(const auto volumes,
                            co_await catalog_.Call(ListVolumesRequest{.includes_deleted = true}, kCatalogTimeout));
  sample_.volume_names.clear();
  live_volumes_.clear();
  for (const VolumeOverview& volume : volumes) {
    sample_.volume_names[volume.info.id] = volume.info.name;
    if (volume.deletion_time == WallTime()) {
      live_volumes_[volume.info.name] = volume.info;
    }
  }
  std::erase_if(sample_.mirrors, [&](const auto& entry) { return !live_volumes_.contains(entry.first); });
  co_return Status();
}

GroupClient& ClusterSampler::GetShardClient(const GroupInfo& shard) {
  GroupClient& client = shards_.try_emplace(shard.id, rpc_client_, shard.id, std::vector<Address>()).first->second;
  client.SetMembers(ListMemberAddresses(shard));
  return client;
}

Task<> ClusterSampler::ReadVolumeSpaces(GroupInfo shard, std::map<VolumeId, VolumeSpace>& spaces) {
  const auto response = co_await GetShardClient(shard).Call(ListVolumeSpaceRequest{shard.id}, kLoadTimeout);
  if (response.ok()) {
    spaces.insert(response->begin(), response->end());
  }
}

Task<> ClusterSampler::ReadMirrors(GroupInfo shard) {
  const auto mirrors = co_await GetShardClient(shard).Call(ListMirrorsRequest{shard.id}, kLoadTimeout);
  for (const auto& [name, volume] : live_volumes_) {
    if (!mirrors.ok() || volume.group != shard.id) {
      continue;
    }
    if (const auto found = mirrors->find(volume.id); found != mirrors->end()) {
      sample_.mirrors[name] = found->second;
    } else {
      sample_.mirrors.erase(name);
    }
  }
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
