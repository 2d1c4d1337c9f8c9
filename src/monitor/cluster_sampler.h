// Polls the catalog, the gateways and the sites, for `rowan top` and the status page. Without the catalog it keeps the
// last status and still polls the servers that it knows.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "monitor/load_rates.h"
#include "rpc/group_client.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/directory_usage.h"
#include "rpc/schema/mirror.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/volume_space.h"

namespace rowan {

struct DeletedVolume {
  VolumeOverview overview;
  std::optional<VolumeSpace> space;
};

struct ClusterSample {
  WallTime time{};
  Status catalog_error;  // If set, `status`, `channels` and `volume_names` are from an earlier sample.
  // Set for the first seconds without a leader of the catalog or a shard. `catalog_error`, `status`, `channels`, and
  // the space of a shard that does not answer, are then from before, because an election is no outage.
  bool is_electing = false;
  ClusterStatus status;
  std::vector<ChannelOverview> channels;
  std::map<VolumeId, std::string> volume_names;
  // By volume name. A shard that does not answer keeps its entries, so that their lag goes on growing.
  std::map<std::string, MirrorStatus> mirrors;
  // Of every volume that is not deleted, by name. It is absent if the volume's shard did not answer the last poll.
  std::map<std::string, std::optional<VolumeSpace>> volume_spaces;
  std::vector<DeletedVolume> deleted_volumes;  // Those that can still be restored.
  // The rates since the previous sample. It omits a server that did not answer this poll, or has no earlier report.
  ClusterRates load;
};

class ClusterSampler {
 public:
  ClusterSampler(RpcClient& rpc_client, std::vector<Address> catalog_addresses);

  // Completes within a few seconds, even if servers are down. sample() may be called while it runs.
  Task<> Update();
  const ClusterSample& sample() const { return sample_; }
  // Asks the shard that had the volume at the last sample.
  Task<Result<DirectoryUsagePage>> FetchDirectoryUsage(std::string volume_name, GetDirectoryUsageQuery query);
  const std::map<std::string, VolumeInfo>& live_volumes() const { return live_volumes_; }
  GroupClient& GetShardClient(const GroupInfo& shard);

 private:
  Task<Status> ReadCatalog();
  Task<Result<ClusterStatus>> ReadStatus();
  void SetVolumes(const std::vector<VolumeOverview>& volumes);
  std::optional<VolumeSpace> FindSpace(VolumeId volume) const;
  // Whether the sample from before may still stand in for one that shows no leader.
  bool MayAwaitElection();
  Task<> ReadLoad(NodeInfo node, ClusterRates& load);
  Task<> ReadMirrors(GroupInfo shard);
  Task<> ReadVolumeSpaces(GroupInfo shard, std::map<VolumeId, VolumeSpace>& spaces);

  RpcClient& rpc_client_;
  GroupClient catalog_;
  std::map<GroupId, GroupClient> shards_;
  std::map<std::string, VolumeInfo> live_volumes_;
  std::map<NodeId, LoadReport> previous_reports_;
  std::map<VolumeId, VolumeSpace> spaces_;
  // The findings with Problem::IsAboutVolume, which are refreshed less often than the others.
  std::vector<Problem> volume_findings_;
  TimePoint next_volume_check_time_;
  // Absent while the sample shows an outage, or before the first one.
  std::optional<TimePoint> last_stable_time_;
  ClusterSample sample_;
};

}  // namespace rowan
