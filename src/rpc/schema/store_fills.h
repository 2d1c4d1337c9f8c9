// What a shard's leader asks the catalog in order to even out the fill of the stores.
#pragma once

#include "rpc/schema/catalog.h"

namespace rowan {

struct StoreFill {
  NodeId store;
  uint64_t used_bytes = 0;
  uint64_t nominal_capacity_bytes = 0;
  uint64_t capacity_bytes = 0;

  static constexpr size_t kBaseFieldCount = 4;
  bool is_disk_unwritable = false;  // As in NodeReport.

  // Or failing: unwritable for another reason than its fill.
  bool IsStalled() const { return is_disk_unwritable && used_bytes < capacity_bytes - capacity_bytes / 20; }
};

struct StoreFills {
  std::vector<StoreFill> stores;  // Those of the default class that have reported recently.
  uint32_t shard_count = 0;       // Of the shards that have volumes.

  static constexpr size_t kBaseFieldCount = 2;
  uint32_t archiving_shard_count = 0;  // Of the shards that have volumes with a cold policy.
  uint64_t host_request_rate = 0;      // Per second, over all gateways and sites.
};

// Requires feature version 2.
struct GetStoreFillsRequest {
  static constexpr Method kMethod{283, "GetStoreFills", Role::kServer};
  using Response = StoreFills;
};

}  // namespace rowan
