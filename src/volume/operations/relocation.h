// Points extents at copies of their bytes, for compaction. From feature version 3 on, that includes the extents of
// snapshots, unless they are frozen (RecordHistory::IsFrozen).
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// kConflict if no extent was moved.
Status ApplyRelocation(LiveVolume& volume, const Relocation& relocation, FeatureVersion feature_version);
// Reads the records that ApplyRelocation will probably need.
void TouchRelocation(LiveVolume& volume, const Relocation& relocation);

}  // namespace rowan::volume
