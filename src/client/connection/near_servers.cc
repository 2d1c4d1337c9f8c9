#include "client/connection/near_servers.h"

#include <algorithm>

#include "client/connection/slow_servers.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

// The first includes the handshake. The shortest counts, because load adds to a round trip but never subtracts.
constexpr size_t kProbeCount = 4;
constexpr Duration kMinGracePeriod = 50ms;
// Wide enough that all servers of one location count as near, so that its hosts spread over them.
constexpr Duration kRoundTripTolerance = 3ms;

Task<> FindShortestRoundTrip(RpcClient& rpc_client, Address address, Duration& round_trip, WaitQueue& measured) {
  for (size_t index = 0; index < kProbeCount; ++index) {
    const Duration response_time = co_await MeasureResponseTime(rpc_client, address);
    if (response_time >= kProbeTimeout) co_return;
    round_trip = std::min(round_trip, response_time);
  }
  measured.NotifyAll();
}

}  // namespace

Task<std::vector<Address>> FindNearServers(RpcClient& rpc_client, std::vector<Endpoint> servers,
                                           Duration* shortest_round_trip) {
  Runtime& runtime = rpc_client.runtime();
  RpcClient probe_client(runtime, rpc_client.options());
  std::vector<Duration> round_trips(servers.size(), Duration::max());
  WaitQueue measured;
  TaskGroup probes;
  for (size_t index = 0; index < servers.size(); ++index) {
    probes.Spawn(FindShortestRoundTrip(probe_client, servers[index].address, round_trips[index], measured));
  }
  const TimePoint start_time = runtime.Now();
  co_await WaitUntil(runtime, measured, start_time + kProbeTimeout);
  co_await JoinWithTimeout(runtime, probes, std::max(runtime.Now() - start_time, kMinGracePeriod));

  Duration shortest = std::min(std::ranges::min(round_trips), kProbeTimeout);
  if (shortest_round_trip != nullptr) shortest = *shortest_round_trip = std::min(shortest, *shortest_round_trip);
  const Duration limit = 2 * shortest + kRoundTripTolerance;
  std::vector<Address> addresses;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (round_trips[index] <= limit) addresses.push_back(servers[index].address);
  }
  co_return addresses;
}

}  // namespace rowan
