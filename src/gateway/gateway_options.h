#pragma once

#include "cluster/worker_balancer.h"
#include "commit/object_packer.h"
#include "gateway/validator.h"

namespace rowan {

struct GatewayOptions {
  WorkerOptions workers;
  // Of the main loop. Each other worker has an eighth as much.
  size_t map_cache_bytes = 64 * kMiB;
  // Per worker and request class. See RpcServerOptions::max_host_request_count.
  uint32_t max_request_count = 16384;
  PayloadOptions payload;
  AttachmentOptions attachment;
  BatcherOptions validation = kDefaultValidationOptions;
  PackingOptions packing;
};

}  // namespace rowan
