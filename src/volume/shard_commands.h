// The entries of a shard's log. Applying a command of type T yields a std::any that holds Result<T::Response>.
#pragma once

#include <variant>
#include <vector>

#include "base/feature_version.h"
#include "rpc/schema/shard.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/volume_move.h"

namespace rowan {

// Fences a silent attachment, if `generation` is still the node's current one.
struct ExpireAttachment {
  using Response = Empty;
  NodeId node;
  Generation generation;
};

struct ExpireSessions {
  using Response = Empty;
  VolumeId volume;
  std::vector<SessionId> sessions;
};

// Lets others go on without the buffered changes of a silent holder, if the file's lease still has `epoch` (I18).
struct BreakWriteLeaseCommand {
  using Response = Empty;
  VolumeId volume;
  InodeId inode;
  Version epoch;
};

struct PurgeDeletedSnapshots {
  using Response = Empty;
  VolumeId volume;
  Duration min_age{};
};

// Queues for reclamation the inodes that were unlinked at or before `as_of_version`, except `held_inodes` (I14).
struct FreeUnlinkedInodes {
  using Response = Empty;
  VolumeId volume;
  Version as_of_version;
  std::vector<InodeId> held_inodes;
};

// Does a bounded amount of deferred work: freed inodes, truncated ranges, deleted snapshots and deleted volumes.
struct ReclaimRecords {
  using Response = Empty;
};

// Forwards those of `objects` that are still referenced to `target`, a fresh object of the attachment of `node` that is
// their concatenation. The response is the number of bytes forwarded.
struct ForwardObjects {
  using Response = uint64_t;
  NodeId node;
  ObjectId target;
  std::vector<ObjectRange> objects;  // Each is a whole object.
};

// Drops dead objects that have been deleted from the stores.
struct ForgetObjects {
  using Response = Empty;
  std::vector<ObjectId> objects;
};

enum class MigrationStep : uint8_t {
  kFreeze,  // The volume stops serving here, and keeps its records.
  kThaw,    // A frozen volume serves again.
  kFinish,  // A frozen volume's records are deleted, but not its objects.
};

struct AdvanceMigration {
  using Response = Empty;
  VolumeId volume;
  MigrationStep step = MigrationStep::kFreeze;
};

using ShardOperation =
    std::variant<CommitRequest, AttachRequest, SetFenceRequest, CreateShardVolumeRequest, DeleteShardVolumeRequest,
                 ResizeShardVolumeRequest, HoldVolumeRequest, ResumeVolumeRequest, CreateSnapshotRequest,
                 DeleteSnapshotRequest, ExpireAttachment, ExpireSessions, FreeUnlinkedInodes, ReclaimRecords,
                 ForgetObjects, AdvanceMigration, ReceiveVolumeRequest, SetSnapshotDeletedRequest,
                 PurgeDeletedSnapshots, AcceptUnfinishedRequest, BreakWriteLeaseCommand, ForwardObjects>;

struct ShardCommand {
  // The leader's wall clock, for timestamps.
  WallTime time{};
  ShardOperation operation;

  static constexpr size_t kBaseFieldCount = 2;
  // What the leader knew to be committed. It selects the meaning of an operation whose behaviour has changed.
  FeatureVersion feature_version = kFeatureVersion1;
};

}  // namespace rowan
