// Restores an object of which too few copies or fragments are intact as a whole, from the blocks that are.
#pragma once

#include "store/object_fetcher.h"

namespace rowan {

// Returns the blocks of the stored object `target`. Each block needs one intact copy, or each row k intact fragments,
// among `sources` and this store's own damaged `target`. Returns kCorrupt if all have answered and one has too few.
Task<Result<Buffer>> SalvageObject(const StoreContext& context, ObjectId target, std::vector<ObjectSource> sources);

}  // namespace rowan
