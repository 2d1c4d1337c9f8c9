#include "cluster/site_neighbors.h"

#include <algorithm>

#include "cluster/slow_nodes.h"
#include "rpc/schema/site_neighbors.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kMinSearchInterval = 1s;
constexpr Duration kMaxSearchInterval = 5min;
// The first includes the handshake.
constexpr int kMaxProbeCount = 3;
constexpr Duration kProbeTimeout = 1s;

}  // namespace

SiteNeighbors::SiteNeighbors(NodeContext context) : context_(context) {
  context_.rpc_server.Register<ListSiteNeighborsRequest>(
      [this](const PeerIdentity&, ListSiteNeighborsRequest) -> Task<Result<std::vector<Address>>> {
        co_return std::vector<Address>(neighbors_.begin(), neighbors_.end());
      });
  tasks_.Spawn(RunSearches());
}

Task<> SiteNeighbors::RunSearches() {
  while (ListOtherSites().size() < kInitialSiteProbeCount) co_await context_.cluster.topology_changed().Wait();
  for (Backoff backoff(context_.runtime, kMinSearchInterval, kMaxSearchInterval);;) {
    co_await backoff.Wait();
    const std::vector<Address> addresses = ListOtherSites();
    std::erase_if(neighbors_, [&](const Address& address) { return std::ranges::count(addresses, address) == 0; });
    for (const Address& address : addresses) co_await ProbeSite(address);
  }
}

std::vector<Address> SiteNeighbors::ListOtherSites() const {
  std::vector<Address> addresses;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind == NodeKind::kSite && node.state == NodeState::kActive && id != context_.cluster.self().id) {
      addresses.push_back(node.address);
    }
  }
  return addresses;
}

Task<> SiteNeighbors::ProbeSite(Address address) {
  for (int count = 0; count < kMaxProbeCount && !neighbors_.contains(address); ++count) {
    const Result<Duration> time = co_await MeasureRoundTripTime(context_.rpc_client, address, kProbeTimeout);
    if (!time.ok()) break;
    if (*time <= kMaxLocalRoundTripTime) neighbors_.insert(address);
  }
}

}  // namespace rowan
