// Composite snapshots, which partial releases publish: a base snapshot with overrides of some records.
//
// A composite snapshot takes a number from the volume's versions, and keeps the volume's inode numbers, so sites and
// hosts treat it as any other snapshot. Its base is never composite: one that builds on another copies its overrides.
// An overriding chunk holds a full reference for each extent, and the base is frozen, so neither ever changes.
#pragma once

#include "volume/branch/branch_commands.h"
#include "volume/map/live_volume.h"

namespace rowan::volume {

// kConflict if it has been deleted.
Result<CompositeSnapshot*> FindComposite(LiveVolume& volume, Version composite);
Result<Version> BeginComposite(LiveVolume& volume, const BeginCompositeCommand& command);
Status ExtendComposite(LiveVolume& volume, const ExtendCompositeCommand& command);

// A composite snapshot without references, or Version().
Version FindDeletedComposite(const VolumeHeader& header);
// Deletes a bounded number of its overrides, and then forgets it. Returns the number of records and extents, at
// least 1.
size_t DeleteOverrides(LiveVolume& volume, Version composite);

}  // namespace rowan::volume
