// A leader's count of the volumes that have no directory accounts yet (volume/operations/directory_accounts.h).
#pragma once

#include "meta/shard/shard.h"

namespace rowan {

// Runs until it is cancelled. The volumes take turns, so a large one delays no small one.
Task<> RunDirectoryCounts(Runtime& runtime, Shard& shard, Term term);

}  // namespace rowan
