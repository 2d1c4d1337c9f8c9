#include <gmock/gmock.h>

#include <set>

#include "client/connection/server_pool.h"
#include "rpc/rpc_server.h"
#include "rpc/schema/site_neighbors.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

using testing::UnorderedElementsAre;

Task<> RunSite(Runtime& runtime, Address address, Duration delay, std::vector<Endpoint> sites,
               std::optional<std::vector<Address>> neighbors = std::nullopt) {
  RpcServer server(runtime);
  server.Register<ListServersRequest>([&](const PeerIdentity&, ListServersRequest) -> Task<Result<ServerList>> {
    co_await runtime.Sleep(delay);
    co_return ServerList{.sites = sites, .feature_version = kLatestFeatureVersion};
  });
  if (neighbors) {
    server.Register<ListSiteNeighborsRequest>(
        [&](const PeerIdentity&, ListSiteNeighborsRequest) -> Task<Result<std::vector<Address>>> {
          co_return *neighbors;
        });
  }
  ROWAN_CHECK(server.Listen(address).ok());
  co_await Future<Empty>().Get();
}

TEST(NearServersTest, HostsSpreadOverTheNearSitesAlone) {
  const std::map<std::string, Duration> delays = {
      {"near-0", 0ms}, {"near-1", 1ms}, {"far-0", 40ms}, {"far-1", 12ms}, {"paused", 100s}};
  std::vector<Endpoint> sites;
  for (const auto& [name, delay] : delays) sites.push_back({name, name + ":1"});
  Simulator simulator(1);
  for (const Endpoint& site : sites) {
    simulator.AddHost(site.name).Start(
        [&, site](Runtime& runtime) { return RunSite(runtime, site.address, delays.at(site.name), sites); });
  }
  simulator.RunFor(1s);

  RpcClient rpc_client(simulator.AddHost("host", Role::kClient).runtime());
  std::set<Address> choices;
  for (size_t index = 0; index < 30; ++index) {
    ServerPool pool(rpc_client, {.kind = NodeKind::kSite, .servers = {sites.front()}});
    ASSERT_TRUE(simulator.Run(pool.Connect()).ok());
    EXPECT_THAT(pool.near_addresses(), UnorderedElementsAre("near-0:1", "near-1:1"));
    choices.insert(pool.current_address());
  }
  EXPECT_THAT(choices, UnorderedElementsAre("near-0:1", "near-1:1"));
}

TEST(NearServersTest, RemoteHostsFindTheirTwoSitesAmongMany) {
  // Sites of the previous release list no neighbors.
  for (const bool lists_neighbors : {true, false}) {
    std::vector<Endpoint> sites;
    std::map<bool, std::vector<Address>> addresses_by_nearness;
    for (size_t index = 0; index < 60; ++index) {
      const std::string name = fmt::format("{}-{}", index < 2 ? "near" : "far", index);
      sites.push_back({name, name + ":1"});
      addresses_by_nearness[index < 2].push_back(sites.back().address);
    }
    Simulator simulator(1);
    for (const Endpoint& site : sites) {
      const bool is_near = site.name.starts_with("near");
      const auto neighbors = lists_neighbors ? std::optional(addresses_by_nearness[is_near]) : std::nullopt;
      simulator.AddHost(site.name).Start([&, site, is_near, neighbors](Runtime& runtime) {
        return RunSite(runtime, site.address, is_near ? 0ms : 40ms, sites, neighbors);
      });
    }
    simulator.RunFor(1s);
    RpcClient rpc_client(simulator.AddHost("host", Role::kClient).runtime());
    const uint64_t& connection_count = rpc_client.runtime().metrics().GetValue("rpc_connections_opened_total");
    std::set<Address> choices;
    for (size_t index = 0; index < 20; ++index) {
      const uint64_t initial_count = connection_count;
      ServerPool pool(rpc_client, {.kind = NodeKind::kSite, .servers = {sites.back()}});
      ASSERT_TRUE(simulator.Run(pool.Connect()).ok());
      choices.insert(pool.current_address());
      if (!lists_neighbors) continue;
      EXPECT_THAT(pool.near_addresses(), UnorderedElementsAre("near-0:1", "near-1:1"));
      EXPECT_THAT(connection_count - initial_count, testing::AllOf(testing::Ge(4), testing::Le(8)));
    }
    EXPECT_THAT(choices, UnorderedElementsAre("near-0:1", "near-1:1"));
  }
}

}  // namespace
}  // namespace rowan
