// Checks that a job's caller could remove its tree entry by entry. Nothing changes the tree meanwhile (tree_jobs.h).
//
// It reads no file, except in another user's sticky directory: a link count tells whether a directory has
// subdirectories, and the index of the directory accounts lists them. While that is incomplete, the entries are listed.
#pragma once

#include "volume/tree/tree_walk.h"

namespace rowan::volume {

class RemovalChecker {
 public:
  RemovalChecker(LiveVolume& volume, TreeJobId id, TreeJob& job) : volume_(volume), job_(job), walk_(volume, id, job) {}

  // Call it once, before Advance.
  Status CheckRoot(const Inode& root) { return CheckDirectory(root, InodeId()); }
  // Returns true once the whole tree has passed.
  Result<bool> Advance(size_t budget);
  // Reads what Advance will probably need. It changes only the job, which must be a temporary copy.
  void TouchRecords(size_t budget);

 private:
  Status CheckDirectory(const Inode& directory, InodeId parent);
  // As TreeWalk::ListNextEntries. Those from the index have no names, and may have been removed.
  std::vector<Entry> ListNextChildren(const QueuedWork& work, size_t max_count, bool& is_last);

  LiveVolume& volume_;
  TreeJob& job_;
  TreeWalk walk_;
};

// Whether the sticky bit of `directory` keeps `caller` from removing the entries of other users.
inline bool IsStickyFor(const Inode& directory, const Credentials& caller) {
  const Attributes& attributes = directory.attributes;
  return (attributes.mode & S_ISVTX) != 0 && caller.user_id != 0 && caller.user_id != attributes.user_id;
}

}  // namespace rowan::volume
