// Finds the reasons for which a branch cannot be merged into the live volume: the rules of CommitProblemKind.
//
// A name or file conflicts if both sides have changed it since the base. A directory is compared by its parts, so both
// may change different names in it. Reads, and the times of directories, never conflict. Hosts check
// permissions against the branch, so a live directory that has been restricted since the base conflicts too.
#pragma once

#include "volume/branch/branch_changes.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

class BranchValidator {
 public:
  // Lives for one step, and adds to the problems of `commit`. `recalled_inode` is as in AdvanceCommitCommand.
  BranchValidator(const OperationContext& context, CommitProgress& commit, InodeId recalled_inode);

  // `key` is that of a stored record of the branch. Returns the work done, or nothing if the step must end, and the
  // next one must check the same record again.
  std::optional<size_t> Check(const RecordKey& key);
  // A store to a shared mapping leaves no record before its write-back.
  void CheckMappedFiles();
  void ReportRevert();

 private:
  void CheckEntry(const RecordKey& key);
  void CheckDirectory(const InodeChange& change);
  // Returns false as Check returns nothing.
  bool CheckFile(const InodeChange& change);
  void CheckLinkLocations(const InodeChange& change);
  // For a file that may have a name anywhere: checks every directory below the root that has changed since the base.
  void CheckChangedDirectories(const Inode& file);
  void CheckLiveLinks(const Inode& live);
  void CheckUnchangedFile(const Inode& file);
  void CheckMarks(const InodeChange& change);
  void CheckOwnerQuota(const InodeChange& change);
  // Checks that the tagged `directory` will be below the branch's root after the merge, and that no access to it has
  // been revoked since the base.
  void CheckLocation(InodeId directory, bool changes_entries = false);
  // Reports the live `directory` if somebody may have lost a permission that the branch's changes needed.
  void CheckAccess(InodeId directory, bool changes_entries);
  // For a directory that another has moved: reports each new ancestor that a user of the branch may be unable to
  // search.
  void CheckNewAncestors(InodeId former_parent, InodeId parent);
  bool IsBelowRoot(InodeId directory);
  bool IsLocked(const InodeChange& change);
  // Returns true if the leader must first recall a lease on `inode`.
  bool RequestRecall(InodeId inode);

  void Report(CommitProblemKind kind, const Inode& inode);
  void Report(CommitProblemKind kind, std::string path);

  LiveVolume& volume_;
  CommitProgress& commit_;
  const Branch& branch_;
  const InodeId recalled_inode_;
  const FeatureVersion feature_version_;
  InodeId last_located_directory_;
  bool has_checked_changed_directories_ = false;
  size_t work_count_ = 0;
};

}  // namespace rowan::volume
