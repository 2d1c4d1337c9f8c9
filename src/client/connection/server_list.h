// How a host learns the cluster's servers.
#pragma once

#include "rpc/rpc_client.h"
#include "rpc/schema/gateway.h"

namespace rowan {

// Asks the server at `address`. From then on `rpc_client` checks the listed names and the revocations (I16).
// With a `channel`, the list has only the sites that carry it.
Task<Result<ServerList>> FetchServerList(RpcClient& rpc_client, Address address, Duration timeout,
                                         std::string channel = {});

}  // namespace rowan
