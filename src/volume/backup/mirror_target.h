// The state machine of a volume that mirrors one of another cluster (rpc/schema/backup.h). A round stages its changes
// (staged_changes.h), and only the session and the epoch of its latest BeginMirrorRound can add to them.
#pragma once

#include "rpc/schema/mirror.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

// As UpdateMirrorRequest. Before FinishMirrorRound, the leader must have revoked all read leases.
Result<std::vector<std::string>> ApplyMirrorStep(const OperationContext& context, uint64_t epoch,
                                                 const MirrorStep& step);
// Returns the round whose data `session` brings, or null.
MirrorRound* FindMirrorRound(LiveVolume& volume, SessionId session);
// Neither the quota nor the size of a block volume limits it: the source has enforced both.
OperationResult ApplyMirrorWrite(const OperationContext& context, MirrorRound& round, const WriteData& write);
Status PromoteMirror(const OperationContext& context);
// Call it when a revert restores `chunk` at `key`, so that a later update copies the ranges that `chunk` lacks.
void RestoreLostRanges(const OperationContext& context, const RecordKey& key, const Chunk& chunk);

// Absent until an update has ended, and after a demotion.
// Sets the fields of `status` for whichever form the last update has saved.
void LoadMirroredSettings(LiveVolume& volume, BackupStatus& status);
void DeleteMirroredSettings(LiveVolume& volume);

}  // namespace rowan::volume
