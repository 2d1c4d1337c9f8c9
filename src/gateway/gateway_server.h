// The gateway role: serves live volumes and snapshots to clients.
#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "commit/object_packer.h"
#include "gateway/validator.h"

namespace rowan {

struct GatewayOptions {
  size_t map_cache_bytes = 64 * kMiB;
  // Client requests in progress. It must exceed the request rate times the latency.
  uint32_t max_request_count = 1024;
  PayloadOptions payload;
  AttachmentOptions attachment;
  BatcherOptions validation = kDefaultValidationOptions;
  PackingOptions packing;
};

class GatewayServer {
 public:
  GatewayServer(NodeContext context, GatewayOptions options);
  ~GatewayServer();

  Task<Status> Start();
  // For a planned stop: see LeaseRelay::Close.
  Task<> ReturnLeases();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
