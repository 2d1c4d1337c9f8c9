// The client of a command that an administrator may run, and also a client with a grant (rpc/schema/delegation.h).
#pragma once

#include "admin/admin_client.h"
#include "rpc/schema/delegation.h"

namespace rowan {

// As AdminClient::Open. With a client's configuration, the client has no topology and can only reach gateways.
inline Result<std::unique_ptr<AdminClient>> OpenDelegableClient(const ConnectionOptions& options) {
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
  return config.catalog.empty() ? AdminClient::Create(std::move(config)) : AdminClient::Open(options);
}

// Sends `request` in a `Wrapper`, with the rights of a client's grant.
template <template <typename> typename Wrapper, typename Request>
Task<Result<typename Request::Response>> CallThroughGateway(ServerPool& gateways, Request request) {
  return CallConditionally(gateways.runtime(), gateways.feature_version(), std::move(request),
                           [&gateways]<typename Message>(Message message) {
                             if constexpr (std::same_as<Message, Request>) {
                               return gateways.Call(Wrapper<Message>{std::move(message)});
                             } else {
                               return gateways.Call(DelegatedRequest<Message>{std::move(message)});
                             }
                           });
}

template <typename Request>
  requires SnapshotRequest<Request> || PublisherRequest<Request>
Result<typename Request::Response> CallDelegable(AdminClient& admin, const Request& request) {
  if (admin.IsClient()) {
    ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
    return admin.runtime().Run(CallThroughGateway<DelegatedRequest>(*pool, request));
  }
  if constexpr (SnapshotRequest<Request>) {
    return admin.CallVolume(request);
  } else {
    return admin.CallCatalog(request);
  }
}

}  // namespace rowan
