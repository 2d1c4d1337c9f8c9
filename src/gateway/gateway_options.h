#pragma once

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

}  // namespace rowan
