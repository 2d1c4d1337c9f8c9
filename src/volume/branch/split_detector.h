// Finds the committed transactions of which a composite snapshot would have only a part (I21).
//
// It compares the finished records, and infers nothing from versions. On the inodes and names that a transaction has
// changed, the composite snapshot must equal either its base, which has none of the transaction, or its source, which
// has all of it. Names count as well as inodes, because a later change may have replaced the inode under its name.
#pragma once

#include <functional>
#include <set>

#include "volume/branch/commit_log.h"
#include "volume/branch/snapshot_trees.h"

namespace rowan::volume {

// A directory above the paths of a composite snapshot, whose own path leads elsewhere in the base or in the source.
struct ChangedAncestor {
  Path path;
  bool is_added = false;  // The base has nothing at `path`.
};

// Examines one row of the commit log, within one read of the history.
class SplitDetector {
 public:
  // The composite snapshot is `base` with `overrides`.
  SplitDetector(RecordHistory& history, Version base, Version source, const Overrides& overrides,
                const CommittedInodes& row);

  // Whether the composite snapshot differs from its base in what the row has changed. `may_differ` must be true for
  // each inode, and each directory of an entry, that `overrides` changes.
  bool AddsAnyChange(absl::FunctionRef<bool(InodeId)> may_differ);
  // kNotPermitted, with some paths, if it differs from its source in what the row has changed.
  Status CheckHasAllChanges();
  // The composite snapshot has only a part of the tree of each of `ancestors`. kNotPermitted if the row has moved one,
  // or has changed anything in one that another directory replaces.
  Status CheckAncestors(const std::map<InodeId, ChangedAncestor>& ancestors);

 private:
  struct Side {
    SnapshotTree tree;
    std::map<InodeId, InodeId> found_directories;  // The results of FindDirectory.
  };

  // The directory itself while it exists, and otherwise the one that has taken its path. InodeId() if there is none.
  InodeId FindDirectory(Side& side, const CommittedDirectory& directory);
  // Returns `directory` and its logged ancestors, upwards, until `is_last` is true for one.
  std::vector<const CommittedDirectory*> ListChain(const CommittedDirectory& directory,
                                                   absl::FunctionRef<bool(InodeId)> is_last) const;
  Path GetLoggedPath(const CommittedDirectory& directory) const;
  bool HasSameInode(const Side& side, InodeId id) const;
  bool HasSameName(Side& side, const CommittedDirectory& directory, const std::string& name);

  const CommittedInodes& row_;
  std::map<InodeId, const CommittedDirectory*> directories_;
  Side base_;
  Side source_;
  Side composite_;
};

}  // namespace rowan::volume
