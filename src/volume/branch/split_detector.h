// Finds the committed transactions of which a composite snapshot would have only a part (I21).
//
// A transaction has changed inodes and names. Both count, because a later change may have moved the inode, or replaced
// it under that name. In case of doubt a change counts as both added and missing, which refuses the snapshot.
#pragma once

#include <set>

#include "volume/branch/commit_log.h"
#include "volume/branch/snapshot_trees.h"

namespace rowan::volume {

// The names that an inode has at the paths of a composite snapshot.
struct LinkCounts {
  uint64_t base_count = 0;
  uint64_t source_count = 0;
  LinkName source_link;  // One of them, as the composite snapshot has it.
};

// An inode that the composite snapshot has as its source does, and its base does not.
struct ComposedChange {
  Version base_version;     // Its content version there, or Version().
  bool is_partial = false;  // It has also changed outside the paths.
};

class SplitDetector {
 public:
  SplitDetector(Version base, Version source, const std::vector<Path>& paths,
                const std::map<InodeId, LinkCounts>& links, const std::map<InodeId, ComposedChange>& changes);

  // kNotPermitted if `row` has moved one of `ancestors`, the directories above the paths, and the base lacks that move.
  Status CheckAncestorsAreUnmoved(RecordHistory& history, const CommittedInodes& row,
                                  const std::set<InodeId>& ancestors) const;
  // Whether the composite snapshot has a change of `row` that its base lacks.
  bool AddsAnyChange(RecordHistory& history, const CommittedInodes& row) const;
  // kNotPermitted, with some paths, if it lacks a change of `row`.
  Status CheckHasAllChanges(RecordHistory& history, const CommittedInodes& row) const;

 private:
  enum class NameState : uint8_t { kUnaffected, kAdded, kMissing };

  // Calls `visit` for the names of `directory`, until it returns false.
  void VisitNames(RecordHistory& history, const CommittedDirectory& directory, Version request_version,
                  absl::FunctionRef<bool(const std::string&, NameState)> visit) const;
  // Returns a path of the inode `id` if the composite snapshot lacks its change at `request_version`.
  std::optional<std::string> FindMissingPath(RecordHistory& history, InodeId id, Version request_version) const;
  LinkCounts GetLinks(InodeId id) const;

  const Version base_;
  const Version source_;
  const std::vector<Path>& paths_;
  const std::map<InodeId, LinkCounts>& links_;
  const std::map<InodeId, ComposedChange>& changes_;
  std::set<InodeId> changed_directories_;  // Those that have one of `changes_`.
};

}  // namespace rowan::volume
