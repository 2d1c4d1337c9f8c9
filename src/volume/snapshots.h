// Named snapshots, pins and holds. Each snapshot of the live volume takes a version of its own.
#pragma once

#include "volume/operations.h"

namespace rowan::volume {

Result<SnapshotInfo> CreateNamedSnapshot(const OperationContext& context, const CreateSnapshotCommand& command);
// kNotFound if the name does not exist.
Status DeleteNamedSnapshot(LiveVolume& volume, const DeleteSnapshotCommand& command);
Status SetSnapshotDeleted(LiveVolume& volume, const SetSnapshotDeletedCommand& command, WallTime time);
// Ends the deleted snapshots that were deleted at least `min_age` before `time`.
void PurgeSnapshots(LiveVolume& volume, WallTime time, Duration min_age);
std::vector<SnapshotInfo> ListNamedSnapshots(LiveVolume& volume, bool lists_deleted);

Status BeginHold(LiveVolume& volume, const HoldVolumeCommand& command);
void EndHold(LiveVolume& volume, uint64_t hold_id);

}  // namespace rowan::volume
