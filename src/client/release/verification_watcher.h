// Until a site has compared its maps with the shards', it may serve wrong bytes from a map that an earlier release has
// damaged. The repair changes no content key, so a host that has used such a site discards its caches afterwards.
#pragma once

#include <functional>

#include "client/connection/server_pool.h"

namespace rowan {

// Never completes. It asks each site that `sites` uses until that site has verified its maps. `has_earlier_content`
// says whether the caches have anything from an earlier process.
Task<> WatchMapVerification(ServerPool& sites, bool has_earlier_content, std::function<Task<Status>()> discard_caches);

}  // namespace rowan
