// The hidden directory (kHiddenDirectory) and the trees in it (journal/tree-jobs.md).
//
// They are ordinary versioned records, so snapshots, reverts, mirrors and clones have them whole. Each tree that no
// running copy owns is *garbage*, however it got there, and is unlinked from its leaves. No client can change the
// entries of a hidden tree, and its directories look removed. Its open files stay usable, as after an unlink.
#pragma once

#include <optional>
#include <vector>

#include "volume/operations/links.h"

namespace rowan::volume {

// Returns the root of the hidden tree that has `inode`, kHiddenDirectory for itself, or InodeId().
InodeId FindHiddenRoot(LiveVolume& volume, InodeId inode);
// Makes `root` a hidden tree. It must have no other name.
void HideTree(const OperationContext& context, Cached<Inode>& root);
// Removes the name that HideTree has given to `root`. The caller must give it another.
void UnhideTree(const OperationContext& context, Cached<Inode>& root);
// Call it when the live records have been replaced, as by a revert, or inherited.
void ReloadHiddenDirectory(LiveVolume& volume);

// kNotFound if `operation` changes the entries of a hidden tree, and kStale if it changes an unfinished copy.
Status CheckNotHidden(LiveVolume& volume, const Operation& operation);
// Answers a lookup or listing in a hidden tree, and nothing else.
std::optional<Result<Answer>> AnswerIfHidden(LiveVolume& volume, const Query& query);

struct UnlinkPlan {
  struct PlannedUnlink {
    InodeId directory;
    Entry entry;
  };

  std::vector<PlannedUnlink> unlinks;  // A directory follows its entries.
  UnlinkCursor next_cursor;
  uint64_t checksum = 0;  // Of the inode numbers.
};

bool HasHiddenGarbage(LiveVolume& volume);
// Only reads, and so also loads what UnlinkHiddenInodes needs.
UnlinkPlan PlanUnlinks(LiveVolume& volume, size_t budget);
void UnlinkHiddenInodes(const OperationContext& context, const UnlinkHiddenInodesCommand& command);

}  // namespace rowan::volume
