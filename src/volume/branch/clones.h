// Clones (journal/branches.md). A clone is a volume on the shard of its source, whose history begins with a snapshot
// of the source. It *inherits* the records that it has not changed (RecordHistory), and counts only its own objects.
// The inherited objects last because the source keeps that snapshot, frozen, and is not purged before the clone.
#pragma once

#include "volume/branch/branch_commands.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

struct LiveShard;

// `context` is of the source. `version_history` is that of a new volume.
Status CreateClone(LiveShard& shard, const OperationContext& context, const CreateShardCloneCommand& command,
                   VersionHistory version_history);
// Before feature version 6, a clone never got the rows of the marks that its snapshot's list omits. If `volume` is such
// a clone, this begins the search for them. Call it before each change at feature version 6.
void RepairInheritedMarks(LiveVolume& volume);
// Releases the source's snapshot if `volume` is a clone. Call it when the shard deletes `volume`.
void DetachClone(LiveShard& shard, const LiveVolume& volume);
// For a purged volume that has clones: begins to free all that they do not inherit.
void TrimPurgedSource(const OperationContext& context);

// Copies the next inherited records into the live table, and after the last one ends the reads of the ancestors.
// Requires MapState::flattening_cursor. Returns the number of records processed, at least 1. A dry run only reads.
size_t FlattenNextRecords(LiveVolume& volume, bool is_dry_run = false);

}  // namespace rowan::volume
