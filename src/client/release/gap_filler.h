// Extends a miss to the unfetched pages around it, in a part of a file that the host reads densely at random offsets.
// That saves later round trips without a further message or a repeated byte, so it needs no spare capacity
// (journal/serial-misses.md).
#pragma once

#include <bitset>

#include "base/lru_cache.h"
#include "client/release/disk_cache.h"

namespace rowan {

class GapFiller {
 public:
  GapFiller();

  // Returns the range to fetch for a miss of `range`. It contains `range`, and ends at `file_size` at the latest.
  ByteRange ExtendMiss(const ContentKey& content, uint64_t file_size, ByteRange range);
  // Keeps later extensions out of `range`.
  void RecordFetch(const ContentKey& content, ByteRange range);

 private:
  static constexpr uint64_t kRegionBytes = 2 * kMiB;

  struct Region {
    std::bitset<kRegionBytes / kPageBytes> fetched_pages;
    // Of the misses that are shorter than a stream's reads.
    uint64_t miss_count = 0;
    uint64_t missed_bytes = 0;
  };

  Region& GetRegion(const ContentKey& content, uint64_t offset);

  LruCache<std::pair<ContentKey, uint64_t>, Region> regions_;
};

}  // namespace rowan
