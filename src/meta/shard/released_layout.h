// What a ShardCommand could contain at feature versions 2 and 3. It changes only when a release begins.
#pragma once

#include "raft/released_layout.h"
#include "volume/shard/shard_commands.h"

namespace rowan {

using ReleasedShardLayout2 =
    TypeList<Released<Attributes, 14>, Released<CloseFile, 3>, Released<CreateInode, 10>, Released<CreateLink, 4>,
             Released<CreateShardVolumeCommand, 7>, Released<CreateSnapshotCommand, 8>, Released<FileLock, 7>,
             Released<LockType, 4>, Released<LookupQuery, 4>, Released<MigrationStep, 3>, Released<MirrorStep, 4>,
             Released<Mutation, 13>, Released<OpenSession, 5>, Released<Operation, 19>, Released<Privilege, 3>,
             Released<RenameMode, 3>, Released<SetLock, 4>, Released<SetSnapshotDeletedCommand, 6>,
             Released<ShardCommand, 3>, Released<ShardOperation, 29>, Released<UnfinishedCause, 5>,
             Released<WriteData, 9>, Released<XattrMode, 4>, Released<volume::RevertPhase, 4>>;

using ReleasedShardLayout3 =
    TypeList<Released<Attributes, 14>, Released<BeginMirrorRound, 5>, Released<BufferedChange, 9>,
             Released<CloseFile, 3>, Released<CreateInode, 10>, Released<CreateLink, 4>,
             Released<CreateShardVolumeCommand, 7>, Released<CreateSnapshotCommand, 8>, Released<FileLock, 7>,
             Released<LockType, 4>, Released<LookupQuery, 4>, Released<MigrationStep, 3>, Released<MirrorStep, 4>,
             Released<Mutation, 17>, Released<OpenSession, 5>, Released<Operation, 22>, Released<Privilege, 3>,
             Released<RemoveEntry, 4>, Released<RenameEntry, 6>, Released<RenameMode, 3>, Released<ReturnWriteLease, 3>,
             Released<SetAttributes, 14>, Released<SetLock, 4>, Released<SetSnapshotDeletedCommand, 6>,
             Released<SetXattr, 7>, Released<ShardCommand, 3>, Released<ShardOperation, 33>,
             Released<UnfinishedCause, 5>, Released<WriteData, 10>, Released<XattrMode, 4>,
             Released<volume::RevertPhase, 4>>;

}  // namespace rowan
