// Lets a revert or a mirror round change the live records over many log entries, and show the result at once.
//
// Meanwhile queries, pins and snapshots of the live volume get BackupState::visible_snapshot, and clients learn no
// later version than that. So every staged change has a version above all that any client has seen or cached.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

void BeginStaging(const OperationContext& context);
// The leader must have revoked all read leases, and the volume must not be held.
void PublishStagedChanges(const OperationContext& context);

// kReadOnly for a mirror, and kVolumeHeld while a revert is staging.
Status CheckNotStaging(const VolumeHeader& header);

// Drops all links of the inode `id`, if it has any. Hosts that have it open can go on using it (I14).
void UnlinkStagedInode(const OperationContext& context, InodeId id);

}  // namespace rowan::volume
