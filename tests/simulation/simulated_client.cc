#include "simulation/simulated_client.h"

#include <sys/stat.h>

#include "bench/data_pattern.h"

namespace rowan {

SimulatedClient::SimulatedClient(SimulatedCluster& cluster, SimulatedHost& host, SimulatedClientOptions options)
    : cluster_(cluster),
      host_(host),
      options_(std::move(options)),
      rpc_client_(host.runtime(), {.host_name = host.name()}) {}

Task<Status> SimulatedClient::ConnectPool(NodeKind kind, std::string channel) {
  pool_.emplace(rpc_client_, ServerPoolOptions{.kind = kind,
                                               .servers = cluster_.ListEndpoints(kind),
                                               .preferred_server = options_.preferred_server,
                                               .allows_failover = options_.allows_failover,
                                               .io_timeout = options_.io_timeout,
                                               .hypervisor_clock = [this] { return cluster_.runtime().GetWallTime(); },
                                               .direct_path = options_.direct_path,
                                               .channel = std::move(channel)});
  return pool_->Connect();
}

Task<Status> SimulatedClient::OpenVolume(std::string volume_name) {
  ROWAN_CO_RETURN_IF_ERROR(co_await ConnectPool(NodeKind::kGateway));
  ROWAN_CO_ASSIGN_OR_RETURN(volume_,
                            co_await VolumeClient::Open(*pool_, {.volume_name = volume_name,
                                                                 .host_name = host_.name(),
                                                                 .uses_write_back = options_.uses_write_back,
                                                                 .state_path = "session",
                                                                 .renewal_interval = options_.renewal_interval}));
  volume_->SetHeldInodeLister([this] { return std::vector(held_inodes.begin(), held_inodes.end()); });
  volume_->reader().EnableWriterLeases();
  co_return {};
}

Task<Status> SimulatedClient::OpenChannel(std::string channel) {
  ROWAN_CO_RETURN_IF_ERROR(co_await ConnectPool(NodeKind::kSite, channel));
  ROWAN_CO_ASSIGN_OR_RETURN(channel_,
                            co_await ReleaseClient::Open(*pool_, {.channel = channel,
                                                                  .host_name = host_.name(),
                                                                  .state_path = "floor",
                                                                  .report_interval = options_.renewal_interval,
                                                                  .cluster_id = SimulatedCluster::kClusterId}));
  channel_->SetUsedReleaseLister([this](const std::vector<ReleaseNumber>&) {
    const std::set distinct(used_releases.begin(), used_releases.end());
    return std::vector(distinct.begin(), distinct.end());
  });
  co_return {};
}

Task<Result<InodeId>> SimulatedClient::CreateFile(std::string name, InodeId directory) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result,
                            co_await volume_->Mutate(CreateInode{directory, std::move(name), S_IFREG | 0644}));
  co_return result.attributes->inode;
}

Task<Result<MutationResult>> SimulatedClient::WritePattern(InodeId inode, ByteRange range, uint64_t write_id) {
  Buffer data = Buffer::Allocate(range.length);
  FillPattern(data.mutable_span(), range.offset, write_id);
  return volume_->Write({inode, range.offset}, std::move(data));
}

Task<Result<uint64_t>> ReadWriteId(ViewReader& reader, InodeId inode, ByteRange range) {
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.Read(inode, range));
  const std::vector<PatternRun> runs = ParsePattern(data.Flatten().view(), range.offset);
  if (data.size() == range.length && runs.size() == 1) co_return runs.front().write_id;
  co_return MakeError(ErrorCode::kCorrupt, "read of {} bytes of inode {} returned {} bytes from {} writes",
                      range.length, inode, data.size(), runs.size());
}

}  // namespace rowan
