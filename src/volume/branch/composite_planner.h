// Computes the overrides of a composite snapshot (composite_snapshots.h): what turns a base into itself with some paths
// as they are in a newer source snapshot. The work is proportional to the trees at those paths, and to the inodes of
// the transactions since the base. It reads only snapshots, so every leader gets the same result.
#pragma once

#include <functional>
#include <map>

#include "runtime/task.h"
#include "volume/branch/snapshot_trees.h"
#include "volume/map/map_options.h"

namespace rowan::volume {

// Runs a bounded read of the volume's history, possibly more than once.
using HistoryReader = std::function<Task<Status>(std::function<void(RecordHistory&)>)>;

struct CompositeRecipe {
  Version composite;
  Version base;  // It may be composite. The result then includes its overrides.
  Version source;
  std::vector<std::string> paths;
  bool records_transactions = true;  // Whether it sets Usage::whole_transactions, which needs feature version 6.
  ListBounds list_bounds;
};

// kBusy if a file or import at the paths is unfinished (I17). kNotPermitted if the result would have only a part of a
// transaction (I21), or would change an inode that it also has outside the paths. kIoError if its map
// would not balance, so that no site could stage it.
Task<Result<Overrides>> PlanComposite(HistoryReader reader, CompositeRecipe recipe);

}  // namespace rowan::volume
