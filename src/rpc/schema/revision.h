// The reads that make an administrative request conditional: see request_id.h. They need feature version 5.
//
// Neither is a fresh read. An outdated answer is too low, so it only makes the sender repeat its request.
#pragma once

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

struct GetCatalogRevisionRequest {
  static constexpr Method kMethod{800, "GetCatalogRevision", Role::kServer};
  using Response = uint64_t;
};

// The revision of `volume`, which moves with it. Without a volume, that of the shard's fences.
struct GetShardRevisionRequest {
  static constexpr Method kMethod{801, "GetShardRevision", Role::kServer};
  using Response = uint64_t;

  GroupId group;
  VolumeId volume;
};

// The read for `request`, which is for the catalog unless it names a group.
template <typename Request>
auto MakeRevisionRequest(const Request& request) {
  if constexpr (requires { request.group, request.volume; }) {
    return GetShardRevisionRequest{request.group, request.volume};
  } else if constexpr (requires { request.group; }) {
    return GetShardRevisionRequest{request.group};
  } else {
    return GetCatalogRevisionRequest();
  }
}

}  // namespace rowan
