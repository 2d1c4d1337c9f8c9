// Commits one transaction of a volume at a time, in bounded steps (CommitPhase). The work follows the branch's records.
//
// From the first step until the result is visible, the branch claims the live inodes that it has changed. Mutations of
// those wait, so the validation stays true, and all others go on. A small branch is merged and published in one entry.
// A larger one first takes a snapshot, from which readers get the claimed inodes until the last entry.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// In records and extents. Both are part of the state machine's definition, like kReclamationBudget.
inline constexpr size_t kRecordsPerCommitStep = 1024;
inline constexpr size_t kMaxSingleEntryRecords = 512;

// The transaction whose commit is in progress or is the next one, or BranchTag().
BranchTag FindNextCommit(const VolumeHeader& header);
// Whether the open transaction `tag` can be merged in one entry.
bool FitsSingleEntry(const VolumeHeader& header, BranchTag tag);
// kVolumeHeld if the step must wait for the end of a hold.
Status AdvanceCommit(const OperationContext& context, const AdvanceCommitCommand& command);

// Returns the highest version up to `reported_version` at which every unlink that has happened was also visible.
Version ExcludeHiddenUnlinks(const VolumeHeader& header, Version reported_version);

}  // namespace rowan::volume
