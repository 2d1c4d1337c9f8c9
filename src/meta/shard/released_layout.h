// What a ShardCommand could contain at feature versions 4 and 5. It changes only when a release begins.
#pragma once

#include "raft/released_layout.h"
#include "volume/shard/shard_commands.h"

namespace rowan {

using ReleasedShardLayout4 =
    TypeList<Released<AdvanceMigration, 3>, Released<Attributes, 14>, Released<BeginMirrorRound, 5>,
             Released<BufferedChange, 9>, Released<CloseFile, 3>, Released<CreateInode, 10>, Released<CreateLink, 4>,
             Released<CreateShardVolumeCommand, 7>, Released<CreateSnapshotCommand, 8>, Released<FileLock, 7>,
             Released<FinishMirrorRound, 8>, Released<LockType, 4>, Released<LookupQuery, 4>, Released<MarkImport, 3>,
             Released<MigrationStep, 6>, Released<MirrorStep, 6>, Released<Mutation, 18>, Released<OpenSession, 6>,
             Released<Operation, 22>, Released<Privilege, 3>, Released<RemoveEntry, 4>, Released<RenameEntry, 6>,
             Released<RenameMode, 3>, Released<ReturnWriteLease, 3>, Released<SetAttributes, 14>, Released<SetLock, 4>,
             Released<SetSnapshotDeletedCommand, 6>, Released<SetXattr, 7>, Released<ShardCommand, 4>,
             Released<ShardOperation, 35>, Released<UnfinishedCause, 5>, Released<WriteData, 12>,
             Released<XattrMode, 4>, Released<volume::RevertPhase, 4>>;

using ReleasedShardLayout5 =
    TypeList<Released<AdvanceMigration, 4>, Released<AdvanceRevertCommand, 3>, Released<Attributes, 14>,
             Released<BeginMirrorRound, 7>, Released<BufferedChange, 9>, Released<CloseFile, 3>,
             Released<CreateInode, 10>, Released<CreateLink, 4>, Released<CreateShardVolumeCommand, 7>,
             Released<CreateSnapshotCommand, 8>, Released<FileLock, 7>, Released<FinishMirrorRound, 9>,
             Released<ForwardObjects, 8>, Released<Grant, 10>, Released<GrantScope, 2>, Released<HoldVolumeCommand, 5>,
             Released<LockType, 6>, Released<LookupQuery, 4>, Released<MarkImport, 3>, Released<MigrationStep, 8>,
             Released<MirrorStep, 6>, Released<MirroredInode, 9>, Released<MirroredSetting, 3>, Released<Mutation, 22>,
             Released<OpenSession, 6>, Released<Operation, 31>, Released<Privilege, 3>,
             Released<ReceiveVolumeCommand, 7>, Released<ReclaimRecords, 1>, Released<RemoveEntry, 4>,
             Released<RenameEntry, 6>, Released<RenameMode, 3>, Released<RequestId, 3>, Released<ReturnWriteLease, 3>,
             Released<SetAttributes, 14>, Released<SetLock, 4>, Released<SetSnapshotDeletedCommand, 6>,
             Released<SetXattr, 7>, Released<ShardCommand, 4>, Released<ShardOperation, 46>,
             Released<UnfinishedCause, 5>, Released<WriteData, 12>, Released<XattrMode, 4>,
             Released<volume::CommitPhase, 4>, Released<volume::RevertPhase, 4>, Released<volume::TreeJobPhase, 3>>;

}  // namespace rowan
