// A commit writes each record of its branch again before it deletes it, and a revert each that it restores. Neither can
// fail once it has begun, so the leader first estimates what they add to its store, a page at a time.
#pragma once

#include "volume/map/live_volume.h"
#include "volume/map/size_page.h"

namespace rowan::volume {

SizePage MeasureBranch(LiveVolume& volume, BranchTag tag, const std::string& cursor);
// For a revert to the snapshot `target`.
SizePage MeasureRestoredRecords(LiveVolume& volume, Version target, const std::string& cursor);
// Requires that the commit of `tag` has been requested, and has not begun.
void RefuseOversizedCommit(LiveVolume& volume, BranchTag tag, uint64_t required_disk_bytes);

}  // namespace rowan::volume
