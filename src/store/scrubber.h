// Reads every object at a bounded rate, so that a damaged copy is repaired while the others are still intact.
#pragma once

#include "store/object_repairer.h"

namespace rowan {

// The pause after reading `object_bytes` in `read_duration`, on a store with `live_bytes`. Unless `options` set a rate,
// a pass takes at most a week, provided that this needs at most a quarter of the disk's time.
Duration ComputeScrubDelay(const StoreOptions& options, uint64_t live_bytes, uint64_t object_bytes,
                           Duration read_duration);

// Never completes.
Task<> ScrubPeriodically(const StoreContext& context, ObjectRepairer& repairer);

}  // namespace rowan
