// Obtains a copy or fragment that this store lacks from the other holders of its placement group.
#pragma once

#include "store/store_context.h"

namespace rowan {

// A store that has listed `object`, its own copy or fragment. It may have left the group.
struct ObjectSource {
  NodeId store;
  ObjectId object;
};

// The blocks of the stored object `target`: from a store that has the same, or else rebuilt from k other fragments.
// `source` is asked first. Returns kCorrupt if every store has answered, and too few have anything intact.
Task<Result<Buffer>> FetchObject(const StoreContext& context, ObjectId target, std::optional<ObjectSource> source);

}  // namespace rowan
