// Reads every object at a bounded rate, so that a damaged copy is repaired while the others are still intact.
#pragma once

#include "store/object_repairer.h"

namespace rowan {

// Never completes.
Task<> ScrubPeriodically(const StoreContext& context, ObjectRepairer& repairer);

}  // namespace rowan
