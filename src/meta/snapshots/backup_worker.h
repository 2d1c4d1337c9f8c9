// A leader's part in reverts and scheduled snapshots: it proposes their steps, once the leases allow it. All progress
// is in the volumes' headers, so the next leader, also that of another shard, simply continues.
#pragma once

#include "lease/lease_authority.h"
#include "meta/snapshots/cut_coordinator.h"

namespace rowan {

class BackupWorker {
 public:
  // Lives for one term.
  BackupWorker(NodeContext context, Shard& shard, LeaseAuthority& leases, RecallManager& recalls, CutCoordinator& cuts);

  // Looks for work now, instead of at the next tick.
  void Wake() { woken_.NotifyAll(); }
  // After its last log entry, a revert lasts until the hosts have dropped their pages of the replaced content.
  bool IsFinishingRevert(VolumeId volume) const { return finishing_volumes_.contains(volume); }

 private:
  Task<> Run();
  bool HasWork(VolumeId volume);
  Task<> ServeVolume(VolumeId volume);
  Task<Status> ProposeRevertStep(VolumeId volume, volume::RevertPhase phase);
  Task<Status> ProposeScheduledSnapshot(VolumeId volume);

  NodeContext context_;
  Shard& shard_;
  LeaseAuthority& leases_;
  RecallManager& recalls_;
  CutCoordinator& cuts_;
  const Term term_;
  WaitQueue woken_;
  std::set<VolumeId> served_volumes_;
  std::set<VolumeId> finishing_volumes_;
  TaskGroup tasks_;
};

}  // namespace rowan
