// The names under which a copy creates the replacement of a file, and the removal of those that other runs have left.
//
// A name is unique to its run, so no run ever renames, finishes or links another's partial file. If a run removes the
// temporary file of one that is still going on, that one fails at its rename.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "transfer/tree_inode.h"

namespace rowan {

std::string MakeTemporaryName(std::string_view final_name, uint64_t run_id);
// Includes the names of earlier releases, which had no run id.
bool IsTemporaryName(std::string_view name);

// The temporary files that one directory of the target had before this run's first change there.
class LeftoverFiles {
 public:
  // `source` is the directory of the source, or null. An entry that it has too is an ordinary one, and is omitted.
  Task<Status> Load(TreeInode& target, TreeInode* source);

  // Removes the files that were to replace `final_name`, whose copy this run takes over.
  Task<Status> RemoveReplacementsOf(TreeInode& target, std::string final_name);
  // Removes the others too, unless they have changed so recently that a run with another source may be writing them.
  Task<Status> RemoveAbandoned(TreeInode& target, WallTime now);

 private:
  std::map<std::string, WallTime> change_times_;  // By name.
};

}  // namespace rowan
