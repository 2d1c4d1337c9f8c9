// Tells the checks of a shard's objects which ones are still needed.
#pragma once

#include "meta/shard/shard.h"

namespace rowan {

// The fresh state of each of `objects`. A placeholder that nobody can read (lost_ranges.h) is kUndecided.
Task<Result<std::vector<ObjectState>>> FindObjectStates(Shard& shard, std::vector<ObjectId> objects);

}  // namespace rowan
