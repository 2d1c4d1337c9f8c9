// Gives the live volume the content of one of its snapshots, in bounded steps (staged_changes.h). The work follows the
// difference, and copies no payload. Inode numbers and versions go on counting.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// As RevertVolumeRequest.
Status BeginRevert(LiveVolume& volume, const std::string& snapshot_name, const std::string& backup_name);
// Begins a revert to the visible snapshot, which must be set.
void BeginDiscardingStagedChanges(const OperationContext& context);
// Does one step, if a revert is in `phase`. Before kRecallingLeases the leader must have recalled the write leases, and
// before kFinishing it must have revoked the read leases.
Status AdvanceRevert(const OperationContext& context, RevertPhase phase, uint32_t record_count);
// Reads the records that the next such step will probably need, and returns the number of its changes.
size_t TouchRevertStep(LiveVolume& volume, uint32_t record_count);

// As DemoteVolumeRequest and ResyncVolumeRequest. Each begins a revert.
Status BeginDemotion(LiveVolume& volume);
Status BeginResync(LiveVolume& volume, const CommonHistory& history, const std::string& backup_name);

}  // namespace rowan::volume
