// How a host learns the cluster's servers.
#pragma once

#include "rpc/rpc_client.h"
#include "rpc/schema/gateway.h"

namespace rowan {

// Asks the server at `address`. From then on `rpc_client` checks the listed names and the revocations (I16).
Task<Result<ServerList>> FetchServerList(RpcClient& rpc_client, Address address, Duration timeout);

}  // namespace rowan
