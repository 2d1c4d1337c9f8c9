// Computes the overrides of a composite snapshot (composite_snapshots.h): what turns a base into itself with some paths
// as they are in a newer source snapshot. The work is proportional to the trees at those paths, and to the inodes of
// the transactions since the base. It reads only snapshots, so every leader gets the same result.
#pragma once

#include <functional>
#include <map>

#include "runtime/task.h"
#include "volume/map/record_history.h"

namespace rowan::volume {

// Runs a bounded read of the volume's history, possibly more than once.
using HistoryReader = std::function<Task<Status>(std::function<void(RecordHistory&)>)>;
// A payload, or nullopt for a deletion.
using Overrides = std::map<RecordKey, std::optional<std::string>>;

struct CompositeRecipe {
  Version composite;
  Version base;  // It may be composite. The result then includes its overrides.
  Version source;
  std::vector<std::string> paths;
};

// kBusy if a file or import at the paths is unfinished (I17). kNotPermitted if the result would have only a part of a
// transaction (I21), or would change an inode that it also has outside the paths.
Task<Result<Overrides>> PlanComposite(HistoryReader reader, CompositeRecipe recipe);

}  // namespace rowan::volume
