// The snapshots that a volume takes and expires by itself. Only they have NamedSnapshot::is_scheduled, so a schedule
// deletes no other, whatever its name.
#pragma once

#include "rpc/schema/volume_space.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

// As SetSnapshotScheduleRequest.
Status SetSnapshotSchedule(const OperationContext& context, Duration interval, uint32_t keep_count);
// Has no effect unless a snapshot is due at `context.time`. If it cannot be taken, none expires either.
Status TakeScheduledSnapshot(const OperationContext& context);
// As VolumeSpace::schedule.
std::optional<ScheduleProgress> GetScheduleProgress(LiveVolume& volume);

}  // namespace rowan::volume
