// Changes to one volume. Each applies atomically and at most once (I2, I4). The host checks file permissions.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/status.h"
#include "rpc/schema/operation_properties.h"
#include "rpc/schema/query.h"
#include "rpc/schema/root_squash.h"
#include "rpc/schema/transaction.h"
#include "rpc/schema/unfinished.h"
#include "rpc/schema/write_lease.h"

namespace rowan {

// The only operation without a session, so a retry may open a second session, which then expires. The state machine
// chooses the id: a delayed duplicate can never revive a closed session.
struct OpenSession {
  using Format = FrozenValueFormat;
  std::string host_name;
  SessionId predecessor;  // Closed first, as if it had expired.
  bool is_writer = false;
  // Every other session's later mutations of files fail with kReadOnly. While this session lasts, opening another
  // writer that is not exclusive is kBusy.
  bool is_exclusive = false;

  static constexpr size_t kBaseFieldCount = 4;
  // The expired sessions of the same process, whose open files this session goes on writing and may finish.
  std::vector<SessionId> continued_sessions;
  // The version at which that process opened its first session. If an exclusive session has been opened since, this
  // one is read-only, so that a fence outlasts the fenced session. Feature version 4.
  Version first_opening_version;

  OperationProperties GetProperties() const {
    return {is_writer || is_exclusive ? RequiredGrant::kWrite : RequiredGrant::kRead, FileEffect::kNone,
            Deduplication::kOpensSession, FollowUpLeases::kNone, OperationTargets()};
  }
};

inline constexpr size_t kMaxContinuedSessions = 16;

// Ends the session's locks and pins. Files that it has not closed stay unfinished.
struct CloseSession {
  using Format = FrozenValueFormat;
  OperationProperties GetProperties() const {
    return {RequiredGrant::kRead, FileEffect::kNone, Deduplication::kClosesSession, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// Creates a file, directory, symlink or special file. It applies the parent's setgid bit, and the parent's default
// ACL or else `umask`. An existing name is kAlreadyExists.
struct CreateInode {
  using Format = FrozenValueFormat;
  InodeId directory;
  std::string name;
  uint32_t mode = 0;
  uint32_t umask = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t device = 0;
  std::string symlink_target;
  bool is_open_for_writing = false;  // See CloseFile.

  static constexpr size_t kBaseFieldCount = 9;
  // For O_TMPFILE: `name` is ignored, and the file is like an unlinked one, except that CreateLink accepts it.
  bool is_anonymous = false;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence,
            is_anonymous ? FollowUpLeases::kNone : FollowUpLeases::kRequested,
            is_anonymous ? OperationTargets() : OperationTargets{{OperationTarget::kEntry, directory, name}}};
  }
};

struct CreateLink {
  using Format = FrozenValueFormat;
  InodeId inode;
  InodeId directory;
  std::string name;

  static constexpr size_t kBaseFieldCount = 3;
  bool is_being_written = false;  // By this session, so that an anonymous file becomes unfinished: see CloseFile.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence, FollowUpLeases::kRequested,
            OperationTargets{{OperationTarget::kEntry, directory, name}, {OperationTarget::kPermissions, inode}}};
  }
};

// An inode that loses its last link stays usable until no session holds it (I14).
struct RemoveEntry {
  using Format = FrozenValueFormat;
  InodeId directory;
  std::string name;
  bool is_directory = false;

  static constexpr size_t kBaseFieldCount = 3;
  std::optional<uint32_t> caller_id;  // The user who makes the call, for the audit trail. Feature version 3.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kRequested,
            OperationTargets{{OperationTarget::kEntry, directory, name}}};
  }
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

struct RenameEntry {
  using Format = FrozenValueFormat;
  InodeId source_directory;
  std::string source_name;
  InodeId target_directory;
  std::string target_name;
  RenameMode mode = RenameMode::kReplace;

  static constexpr size_t kBaseFieldCount = 5;
  std::optional<uint32_t> caller_id;  // As in RemoveEntry.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kRequested,
            OperationTargets{{OperationTarget::kEntry, source_directory, source_name},
                             {OperationTarget::kEntry, target_directory, target_name}}};
  }
};

struct SetAttributes {
  using Format = FrozenValueFormat;
  InodeId inode;
  std::optional<uint32_t> mode;  // Permission bits; also updates the access ACL.
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  std::optional<uint64_t> size;
  std::optional<WallTime> access_time;
  std::optional<WallTime> modification_time;
  bool sets_access_time_to_now = false;
  bool sets_modification_time_to_now = false;
  bool is_open_for_writing = false;    // The size changes through an open file: see CloseFile.
  bool clears_privilege_bits = false;  // As in WriteData, if `size` is set.
  bool closes_file = false;            // Includes a CloseFile.

  static constexpr size_t kBaseFieldCount = 12;
  // For a change that only the owner may make: kNotPermitted unless this user still owns the inode. Feature version 3.
  std::optional<uint32_t> required_owner_id;
  std::optional<uint32_t> caller_id;  // As in RemoveEntry.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kRequested,
            OperationTargets{
                {mode || user_id || group_id ? OperationTarget::kPermissions : OperationTarget::kContent, inode}}};
  }
};

struct FileTimes {
  using Format = FrozenValueFormat;
  WallTime access_time{};
  WallTime modification_time{};
};

inline constexpr const char* kCapabilityXattrName = "security.capability";

struct WriteData {
  using Format = FrozenValueFormat;
  InodeId inode;
  uint64_t offset = 0;
  bool is_append = false;  // The state machine then chooses the offset.
  StoredRange payload;     // Set by the gateway.
  // Clears setuid, and setgid if the group may execute the file, as for a writer without CAP_FSETID.
  bool clears_privilege_bits = false;
  // If set, the write is the whole content of a new file, which gets these times and does not become unfinished.
  std::optional<FileTimes> final_times;
  // If set, the write is kConflict unless this is the ComputeExtentsChecksum of the extents that it would replace.
  std::optional<uint64_t> expected_extents_checksum;

  static constexpr size_t kBaseFieldCount = 7;
  bool closes_file = false;  // Includes a CloseFile.
  std::optional<BufferedChange> buffered;
  bool removes_capabilities = false;  // Removes the xattr kCapabilityXattrName. Feature version 3.
  // If set, the write is kConflict unless the file has this size. Feature version 4.
  std::optional<uint64_t> expected_size;
  // Omits the bytes past the end of the file, because a store to a mapping never extends it. Feature version 4.
  bool keeps_size = false;

  OperationProperties GetProperties() const {
    const auto kind = removes_capabilities ? OperationTarget::kPermissions : OperationTarget::kContent;
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{buffered ? OperationTarget::kLeased : kind, inode}}};
  }
};

// A BufferedChange without data.
struct CommitAttributes {
  using Format = FrozenValueFormat;
  InodeId inode;
  BufferedChange change;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{OperationTarget::kLeased, inode}}};
  }
};

// Ends the sender's write lease on the file, unless that began after `epoch`. CloseFile also ends it.
struct ReturnWriteLease {
  using Format = FrozenValueFormat;
  InodeId inode;
  Version epoch;

  static constexpr size_t kBaseFieldCount = 2;
  // If set, the file gets the mark kWriteBackFailed. Otherwise the sender confirms that it has saved every change.
  bool has_lost_changes = false;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kRead, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// fallocate, NBD_CMD_TRIM and NBD_CMD_WRITE_ZEROES. Redirect-on-write cannot reserve space, so this only changes the
// map.
struct AllocateRange {
  using Format = FrozenValueFormat;
  InodeId inode;
  ByteRange range;
  bool punches_hole = false;
  bool extends_size = false;
  bool clears_privilege_bits = false;  // As in WriteData.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{OperationTarget::kContent, inode}}};
  }
};

// Shares extents. It may copy less than asked; MutationResult::range says how much.
struct CopyRange {
  using Format = FrozenValueFormat;
  InodeId source_inode;
  ByteRange source_range;
  InodeId target_inode;
  uint64_t target_offset = 0;
  bool clears_privilege_bits = false;  // As in WriteData.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{OperationTarget::kSource, source_inode}, {OperationTarget::kContent, target_inode}}};
  }
};

enum class XattrMode : uint8_t { kSet, kCreate, kReplace, kRemove };

// system.posix_acl_access also updates the mode.
struct SetXattr {
  using Format = FrozenValueFormat;
  InodeId inode;
  std::string name;
  std::string value;
  XattrMode mode = XattrMode::kSet;
  bool clears_setgid = false;

  static constexpr size_t kBaseFieldCount = 5;
  std::optional<uint32_t> required_owner_id;  // As in SetAttributes.
  std::optional<uint32_t> caller_id;          // As in RemoveEntry.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence, FollowUpLeases::kRequested,
            OperationTargets{{OperationTarget::kPermissions, inode}}};
  }
};

// Locks, converts a lock or unlocks. A conflict is kWouldBlock.
struct SetLock {
  using Format = FrozenValueFormat;
  InodeId inode;
  FileLock lock;
  // If set, `lock` is ignored, and that session's locks on the inode become this one's. They are kStale once any
  // session has locked the inode after their expiry.
  SessionId expired_session;

  static constexpr size_t kBaseFieldCount = 3;
  // If the file has no locks, the session gets a lock delegation instead of `lock`: see MutationResult::lease_epoch.
  // Any SetLock ends a delegation that its own session still has.
  bool requests_delegation = false;

  OperationProperties GetProperties() const {
    return {lock.type >= LockType::kExclusive || requests_delegation ? RequiredGrant::kWrite : RequiredGrant::kRead,
            FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone, OperationTargets()};
  }
};

// Replaces the session's lock delegation `epoch` with the locks that were granted under it. kStale if it has ended.
struct ReturnLockDelegation {
  using Format = FrozenValueFormat;
  InodeId inode;
  Version epoch;
  std::vector<FileLock> locks;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kRead, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// A file that a session has created, truncated or written is unfinished, and blocks releases, until that session
// sends this without a `failure` (I17). Block volumes have no such marks.
struct CloseFile {
  using Format = FrozenValueFormat;
  InodeId inode;

  static constexpr size_t kBaseFieldCount = 1;
  std::optional<UnfinishedCause> failure;  // What has cut the writing short.
  // A name of the file, for the read lease that its creation could not bring while the file had a write lease.
  std::optional<LookupQuery> follow_up_lookup;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kNone, Deduplication::kBySequence,
            follow_up_lookup ? FollowUpLeases::kRequested : FollowUpLeases::kNone, OperationTargets()};
  }
};

// A pin is a snapshot that lasts as long as its session. MutationResult::version is its version.
struct CreatePin {
  using Format = FrozenValueFormat;
  Version snapshot;  // If set, that snapshot is pinned instead of the live volume.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kRead, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

struct DeletePin {
  using Format = FrozenValueFormat;
  Version version;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kRead, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// An unfinished import of `path` blocks releases, even after its session is lost, until an import of it finishes.
struct MarkImport {
  using Format = FrozenValueFormat;
  std::string path;
  bool is_finished = false;

  static constexpr size_t kBaseFieldCount = 2;
  // Absolute, on the session's host. The import replaces the mark of an earlier one of this source, even if that
  // session still exists. Feature version 4.
  std::string source_path;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// Changes nothing. The rest of its Mutation still applies. Feature version 3.
struct NoOperation {
  using Format = FrozenValueFormat;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// A SetAttributes has the whole mode, and could undo a concurrent chmod. Feature version 3.
struct ClearSetgid {
  using Format = FrozenValueFormat;
  InodeId inode;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kRequested,
            OperationTargets{{OperationTarget::kPermissions, inode}}};
  }
};

// If the file has no name, its data stops counting towards quotas, as after a CloseFile. Unlike that, it is harmless
// while the file is still being written. Feature version 3.
struct UnchargeFile {
  using Format = FrozenValueFormat;
  InodeId inode;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// Opens a transaction on `directory` (transaction.h). MutationResult::version is its id, and `attributes` its root.
// This and the next three need feature version 5.
struct BeginTransaction {
  using Format = FrozenValueFormat;
  InodeId directory;
  uint32_t user_id = 0;
  bool ends_with_session = false;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// Makes an open transaction kCommitting; ListTransactionsQuery then tells the outcome. It also succeeds for one that
// is committing or committed. `user_id` must be the transaction's or root's.
struct CommitTransaction {
  using Format = FrozenValueFormat;
  TransactionId id;
  uint32_t user_id = 0;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// kBusy while the transaction is committing, and kConflict once it has committed.
struct AbortTransaction {
  using Format = FrozenValueFormat;
  TransactionId id;
  uint32_t user_id = 0;  // As in CommitTransaction.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// Lets an open transaction outlast the session with which it was to end. It has no effect on one that has ended.
struct KeepTransaction {
  using Format = FrozenValueFormat;
  TransactionId id;
  uint32_t user_id = 0;  // As in CommitTransaction.

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// 0 removes the quota. The host checks that the caller is root. Feature version 5.
struct SetDirectoryQuota {
  using Format = FrozenValueFormat;
  InodeId inode;
  uint64_t quota_bytes = 0;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{OperationTarget::kContent, inode}}};
  }
};

// Begins a tree job (tree_job.h) that removes the directory `name`. MutationResult::version is its id. This and the
// next three need feature version 5.
struct RemoveTree {
  using Format = FrozenValueFormat;
  InodeId directory;
  std::string name;
  InodeId root;  // The job fails with kConflict unless the name leads to this inode.
  Credentials caller;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kChanges, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{OperationTarget::kEntry, directory, name}}};
  }
};

// Begins a tree job that creates `name` as a copy of a directory or file. MutationResult::version is its id.
struct CopyTree {
  using Format = FrozenValueFormat;
  InodeId directory;
  std::string name;
  Version snapshot;  // Of the source. The default is a new one.
  InodeId source_directory;
  std::vector<std::string> source_path;  // The names that lead from `source_directory` to the source in `snapshot`.
  Credentials caller;
  // If set, the caller must be able to search each live directory from this one to `source_directory`.
  InodeId search_root;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kGrows, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets{{OperationTarget::kEntry, directory, name}}};
  }
};

// Ends the job with kInterrupted, unless it has ended. `user_id` must be the job's or root's.
struct CancelTreeJob {
  using Format = FrozenValueFormat;
  InodeId directory;  // As in TreeJobStatus.
  TreeJobId id;
  uint32_t user_id = 0;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kWrite, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

// Makes the volume record its changes (change_feed.h) for kChangeFeedLifetime from now.
struct KeepChangeFeed {
  using Format = FrozenValueFormat;

  OperationProperties GetProperties() const {
    return {RequiredGrant::kRead, FileEffect::kNone, Deduplication::kBySequence, FollowUpLeases::kNone,
            OperationTargets()};
  }
};

using Operation =
    std::variant<OpenSession, CloseSession, CreateInode, CreateLink, RemoveEntry, RenameEntry, SetAttributes, WriteData,
                 AllocateRange, CopyRange, SetXattr, SetLock, CloseFile, CreatePin, DeletePin, MarkImport,
                 CommitAttributes, ReturnWriteLease, ReturnLockDelegation, NoOperation, ClearSetgid, UnchargeFile,
                 BeginTransaction, CommitTransaction, AbortTransaction, KeepTransaction, SetDirectoryQuota, RemoveTree,
                 CopyTree, CancelTreeJob, KeepChangeFeed>;

inline OperationProperties GetProperties(const Operation& operation) {
  return std::visit([](const auto& typed) { return typed.GetProperties(); }, operation);
}

// Returns the query for the attributes of the inode that `target` names, or of the one behind its entry.
inline Query MakeTargetQuery(const OperationTarget& target) {
  if (target.kind == OperationTarget::kEntry) return LookupQuery{target.inode, std::string(target.name)};
  return GetAttributesQuery{target.inode};
}

struct Mutation {
  using Format = FrozenValueFormat;
  VolumeId volume;
  Version floor;
  SessionId session;
  uint64_t sequence = 0;  // From 1.
  // The client has finished or abandoned every lower sequence: the state machine forgets and refuses them.
  uint64_t lowest_unfinished_sequence = 0;
  Operation operation;
  // Higher sequences that the client has abandoned: the state machine refuses them too, unless they have applied.
  std::vector<uint64_t> abandoned_sequences;
  // Set by the gateway. A session exists only for the principal that opened it.
  PrincipalId principal;
  // Abandoned sequences that were to create an open file. If one has applied, nobody will close that file.
  std::vector<uint64_t> abandoned_creations;
  Privilege privilege = Privilege::kUnrestricted;  // The gateway lowers it to what the host's grant allows.
  bool requests_leases = false;                    // See MutationResult::leased_answers.

  static constexpr size_t kBaseFieldCount = 11;
  bool requests_write_lease = false;   // On the open file that the operation creates or changes.
  bool accepts_partial_files = false;  // As in LookupQuery, for the requested leases.
  bool accepts_allowance = false;      // Without it, a volume that has a quota grants no write lease.
  // Set by the gateway if the sender has only a mirror grant. The mutation then applies only as the data of a round.
  bool needs_mirror_round = false;
  // Set by the gateway for an audited operation: the name in the sender's certificate. Feature version 3.
  std::string client_name;
  // Adds MakeNamesQuery for the directory of the new name to the requested leases. Feature version 3.
  bool requests_name_lease = false;
  // Its caller must close a file for which a drain waits, and cannot until this has applied. Feature version 4.
  bool bypasses_drain = false;
  // Adds a shared watch (WatchInodeQuery) on the created file to the requested leases: on its content if true. Feature
  // version 5.
  std::optional<bool> watch_includes_content;
  // Set by the gateway for a path grant: the operation uses nothing outside this directory. Feature version 5.
  InodeId tree_root;
  // Only a gateway of release 0.5 sets it, for a host that knows neither directory quotas nor kCrossDevice. Its log
  // entries keep that meaning.
  bool is_from_old_host = false;
  // Adds the lookup of this name in a CreateInode's directory to the requested leases. Feature version 5.
  std::string expected_rename_target;
};

inline constexpr size_t kMaxAbandonedSequences = 4096;

struct LeasedAnswer {
  Query query;
  VersionedAnswer response;
};

struct MutationResult {
  Version version;
  // Of the inode that was created or changed.
  std::optional<Attributes> attributes;
  // The bytes that WriteData or CopyRange wrote.
  ByteRange range;
  SessionId session;  // Of OpenSession, and the holder of a lock delegation.
  // Of SetLock: the highest type among the session's locks on the inode.
  LockType held_lock_type = LockType::kUnlocked;
  // The content_version that a directory had before its entries changed: the operation's directory, or the source and
  // the target of a rename. It is `version` afterwards. Version() if no entry has changed.
  Version previous_directory_version;
  Version previous_target_directory_version;
  // What the host will ask next about the changed directories and the created inode. The leader adds it after the
  // commit, so it is no part of the replicated state.
  std::vector<LeasedAnswer> leased_answers;

  static constexpr size_t kBaseFieldCount = 8;
  Version lease_epoch;  // Set if the requested write lease or lock delegation was granted.
  // Of a BufferedChange that has applied: the error of a later one that had arrived first.
  Status queued_change_error;
  // Of a rename: the file that had the target name, if it has a write lease or another name.
  InodeId replaced_file;
  std::optional<WriteAllowance> allowance;  // With a new write lease, and with each of its changes.
};

// True for the errors that are not kept in the deduplication table, and so say nothing about a mutation's other
// attempts.
inline bool BypassesDeduplication(ErrorCode code) {
  return IsRetryable(code) || code == ErrorCode::kSessionExpired || code == ErrorCode::kNoSpace ||
         code == ErrorCode::kPermissionDenied || code == ErrorCode::kIoError || code == ErrorCode::kCorrupt;
}

// Keeps a session alive, and tells the leader which unlinked inodes it still needs (I14).
struct SessionReport {
  VolumeId volume;
  SessionId session;
  // The client has stopped using every inode that was unlinked at or before this version, except `held_inodes`.
  Version as_of_version;
  std::vector<InodeId> held_inodes;
  PrincipalId principal;  // As in Mutation.
};

}  // namespace rowan
