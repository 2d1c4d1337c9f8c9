// The life of a tree job (rpc/schema/tree_job.h, journal/tree-jobs.md). All its progress is in the volume, so any
// leader continues it, also that of another shard.
//
// Until its last step a job changes nothing that a client can see, and that step is one rename: a removed tree moves
// into the hidden directory, and a copy out of it. While a removal runs, changes of its tree's entries and directories
// wait, so what it has checked stays true.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Refuses `operation` as CheckNotHidden does, and with kVolumeHeld if it would change what a removal is checking.
Status CheckTreeJobsAllow(LiveVolume& volume, const Operation& operation);
// kVolumeHeld if the commit of a transaction on `directory` could change what a removal is checking.
Status CheckTreeJobsAllowCommit(LiveVolume& volume, InodeId directory);
// Ends all running jobs with `outcome`.
void FailTreeJobs(LiveVolume& volume, const Status& outcome);

// Whether the live records may be changed in the background now.
bool MayChangeTrees(const VolumeHeader& header);
// kVolumeHeld if the step must wait, and kRecallNeeded if the quota that it needs is reserved for buffered writes.
Status AdvanceTreeJob(const OperationContext& context, const AdvanceTreeJobCommand& command);
Result<Answer> GetTreeJobStatus(LiveVolume& volume, const GetTreeJobQuery& query);

}  // namespace rowan::volume
