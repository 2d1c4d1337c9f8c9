// The gateway role: serves live volumes and snapshots to clients.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "commit/object_packer.h"
#include "gateway/gateway_options.h"

namespace rowan {

class GatewayServer {
 public:
  GatewayServer(NodeContext context, GatewayOptions options);
  ~GatewayServer();

  Task<Status> Start();
  // For a planned stop: see WorkerGroup::Drain.
  Task<> Drain();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
