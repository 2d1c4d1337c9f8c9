// One node under test, a client host, and a meta server whose handlers the test provides.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "cluster/cluster_view.h"
#include "rpc/schema/catalog.h"
#include "runtime/synchronization.h"
#include "simulator/simulator.h"

namespace rowan {

class ScriptedClusterTest : public testing::Test {
 protected:
  static constexpr GroupId kShard{2};
  static constexpr char kNodeAddress[] = "node:1";
  static constexpr char kMetaAddress[] = "meta:1";

  ScriptedClusterTest() {
    Script<HeartbeatRequest>([this](const HeartbeatRequest& request) {
      return HeartbeatResponse{request.topology_version < topology_.version ? EncodeToBuffer(topology_) : Buffer()};
    });
    EXPECT_TRUE(meta_server_.Listen(kMetaAddress).ok());
  }

  // `handler` takes a Request, and returns its response or a Result of it.
  template <typename Request, typename Handler>
  void Script(Handler handler) {
    meta_server_.Register<Request>(
        [handler](const PeerIdentity&, Request request) -> Task<Result<typename Request::Response>> {
          co_return handler(request);
        });
  }

  // `run_server` creates the subject of the test, and then awaits ServeForever.
  void StartNode(NodeKind kind, std::function<Task<>(NodeContext)> run_server) {
    const NodeInfo self{NodeId(2), "node", kind, kNodeAddress};
    topology_.nodes = {{NodeId(1), {NodeId(1), "meta", NodeKind::kMeta, kMetaAddress}}, {self.id, self}};
    topology_.groups[kShard] = {.id = kShard, .members = {{NodeId(1), kMetaAddress}}, .has_started = true};
    simulator_.AddHost(self.name).Start([self, run_server](Runtime& runtime) -> Task<> {
      RpcClient rpc_client(runtime);
      RpcServer rpc_server(runtime);
      ClusterView view(runtime, rpc_client, rpc_server, self, {{kMetaAddress}});
      EXPECT_TRUE((co_await view.Start()).ok());
      EXPECT_TRUE(rpc_server.Listen(self.address).ok());
      co_await run_server({runtime, rpc_client, rpc_server, view});
    });
    simulator_.RunFor(1s);
  }

  static Task<> ServeForever(NodeContext context) {
    const absl::Cleanup stop_handlers = [&] { context.rpc_server.Stop(); };
    co_await Future<Empty>().Get();
  }

  // Returns when the node has the current `topology_`.
  void PublishTopology() {
    topology_.version = topology_.version + 1;
    simulator_.RunFor(1s);
  }

  template <typename Request>
  Result<typename Request::Response> Call(const Request& request) {
    return simulator_.Run(client_.Call(kNodeAddress, request, 5s));
  }

  Topology topology_{.version = LogIndex(1)};
  Simulator simulator_{1};
  SimulatedHost& meta_host_ = simulator_.AddHost("meta");
  SimulatedHost& client_host_ = simulator_.AddHost("host", Role::kClient);
  RpcServer meta_server_{meta_host_.runtime()};
  RpcClient client_{client_host_.runtime()};
};

}  // namespace rowan
