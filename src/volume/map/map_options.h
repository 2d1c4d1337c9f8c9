#pragma once

#include <cstddef>

#include "base/units.h"

namespace rowan {

// Tunables of a shard's state machine and of a site's replica. None of them affects the stored records.
struct MapOptions {
  // Memory for decoded records.
  size_t cache_bytes = 128 * kMiB;
  // Records that one DifferencePage or one FindCompactionCandidates call examines.
  size_t page_record_count = 2048;
};

}  // namespace rowan
