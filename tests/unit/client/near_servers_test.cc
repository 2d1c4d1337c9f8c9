#include <gmock/gmock.h>

#include <set>

#include "client/connection/server_pool.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

using testing::UnorderedElementsAre;

Task<> RunSite(Runtime& runtime, Address address, Duration delay, std::vector<Endpoint> sites) {
  RpcServer server(runtime);
  server.Register<ListServersRequest>([&](const PeerIdentity&, ListServersRequest) -> Task<Result<ServerList>> {
    co_await runtime.Sleep(delay);
    co_return ServerList{.sites = sites, .feature_version = kLatestFeatureVersion};
  });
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

}  // namespace
}  // namespace rowan
