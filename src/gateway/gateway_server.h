// The gateway role: serves live volumes and snapshots to clients.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "payload/payload_client.h"

namespace rowan {

struct GatewayOptions {
  size_t map_cache_bytes = 64 * kMiB;
  PayloadOptions payload;
};

class GatewayServer {
 public:
  GatewayServer(NodeContext context, GatewayOptions options);
  ~GatewayServer();

  Task<Status> Start();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
