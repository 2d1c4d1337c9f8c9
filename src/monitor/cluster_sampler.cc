#include "monitor/cluster_sampler.h"

#include "rpc/schema/shard.h"

namespace rowan {
namespace {

// Long enough for the catalog to elect a new leader.
constexpr Duration kCatalogTimeout = 3s;
constexpr Duration kLoadTimeout = 900ms;
// Covers a call to a leader that hangs, an election, and the new leader's wait for the heartbeats of the old one.
constexpr Duration kMaxElectionDuration = 10s;
constexpr Duration kVolumeCheckInterval = 5s;

// A new leader of the catalog knows neither the nodes nor the shards' leaders until their heartbeats arrive.
bool HasAllLeaders(const ClusterStatus& status) {
  return std::ranges::all_of(status.groups, [](const GroupOverview& group) { return bool{group.status.leader}; }) &&
         std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
           return node.has_reported || !node.info.is_live || node.report_age > kMaxElectionDuration;
         });
}

std::vector<Address> ListMemberAddresses(const GroupInfo& group) {
  std::vector<Address> addresses;
  std::ranges::transform(group.members, std::back_inserter(addresses), &GroupMember::address);
  return addresses;
}

}  // namespace

ClusterSampler::ClusterSampler(RpcClient& rpc_client, std::vector<Address> catalog_addresses)
    : rpc_client_(rpc_client), catalog_(rpc_client, kCatalogGroup, std::move(catalog_addresses)) {}

Task<> ClusterSampler::Update() {
  const Status error = co_await ReadCatalog();
  if (!error.ok()) sample_.is_electing = MayAwaitElection();
  if (!sample_.is_electing) sample_.catalog_error = error;
  ClusterRates load{.volume_totals = sample_.load.volume_totals};
  std::erase_if(load.volume_totals, [&](const auto& entry) { return !sample_.volume_names.contains(entry.first); });
  std::map<VolumeId, VolumeSpace> spaces;
  TaskGroup tasks;
  for (const NodeStatus& node : sample_.status.nodes) {
    const bool serves_clients = node.info.kind == NodeKind::kGateway || node.info.kind == NodeKind::kSite;
    if (serves_clients && (node.info.is_live || !sample_.catalog_error.ok())) tasks.Spawn(ReadLoad(node.info, load));
  }
  for (const GroupOverview& group : sample_.status.groups) {
    if (group.info.id != kCatalogGroup && sample_.catalog_error.ok()) {
      tasks.Spawn(ReadMirrors(group.info));
      tasks.Spawn(ReadVolumeSpaces(group.info, spaces));
    }
  }
  co_await tasks.Join();
  sample_.load = std::move(load);
  if (sample_.is_electing) spaces.merge(spaces_);
  spaces_ = std::move(spaces);
  sample_.volume_spaces.clear();
  for (const auto& [name, volume] : live_volumes_) sample_.volume_spaces[name] = FindSpace(volume.id);
  for (DeletedVolume& volume : sample_.deleted_volumes) volume.space = FindSpace(volume.overview.info.id);
  sample_.time = rpc_client_.runtime().GetWallTime();
}

std::optional<VolumeSpace> ClusterSampler::FindSpace(VolumeId volume) const {
  const auto found = spaces_.find(volume);
  return found != spaces_.end() ? std::optional(found->second) : std::nullopt;
}

bool ClusterSampler::MayAwaitElection() {
  if (last_stable_time_ && rpc_client_.runtime().Now() > *last_stable_time_ + kMaxElectionDuration) {
    last_stable_time_.reset();
  }
  return last_stable_time_.has_value();
}

Task<Result<ClusterStatus>> ClusterSampler::ReadStatus() {
  const TimePoint now = rpc_client_.runtime().Now();
  const GetClusterStatusRequest request{.checks_volumes = now >= next_volume_check_time_};
  ROWAN_CO_ASSIGN_OR_RETURN(ClusterStatus status, co_await catalog_.Call(request, kCatalogTimeout));
  if (request.checks_volumes) {
    next_volume_check_time_ = now + kVolumeCheckInterval;
    volume_findings_.clear();
    std::ranges::copy_if(status.findings, std::back_inserter(volume_findings_), &Problem::IsAboutVolume);
  } else {
    // They are notices, so they belong at the end.
    std::ranges::copy(volume_findings_, std::back_inserter(status.findings));
  }
  co_return status;
}

Task<Status> ClusterSampler::ReadCatalog() {
  ROWAN_CO_ASSIGN_OR_RETURN(ClusterStatus status, co_await ReadStatus());
  for (const GroupOverview& group : status.groups) {
    if (group.info.id == kCatalogGroup) catalog_.SetMembers(ListMemberAddresses(group.info));
  }
  const bool has_all_leaders = HasAllLeaders(status);
  if (has_all_leaders) last_stable_time_ = rpc_client_.runtime().Now();
  sample_.is_electing = !has_all_leaders && MayAwaitElection();
  if (sample_.is_electing) {
    next_volume_check_time_ = {};  // A shard without a leader was not checked.
    co_return Status();
  }
  sample_.status = std::move(status);
  ROWAN_CO_ASSIGN_OR_RETURN(sample_.channels,
                            co_await catalog_.Call(ListChannelsRequest{.includes_sites = true}, kCatalogTimeout));
  ROWAN_CO_ASSIGN_OR_RETURN(const auto volumes,
                            co_await catalog_.Call(ListVolumesRequest{.includes_deleted = true}, kCatalogTimeout));
  SetVolumes(volumes);
  co_return Status();
}

void ClusterSampler::SetVolumes(const std::vector<VolumeOverview>& volumes) {
  sample_.volume_names.clear();
  sample_.deleted_volumes.clear();
  live_volumes_.clear();
  for (const VolumeOverview& volume : volumes) {
    sample_.volume_names[volume.info.id] = volume.info.name;
    if (volume.deletion_time == WallTime()) {
      live_volumes_[volume.info.name] = volume.info;
    } else {
      sample_.deleted_volumes.push_back({volume, FindSpace(volume.info.id)});
    }
  }
  std::erase_if(sample_.mirrors, [&](const auto& entry) { return !live_volumes_.contains(entry.first); });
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

Task<Result<DirectoryUsagePage>> ClusterSampler::FetchDirectoryUsage(std::string volume_name,
                                                                     GetDirectoryUsageQuery query) {
  const auto volume = live_volumes_.find(volume_name);
  if (volume == live_volumes_.end()) {
    co_return MakeError(ErrorCode::kNotFound, "volume {:?} does not exist", volume_name);
  }
  const ValidateRequest request{volume->second.group, {{.view = {volume->second.id}, .query = query}}};
  const auto shard = shards_.find(request.group);
  if (shard == shards_.end()) co_return MakeError(ErrorCode::kUnavailable, "shard {} is unknown", request.group);
  ROWAN_CO_ASSIGN_OR_RETURN(ValidateResponse response, co_await shard->second.Call(request, kLoadTimeout));
  if (response.answers.size() != 1) co_return MakeError(ErrorCode::kCorrupt, "{} answers", response.answers.size());
  ROWAN_CO_ASSIGN_OR_RETURN(Answer answer, std::move(response.answers.front().answer));
  if (auto* page = std::get_if<DirectoryUsagePage>(&answer)) co_return std::move(*page);
  co_return MakeError(ErrorCode::kCorrupt, "the answer has type index {}", answer.index());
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
