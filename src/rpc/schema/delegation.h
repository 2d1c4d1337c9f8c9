// The administrative requests that a grant can allow a client (Grant::may_snapshot and Grant::may_publish). A client
// cannot reach the meta servers, so it sends them through a gateway. Each keeps the meaning of the request that it
// wraps, whose method id plus 1000 or 2000 is its own.
#pragma once

#include <concepts>

#include "rpc/schema/release_admin.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {

template <typename Request>
concept SnapshotRequest =
    std::same_as<Request, CreateSnapshotRequest> || std::same_as<Request, SetSnapshotDeletedRequest>;

template <typename Request>
concept PublisherRequest =
    std::same_as<Request, PublishReleaseRequest> || std::same_as<Request, RollBackReleaseRequest> ||
    std::same_as<Request, CancelPublishRequest> || std::same_as<Request, GetPublishStatusRequest> ||
    std::same_as<Request, ListChannelsRequest> || std::same_as<Request, SetReleaseHoldRequest> ||
    std::same_as<Request, ActivateCandidateRequest>;

// From a client to a gateway, which checks the grant for a SnapshotRequest.
template <typename Request>
struct DelegatedRequest {
  static constexpr Method kMethod{1000 + Request::kMethod.id, Request::kMethod.name, Role::kClient};
  using Response = typename Request::Response;

  Request request;
};

// A PublisherRequest, from that gateway to the catalog, which checks the grants of `client_name`.
template <typename Request>
struct ForwardedRequest {
  static constexpr Method kMethod{2000 + Request::kMethod.id, Request::kMethod.name, Role::kServer};
  using Response = typename Request::Response;

  std::string client_name;
  Request request;
};

}  // namespace rowan
