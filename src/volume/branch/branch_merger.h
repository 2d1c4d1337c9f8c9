// Copies the changes of a validated branch to the live records, in the order of their keys: chunks, entries, inodes.
// It cannot fail. The live records are consistent again only after the last one.
#pragma once

#include "volume/branch/branch_changes.h"
#include "volume/branch/commit_log.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

class BranchMerger {
 public:
  // Lives for one step.
  BranchMerger(const OperationContext& context, CommitProgress& commit);

  // `key` is that of a stored record of the branch. Returns the work done.
  size_t Merge(const RecordKey& key);
  MergedChanges TakeChanges() { return std::move(changes_); }

 private:
  size_t MergeChunk(const RecordKey& key);
  void MergeEntry(const RecordKey& key);
  void MergeInode(const InodeChange& change);
  // Whether the untagged `directory` is at or below the branch's root after the merge.
  bool EndsBelowRoot(InodeId directory);
  void MergeDirectory(const InodeChange& change, Inode& live);
  void MergeFile(const InodeChange& change, Inode& live);
  void EndExpiredLocks(const InodeChange& change);
  void CopyPermissions(const Inode& own, Inode& live);
  // Creates the live inode, without data, if the branch has created it. The caller must save it.
  Cached<Inode>& LoadOrCreateLive(const InodeChange& change);

  const OperationContext& context_;
  LiveVolume& volume_;
  CommitProgress& commit_;
  const Branch& branch_;
  MergedChanges changes_;
};

}  // namespace rowan::volume
