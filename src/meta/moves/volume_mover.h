// The source leader's side of a volume move (rpc/schema/volume_move.h). One volume is copied at a time, but a move that
// waits for its target's first answer delays no other. It records its progress in the log, so that a new leader
// continues the copy (volume_exporter.h). It lets a frozen volume serve at once if the move was not committed, and
// otherwise once the target has confirmed that no earlier attempt has activated it, or still can.
#pragma once

#include "cluster/cluster_view.h"
#include "lease/lease_authority.h"
#include "meta/shard/shard.h"

namespace rowan {

class VolumeMover {
 public:
  // Lives for one term.
  VolumeMover(NodeContext context, Shard& shard, LeaseAuthority& leases)
      : context_(context), shard_(shard), leases_(leases), term_(shard.group().GetLeaderTerm()) {}

  // Call it on confirmed state. Starts the move unless it is running, and returns true if it is complete.
  // Fails only with kMoveCancelled.
  Result<bool> AdvanceMove(const MoveShardVolumeRequest& request);

 private:
  bool IsCancelling(VolumeId volume, LogIndex move_id) const;
  Status CheckNotCancelling(const ReceiveVolumeRequest& page) const;
  Task<> RunMove(MoveShardVolumeRequest request);
  Task<Status> RunAttempt(MoveShardVolumeRequest request);
  // Begins a new attempt on the target. Unless it `keeps_records` of earlier ones, waits until they are deleted.
  Task<Result<ArrivalState>> BeginAttempt(const MoveShardVolumeRequest& request, ReceiveVolumeRequest& page,
                                          bool keeps_records);
  // After the target has run out of space.
  Task<Status> CancelMove(MoveShardVolumeRequest request);
  // Freezes the volume and sends all its records, but does not activate the target. `page` is then the last one sent.
  Task<Status> CopyVolume(ReceiveVolumeRequest& page);
  Task<Result<ArrivalState>> SendPage(const ReceiveVolumeRequest& page, Duration timeout);
  // Sends the backlog, and compares the target's copy with this shard's records of that moment. The volume serves.
  Task<Status> VerifyCopy(ReceiveVolumeRequest& page);
  Task<Result<Empty>> ProposeMigrationStep(AdvanceMigration command);
  // Proposes nothing before feature version 5.
  Task<Status> ProposeProgress(AdvanceMigration command);

  NodeContext context_;
  Shard& shard_;
  LeaseAuthority& leases_;
  const Term term_;
  uint64_t attempt_count_ = 0;
  std::map<VolumeId, LogIndex> cancelling_moves_;
  std::set<VolumeId> running_volumes_;  // Each has one task.
  bool is_copying_ = false;             // The shard has only one exporter.
  TaskGroup tasks_;
};

}  // namespace rowan
