// The operations of a session on a volume. The header's version has already been advanced to that of the operation. An
// operation that fails has changed nothing.
#pragma once

#include "base/feature_version.h"
#include "volume/map/live_volume.h"

namespace rowan::volume {

struct OperationContext {
  // Saves an inode after a change to its attributes, links or xattrs.
  void SaveChanged(Cached<Inode>& inode, std::optional<std::string> old_value = std::nullopt) const {
    inode->attributes.change_time = time;
    inode->attributes.content_version = volume.header.version;
    volume.SaveInode(inode, std::move(old_value));
  }
  // Saves an inode after a change to its data or entries.
  void SaveModified(Cached<Inode>& inode) const {
    inode->attributes.modification_time = time;
    SaveChanged(inode);
  }

  LiveVolume& volume;
  SessionId session;
  WallTime time;
  bool is_space_low = false;                          // As in CommitCommand.
  FeatureVersion feature_version = kFeatureVersion1;  // As in ShardCommand.
  bool is_buffered = false;                           // Whether the operation is a BufferedChange.
  std::string_view client_name;                       // As in Mutation.
  BranchTag branch;                                   // Of the inodes that the operation changes.
};

using OperationResult = Result<MutationResult>;

inline MutationResult MakeResult(const Cached<Inode>& inode, ByteRange range = {}) {
  return {.attributes = inode->attributes, .range = range};
}

// Removes what `file` loses by a change of its data. The sender cannot know about privileges that another host has just
// set. It is in attribute_operations.cc, and the caller saves the inode.
void RemovePrivileges(const OperationContext& context, Inode& file, bool clears_privilege_bits);

// namespace_operations.cc
void CreateRootInode(const OperationContext& context, const CreateShardVolumeCommand& command);
OperationResult ApplyOperation(const OperationContext& context, const CreateInode& operation);
OperationResult ApplyOperation(const OperationContext& context, const CreateLink& operation);
OperationResult ApplyOperation(const OperationContext& context, const RemoveEntry& operation);
OperationResult ApplyOperation(const OperationContext& context, const RenameEntry& operation);

// attribute_operations.cc
OperationResult ApplyOperation(const OperationContext& context, const SetAttributes& operation);
OperationResult ApplyOperation(const OperationContext& context, const SetXattr& operation);
OperationResult ApplyOperation(const OperationContext& context, const ClearSetgid& operation);
// The caller saves the inode.
void RemoveCapabilities(LiveVolume& volume, Inode& inode);
// Sets the mode and ACLs of a new inode from the default ACL of `parent`, or else from `umask`.
void InheritPermissions(LiveVolume& volume, const Inode& parent, Inode& inode, uint32_t umask);

inline OperationResult ApplyOperation(const OperationContext&, const NoOperation&) { return MutationResult{}; }

// data_operations.cc
OperationResult ApplyOperation(const OperationContext& context, const WriteData& operation);
OperationResult ApplyOperation(const OperationContext& context, const AllocateRange& operation);
OperationResult ApplyOperation(const OperationContext& context, const CopyRange& operation);
Status ValidatePayload(const LiveVolume& volume, const StoredRange& payload);

// directory_quotas.cc
OperationResult ApplyOperation(const OperationContext& context, const SetDirectoryQuota& operation);

// locks.cc
OperationResult ApplyOperation(const OperationContext& context, const SetLock& operation);
OperationResult ApplyOperation(const OperationContext& context, const ReturnLockDelegation& operation);
std::optional<HeldLease> FindLockDelegation(LiveVolume& volume, InodeId inode);
Result<Answer> TestLock(LiveVolume& volume, const TestLockQuery& query);
// Deletes a bounded number of records. Once `session` has ended, the others are like those of an expired session.
void RemoveSessionLocks(const OperationContext& context, SessionId session);
// From feature version 4 on, it keeps the records of expired sessions.
void RemoveInodeLocks(LiveVolume& volume, InodeId inode, FeatureVersion feature_version);

// unfinished_files.cc
OperationResult ApplyOperation(const OperationContext& context, const CloseFile& operation);
OperationResult ApplyOperation(const OperationContext& context, const UnchargeFile& operation);
OperationResult ApplyOperation(const OperationContext& context, const MarkImport& operation);

// write_leases.cc
OperationResult ApplyOperation(const OperationContext& context, const CommitAttributes& operation);
OperationResult ApplyOperation(const OperationContext& context, const ReturnWriteLease& operation);

// snapshots.cc
OperationResult ApplyOperation(const OperationContext& context, const CreatePin& operation);
OperationResult ApplyOperation(const OperationContext& context, const DeletePin& operation);

// volume/branch/transactions.cc
OperationResult ApplyOperation(const OperationContext& context, const BeginTransaction& operation);
OperationResult ApplyOperation(const OperationContext& context, const CommitTransaction& operation);
OperationResult ApplyOperation(const OperationContext& context, const AbortTransaction& operation);
OperationResult ApplyOperation(const OperationContext& context, const KeepTransaction& operation);

// volume/tree/tree_jobs.cc
OperationResult ApplyOperation(const OperationContext& context, const RemoveTree& operation);
OperationResult ApplyOperation(const OperationContext& context, const CopyTree& operation);
OperationResult ApplyOperation(const OperationContext& context, const CancelTreeJob& operation);

// change_feed.cc
OperationResult ApplyOperation(const OperationContext& context, const KeepChangeFeed& operation);

// sessions.cc
OperationResult ApplyOperation(const OperationContext& context, const OpenSession& operation);
OperationResult ApplyOperation(const OperationContext& context, const CloseSession& operation);

}  // namespace rowan::volume
