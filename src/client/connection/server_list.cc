#include "client/connection/server_list.h"

#include <algorithm>

#include "rpc/peer_directory.h"

namespace rowan {

Task<Result<ServerList>> FetchServerList(RpcClient& rpc_client, Address address, Duration timeout,
                                         std::string channel) {
  const ListServersRequest request{.known_revocation_count = rpc_client.peer_directory().revoked_serials.size(),
                                   .channel = std::move(channel)};
  ROWAN_CO_ASSIGN_OR_RETURN(ServerList list, co_await rpc_client.Call(address, request, timeout));
  // The error is retryable, because the server may be about to learn of a later version.
  if (const Status status = CheckFeatureVersion(list.feature_version, kMinFeatureVersion, "this host"); !status.ok()) {
    co_return Status{ErrorCode::kUnavailable, status.message};
  }
  const auto peers = std::make_shared<PeerDirectory>(rpc_client.peer_directory());
  for (const Endpoint& gateway : list.gateways) peers->names_by_address[gateway.address] = gateway.name;
  for (const Endpoint& site : list.sites) peers->names_by_address[site.address] = site.name;
  peers->revoked_serials.insert(list.new_revoked_serials.begin(), list.new_revoked_serials.end());
  peers->feature_version = std::max(peers->feature_version, list.feature_version);
  rpc_client.SetPeerDirectory(peers);
  co_return list;
}

}  // namespace rowan
