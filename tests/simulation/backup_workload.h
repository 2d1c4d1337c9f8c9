// A volume that is reverted from snapshot to snapshot while hosts read it, and that is mirrored to a second volume. It
// has a volume of its own, because the other workloads would take a revert for lost writes.
#pragma once

#include "admin/mirror/volume_mirror.h"
#include "simulation/workload.h"

namespace rowan {

// `rowan mirror` between two volumes of one cluster, on the administrator's runtime.
class SimulatedMirror {
 public:
  explicit SimulatedMirror(SimulatedCluster& cluster, uint64_t bytes_per_second = 0);

  Task<Result<MirrorResult>> Update(VolumeId source_volume, std::string target_name);
  ServerPool& pool() { return pool_; }

  MirrorProgress progress;

 private:
  RpcClient rpc_client_;
  GroupDirectory groups_;
  ServerPool pool_;
  bool is_connected_ = false;
  ClusterAccess access_{groups_, pool_};
  CallReceiver<ClusterAccess> receiver_{rpc_client_.runtime(), access_};
  MirrorLink link_;
};

class BackupWorkload final : public Workload {
 public:
  BackupWorkload(WorkloadContext& context, VolumeInfo volume) : context_(context), volume_(std::move(volume)) {}

  Task<> SetUp(SimulatedClient& client) override;
  Task<> RunWrite(SimulatedClient& client) override;
  Task<> RunRead(SimulatedClient& client) override;
  Task<> Verify(SimulatedClient& client) override { return RunRead(client); }

  // Reverts and mirrors until the workloads stop. Then checks that the mirror catches up, and deletes it.
  Task<> RunAdministrator();

 private:
  Task<Status> CreateRevision(SimulatedClient& client, uint32_t revision);
  Task<> RunReverts();
  Task<> CheckMirror(SimulatedMirror& mirror, size_t first_index);
  // Returns the first index from `first_index` on at which the volume has had `revision`, or else revisions_.size().
  size_t FindRevision(uint64_t revision, size_t first_index) const;

  WorkloadContext& context_;
  const VolumeInfo volume_;
  InodeId file_;
  InodeId scratch_file_;
  std::vector<uint64_t> revisions_;  // The first content, and the target of each revert that has been requested.
  size_t seen_index_ = 0;            // The last of `revisions_` that anyone has seen.
};

}  // namespace rowan
