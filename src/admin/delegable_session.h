// The session of a command that an administrator may run, and also a client with a grant (rpc/schema/delegation.h).
#pragma once

#include "admin/admin_session.h"
#include "rpc/schema/delegation.h"

namespace rowan {

// As AdminSession::Open. With a client's configuration, the session has no topology and can only reach gateways.
inline Result<std::unique_ptr<AdminSession>> OpenDelegableSession(const ConnectionOptions& options) {
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
  return config.catalog.empty() ? AdminSession::Create(std::move(config)) : AdminSession::Open(options);
}

template <typename Request>
  requires SnapshotRequest<Request> || PublisherRequest<Request>
Result<typename Request::Response> CallDelegable(AdminSession& session, const Request& request) {
  if (session.IsClient()) {
    return session.CallGateway(DelegatedRequest<Request>{request});
  }
  if constexpr (SnapshotRequest<Request>) {
    return session.CallVolume(request);
  } else {
    return session.CallCatalog(request);
  }
}

}  // namespace rowan
