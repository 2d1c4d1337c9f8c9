#include "cluster/loop_context.h"

namespace rowan {

LoopContext::Seed LoopContext::CreateSeed(NodeContext main) {
  return {main.rpc_client.options(), main.rpc_server.options(), main.rpc_server.remote(), main.rpc_server.ListMethods(),
          main.cluster.CreateReplicaSeed()};
}

LoopContext::LoopContext(Runtime& runtime, Seed seed)
    : rpc_client_(runtime, seed.client_options),
      rpc_server_(runtime, seed.server_options),
      cluster_view_(runtime, rpc_client_, rpc_server_, std::move(seed.view)) {
  for (const Method& method : seed.main_methods) rpc_server_.ForwardMethod(method, seed.main_server);
}

}  // namespace rowan
