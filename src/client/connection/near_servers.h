// Finds the servers with the shortest round trips from this host.
#pragma once

#include <vector>

#include "rpc/rpc_client.h"
#include "rpc/schema/gateway.h"

namespace rowan {

// Returns the addresses of those `servers` whose round trip is close to the shortest, in their given order; none if no
// server answers within 1 s. It waits little longer than the nearest server takes, and leaves no connection open.
// `shortest_round_trip`, unless it is null, carries the minimum from one search to the next, in which all servers may
// queue.
Task<std::vector<Address>> FindNearServers(RpcClient& rpc_client, std::vector<Endpoint> servers,
                                           Duration* shortest_round_trip = nullptr);

// Returns some or all of the nearest `sites`, in their given order, but those that have answered first. It probes
// kInitialSiteProbeCount of them, and more only while it knows fewer local ones. It skips the neighbors of a
// probed site.
Task<std::vector<Address>> FindNearSites(RpcClient& rpc_client, std::vector<Endpoint> sites);

}  // namespace rowan
