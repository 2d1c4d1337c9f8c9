// Named snapshots, pins and holds. Each snapshot of the live volume takes a version of its own.
#pragma once

#include "volume/live_volume.h"

namespace rowan::volume {

Result<SnapshotInfo> CreateNamedSnapshot(LiveVolume& volume, const CreateSnapshotRequest& request, WallTime time);
// kNotFound if the name does not exist.
Status DeleteNamedSnapshot(LiveVolume& volume, const DeleteSnapshotRequest& request);
std::vector<SnapshotInfo> ListNamedSnapshots(LiveVolume& volume);

Status BeginHold(LiveVolume& volume, const HoldVolumeRequest& request);
void EndHold(LiveVolume& volume, uint64_t hold_id);

}  // namespace rowan::volume
