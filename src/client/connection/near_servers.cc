#include "client/connection/near_servers.h"

#include <algorithm>
#include <set>
#include <span>

#include "client/connection/slow_servers.h"
#include "rpc/schema/site_neighbors.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

// The first includes the handshake. The shortest counts, because load adds to a round trip but never subtracts.
constexpr size_t kProbeCount = 4;
constexpr Duration kMinGracePeriod = 50ms;

struct ProbedServer {
  Address address;
  Duration round_trip = Duration::max();
  std::vector<Address> neighbors;
};

Task<> ProbeServer(RpcClient& rpc_client, ProbedServer& server, bool lists_neighbors, WaitQueue& measured) {
  // A server that is near by any measure still needs one probe without a handshake, because the shortest round trip
  // sets the limit for the others.
  for (size_t index = 0; index < kProbeCount && (index < 2 || server.round_trip > kMaxLocalRoundTripTime); ++index) {
    const Duration response_time = co_await MeasureResponseTime(rpc_client, server.address);
    if (response_time >= kProbeTimeout) co_return;
    server.round_trip = std::min(server.round_trip, response_time);
    if (index > 0 || !lists_neighbors) continue;
    Result<std::vector<Address>> neighbors =
        co_await rpc_client.Call(server.address, ListSiteNeighborsRequest{}, kProbeTimeout);
    if (neighbors.ok()) server.neighbors = *std::move(neighbors);
  }
  measured.NotifyAll();
}

// Waits little longer than the nearest of `servers` takes.
Task<> ProbeServers(RpcClient& rpc_client, std::span<ProbedServer> servers, bool lists_neighbors) {
  Runtime& runtime = rpc_client.runtime();
  RpcClient probe_client(runtime, rpc_client.options());
  WaitQueue measured;
  TaskGroup probes;
  for (ProbedServer& server : servers) probes.Spawn(ProbeServer(probe_client, server, lists_neighbors, measured));
  const TimePoint start_time = runtime.Now();
  co_await WaitUntil(runtime, measured, start_time + kProbeTimeout);
  co_await JoinWithTimeout(runtime, probes, std::max(runtime.Now() - start_time, kMinGracePeriod));
}

Duration FindShortestRoundTrip(std::span<const ProbedServer> servers) {
  Duration shortest = kProbeTimeout;
  for (const ProbedServer& server : servers) shortest = std::min(shortest, server.round_trip);
  return shortest;
}

// The limit is wide enough that all servers of one location count as near, so that its hosts spread over them.
std::vector<Address> SelectNearServers(std::span<const ProbedServer> servers, Duration shortest_round_trip) {
  std::vector<Address> addresses;
  for (const ProbedServer& server : servers) {
    if (server.round_trip <= 2 * shortest_round_trip + kMaxLocalRoundTripTime) addresses.push_back(server.address);
  }
  return addresses;
}

// The near sites of `probed`, and then those of `sites` that are unprobed neighbors of the nearest.
std::vector<Address> SelectNearSites(std::span<const ProbedServer> probed, std::span<const Endpoint> sites) {
  std::vector<Address> addresses = SelectNearServers(probed, FindShortestRoundTrip(probed));
  const std::vector<Address>& neighbors = std::ranges::min_element(probed, {}, &ProbedServer::round_trip)->neighbors;
  for (const Endpoint& site : sites) {
    if (std::ranges::count(neighbors, site.address) > 0 &&
        std::ranges::count(probed, site.address, &ProbedServer::address) == 0) {
      addresses.push_back(site.address);
    }
  }
  return addresses;
}

}  // namespace

Task<std::vector<Address>> FindNearServers(RpcClient& rpc_client, std::vector<Endpoint> servers,
                                           Duration* shortest_round_trip) {
  std::vector<ProbedServer> probed;
  for (Endpoint& server : servers) probed.push_back({std::move(server.address)});
  co_await ProbeServers(rpc_client, probed, /*lists_neighbors=*/false);
  Duration shortest = FindShortestRoundTrip(probed);
  if (shortest_round_trip != nullptr) shortest = *shortest_round_trip = std::min(shortest, *shortest_round_trip);
  co_return SelectNearServers(probed, shortest);
}

Task<std::vector<Address>> FindNearSites(RpcClient& rpc_client, std::vector<Endpoint> sites) {
  std::vector<ProbedServer> probed;
  // The probed sites and their neighbors.
  std::set<Address> covered;
  std::vector<Address> addresses;
  for (size_t count = kInitialSiteProbeCount;
       addresses.size() < kInitialSiteProbeCount || FindShortestRoundTrip(probed) > kMaxLocalRoundTripTime;
       count *= 2) {
    const size_t first_index = probed.size();
    for (const Endpoint& site : sites) {
      if (probed.size() < first_index + count && covered.insert(site.address).second) probed.push_back({site.address});
    }
    if (probed.size() == first_index) break;
    co_await ProbeServers(rpc_client, std::span(probed).subspan(first_index), sites.size() > kInitialSiteProbeCount);
    for (const ProbedServer& site : probed) covered.insert(site.neighbors.begin(), site.neighbors.end());
    addresses = SelectNearSites(probed, sites);
  }
  co_return addresses;
}

}  // namespace rowan
