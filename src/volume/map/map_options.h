#pragma once

#include <cstddef>
#include <memory>

#include "volume/map/cache_budget.h"

namespace rowan {

// The bounds of the lists that keep only a part of a set. Absence from a full list proves nothing. They are part of the
// state machine's definition, so only tests change them.
struct ListBounds {
  size_t mark_count = 256;        // Of an UnfinishedList, and of a page of the live marks.
  size_t earlier_link_count = 8;  // Of Inode::earlier_links.
};

// Tunables of a shard's state machine and of a site's replica. Only `list_bounds` affects the stored records.
struct MapOptions {
  // Memory for decoded records.
  size_t cache_bytes = 128 * kMiB;
  // Records that one DifferencePage or one FindCompactionCandidates call examines.
  size_t page_record_count = 2048;
  // If set, it replaces `cache_bytes`.
  std::shared_ptr<CacheBudget> cache_budget;
  ListBounds list_bounds;
};

}  // namespace rowan
