// The NodeContext of one of a node's additional event loops: an RpcClient and an RpcServer of its own, and a replica of
// the ClusterView. The server does not listen; it gets connections from the main loop's
// (RpcServer::SetConnectionRouter).
#pragma once

#include "cluster/cluster_view.h"

namespace rowan {

class LoopContext {
 public:
  // What the main loop passes to the new one. Heartbeats wait while a Seed is neither used nor destroyed.
  struct Seed {
    RpcClientOptions client_options;
    RpcServerOptions server_options;
    Remote<RpcServer> main_server;
    std::vector<Method> main_methods;
    std::shared_ptr<ClusterView::ReplicaSeed> view;
  };

  // Call it on the main loop, after ClusterView::Start.
  static Seed CreateSeed(NodeContext main);

  // The methods that the main loop served at CreateSeed are forwarded to it, unless this loop registers them too.
  LoopContext(Runtime& runtime, Seed seed);

  NodeContext Get() { return {rpc_client_.runtime(), rpc_client_, rpc_server_, cluster_view_}; }

 private:
  RpcClient rpc_client_;
  RpcServer rpc_server_;
  ClusterView cluster_view_;
};

}  // namespace rowan
