// The changes that were made outside a transaction or an import, for which a publish refuses a live volume
// (journal/default-release.md). The header keeps the latest few, so the cost does not grow with the volume. It always
// has the very last one, which alone decides. An import that has not finished blocks a publish by its mark instead.
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

// Call it before each change at feature version 6. The Record functions do nothing before the first call.
void BeginTrackingChanges(LiveVolume& volume);

// Call these after the change. `inode` and `name` are as in UncommittedChange.
void RecordUncommittedChange(LiveVolume& volume, InodeId inode, std::string_view name);
void RecordUncommittedEvent(LiveVolume& volume, std::string_view description);
// For an operation that has applied to the live records, and not for an import.
void RecordUncommittedOperation(LiveVolume& volume, const Operation& operation);

// kNotPermitted, with the changed paths, if there is a change after the newest of the full releases behind
// `released_snapshots`. It succeeds if that is empty.
Status CheckNoUncommittedChange(LiveVolume& volume, const std::vector<Version>& released_snapshots);

}  // namespace rowan::volume
