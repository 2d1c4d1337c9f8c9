#pragma once

#include <cstddef>
#include <memory>

#include "volume/map/cache_budget.h"

namespace rowan {

// Tunables of a shard's state machine and of a site's replica. None of them affects the stored records.
struct MapOptions {
  // Memory for decoded records.
  size_t cache_bytes = 128 * kMiB;
  // Records that one DifferencePage or one FindCompactionCandidates call examines.
  size_t page_record_count = 2048;
  // If set, it replaces `cache_bytes`.
  std::shared_ptr<CacheBudget> cache_budget;
};

}  // namespace rowan
