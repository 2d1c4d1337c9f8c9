// The entries of a shard's log. Applying a command of type T yields a std::any that holds Result<T::Response>.
#pragma once

#include <variant>
#include <vector>

#include "base/feature_version.h"
#include "rpc/schema/shard.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/topology.h"
#include "rpc/schema/volume_move.h"
#include "volume/backup/backup_commands.h"
#include "volume/branch/branch_commands.h"
#include "volume/branch/transaction_commands.h"
#include "volume/tree/tree_job_commands.h"

namespace rowan {

// The leader derives each of these from the request of the same name, which documents its fields. No command's `group`
// is read, and `lease_return` is empty; format 1 has both.

struct CommitCommand {
  using Format = LogEntryFormat;
  using Response = CommitResponse;
  GroupId group;
  NodeId node;
  Generation generation;
  uint64_t object_watermark = 0;
  std::vector<Mutation> mutations;
  std::vector<Relocation> relocations;
  LeaseReturn lease_return;
  bool is_space_low = false;
};

struct AttachCommand {
  using Format = LogEntryFormat;
  using Response = AttachResponse;
  GroupId group;
  NodeId node;
  Generation replaced_generation;
};

struct SetFenceCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  NodeId node;
  bool is_fenced = false;
  RequestId request_id;
};

struct CreateShardVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  uint64_t block_size_bytes = 0;
  uint64_t quota_bytes = 0;
  uint32_t root_user_id = 0;
  uint32_t root_group_id = 0;

  static constexpr size_t kBaseFieldCount = 6;
  VolumeId mirror_source;
};

struct DeleteShardVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
};

struct ResizeShardVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  std::optional<uint64_t> block_size_bytes;
  std::optional<uint64_t> quota_bytes;
  RequestId request_id;
};

struct SetUserQuotaCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  std::optional<uint32_t> user_id;
  std::optional<uint64_t> quota_bytes;
  RequestId request_id;
};

struct HoldVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  uint64_t hold_id = 0;
  Duration timeout{};

  static constexpr size_t kBaseFieldCount = 4;
  bool allows_unfinished_files = false;
  std::vector<Version> released_snapshots;  // Feature version 6.
};

struct ResumeVolumeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  uint64_t hold_id = 0;
};

struct CreateSnapshotCommand {
  using Format = LogEntryFormat;
  using Response = SnapshotInfo;
  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
  uint64_t hold_id = 0;
  Version source_snapshot;
  LogIndex attempt;

  static constexpr size_t kBaseFieldCount = 7;
  std::string client_name;
};

struct DeleteSnapshotCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
  LogIndex attempt;
};

struct SetSnapshotDeletedCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
  bool is_deleted = false;

  static constexpr size_t kBaseFieldCount = 5;
  std::string client_name;
};

struct AcceptUnfinishedCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  InodeId inode;
  std::string import_path;
  RequestId request_id;
};

struct ReceiveVolumeCommand {
  using Format = LogEntryFormat;
  using Response = ArrivalState;
  GroupId group;
  VolumeId volume;
  MoveAttempt attempt;
  uint64_t page_number = 0;
  std::vector<RecordChange> changes;
  bool is_last = false;

  static constexpr size_t kBaseFieldCount = 6;
  bool keeps_records = false;
};

struct RecordVolumeDeletionCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  LogIndex deletion_index;
};

// The leader proposes the others by itself.

// Fences a silent attachment, if `generation` is still the node's current one.
struct ExpireAttachment {
  using Format = LogEntryFormat;
  using Response = Empty;
  NodeId node;
  Generation generation;
};

struct ExpireSessions {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  std::vector<SessionId> sessions;
};

// Lets others go on without the buffered changes of a silent holder, if the file's lease still has `epoch` (I18).
struct BreakWriteLeaseCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  InodeId inode;
  Version epoch;
};

struct PurgeDeletedSnapshots {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  Duration min_age{};
};

// Drops the volume's audit records that have outlived kAuditLifetime. Feature version 3.
struct ExpireAuditRecords {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
};

// Queues for reclamation the inodes that were unlinked at or before `as_of_version`, except `held_inodes` (I14).
struct FreeUnlinkedInodes {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  Version as_of_version;
  std::vector<InodeId> held_inodes;
};

// Does a bounded amount of deferred work: freed inodes, truncated ranges, deleted snapshots and deleted volumes.
struct ReclaimRecords {
  using Format = LogEntryFormat;
  using Response = Empty;

  static constexpr size_t kBaseFieldCount = 0;
  uint32_t budget = 0;  // In records and extents; 0 means kReclamationBudget. Feature version 5.
};

// Forwards those of `objects` that are still referenced to `target`, a fresh object of the attachment of `node` that is
// their concatenation. The response is the number of bytes forwarded.
struct ForwardObjects {
  using Format = LogEntryFormat;
  using Response = uint64_t;
  NodeId node;
  ObjectId target;
  std::vector<ObjectRange> objects;  // Each is a whole object.

  // The rest needs feature version 5.
  static constexpr size_t kBaseFieldCount = 3;
  // The class of `target`. An object does not enter the default class unless `is_recall` is set, and does not enter
  // another one while a recall under `policy_revision` holds it.
  StorageClassId storage_class;
  LogIndex policy_revision;
  bool is_recall = false;
  // If `target_size` is set, `objects` are only the part of `target` from `target_offset` on.
  uint32_t target_offset = 0;
  uint32_t target_size = 0;
};

// Keeps `objects` from leaving the default class for kRecallHoldDuration (cold_objects.h). Feature version 5.
struct MarkRecalledObjects {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  LogIndex policy_revision;
  std::vector<ObjectId> objects;
};

// Drops dead objects that have been deleted from the stores.
struct ForgetObjects {
  using Format = LogEntryFormat;
  using Response = Empty;
  std::vector<ObjectId> objects;
};

enum class MigrationStep : uint8_t {
  kFreeze,  // The volume stops serving here, and keeps its records.
  kThaw,    // A frozen volume serves again.
  kFinish,  // A frozen volume's records are deleted, but not its objects.
  // From feature version 4 on, these two replace kFreeze. No activation is sent between them.
  kPrepare,  // As kFreeze, but any leader may thaw the volume without asking the target.
  kCommit,   // The target may be activated from now on.
  // As kThaw, and the move `move_id` is no longer pending. Its target must not be activated. Feature version 4.
  kCancel,
  // These two change only what volume_exporter.h keeps in memory. Feature version 5.
  kRecordProgress,
  kResetProgress,
};

struct AdvanceMigration {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  MigrationStep step = MigrationStep::kFreeze;

  static constexpr size_t kBaseFieldCount = 2;
  LogIndex move_id;    // Of kCancel and kRecordProgress.
  std::string cursor;  // Of kRecordProgress.
};

// Each member summarizes its records at this entry (meta/checks/replica_comparer.h). With `are_equal`, the entry
// records the result instead, and from feature version 5 on also that all incomplete inodes are marked.
struct CompareReplicasCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  uint64_t comparison_id = 0;
  bool are_equal = false;
};

// See volume/map/incomplete_inodes.h. Requires feature version 5.
struct MarkIncompleteInodesCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  std::vector<InodeId> inodes;
};

// A step of CountDirectoryInodes (volume/operations/directory_accounts.h). Requires feature version 5.
struct CountDirectoriesCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  uint32_t inode_count = 0;
  bool is_restart = false;  // Runs RestartDirectoryCount instead.
};

using ShardOperation = std::variant<
    CommitCommand, AttachCommand, SetFenceCommand, CreateShardVolumeCommand, DeleteShardVolumeCommand,
    ResizeShardVolumeCommand, HoldVolumeCommand, ResumeVolumeCommand, CreateSnapshotCommand, DeleteSnapshotCommand,
    ExpireAttachment, ExpireSessions, FreeUnlinkedInodes, ReclaimRecords, ForgetObjects, AdvanceMigration,
    ReceiveVolumeCommand, SetSnapshotDeletedCommand, PurgeDeletedSnapshots, AcceptUnfinishedCommand,
    BreakWriteLeaseCommand, ForwardObjects, SetSnapshotScheduleCommand, TakeScheduledSnapshotCommand,
    PurgeSnapshotCommand, RevertVolumeCommand, AdvanceRevertCommand, UpdateMirrorCommand, PromoteMirrorCommand,
    SetUserQuotaCommand, DemoteVolumeCommand, ResyncVolumeCommand, ExpireAuditRecords, CompareReplicasCommand,
    RecordVolumeDeletionCommand, MarkIncompleteInodesCommand, SetTransactionModeCommand, AdvanceCommitCommand,
    DeleteBranchRecordsCommand, CreateShardCloneCommand, BeginCompositeCommand, ExtendCompositeCommand,
    CountDirectoriesCommand, AdvanceTreeJobCommand, UnlinkHiddenInodesCommand, MarkRecalledObjects>;

// For the commands whose Response is Empty.
inline Result<Empty> ConvertToResult(Status status) { return status.ok() ? Result<Empty>(Empty()) : std::move(status); }

struct ShardCommand {
  using Format = LogEntryFormat;
  // The leader's wall clock, for timestamps.
  WallTime time{};
  ShardOperation operation;

  static constexpr size_t kBaseFieldCount = 2;
  // What the leader knew to be committed. It selects the meaning of an operation whose behaviour has changed.
  FeatureVersion feature_version = kFeatureVersion1;
  Term leader_term;  // For VersionHistory. Feature version 4.
};

}  // namespace rowan
