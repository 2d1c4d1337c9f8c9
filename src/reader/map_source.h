// Where the read path gets extent maps: on a gateway from a shard's leader, and on a site from its staged releases.
#pragma once

#include "rpc/schema/query.h"
#include "runtime/task.h"

namespace rowan {

class LeaseRelay;

class MapSource {
 public:
  virtual ~MapSource() = default;

  // The answer reflects every write that was acknowledged before the call (I5). A failure to get it is the outer error,
  // while the answer's own error has a version. Queries of one turn of the loop are usually answered at one version.
  virtual Task<Result<VersionedAnswer>> RunQuery(ViewQuery query) = 0;
  // The relay that accepts the answers' leases; null if they have none.
  virtual LeaseRelay* GetLeaseRelay() { return nullptr; }
};

// The map in the `response` to a GetExtentsQuery, or either of its errors. `may_be_unchanged` says whether the query
// had a cached_version.
inline Result<ExtentMap*> GetExtentMap(Result<VersionedAnswer>& response, bool may_be_unchanged) {
  ROWAN_RETURN_IF_ERROR(response);
  ROWAN_RETURN_IF_ERROR(response->answer);
  auto* map = std::get_if<ExtentMap>(&*response->answer);
  if (map != nullptr && (may_be_unchanged || !map->is_unchanged)) return map;
  return MakeError(ErrorCode::kCorrupt, "the answer at version {} has no extents", response->version);
}

}  // namespace rowan
