// Moves the cached records that a batch of reads or writes will use into the CPU's cache. One lookup is a chain of
// about five cache misses; taking the whole batch through one link at a time overlaps them (journal/read-path.md).
// It changes no state, and reads nothing from the store.
#pragma once

#include <vector>

#include "volume/map/record_cache.h"

namespace rowan::volume {

class ChunkPrefetcher {
 public:
  explicit ChunkPrefetcher(RecordCache& cache) : cache_(cache) {}

  // Names a byte of a live file. Those beyond what the CPU's cache can hold are ignored.
  void Add(VolumeId volume, InodeId inode, uint64_t offset);
  // Prefetches the extents of the added bytes, and forgets them. An overwrite also needs the records of their objects.
  void Prefetch(bool includes_objects);

 private:
  struct Target {
    VolumeId volume;
    uint32_t chunk_offset = 0;
  };

  RecordCache& cache_;
  std::vector<Key> keys_;
  std::vector<Target> targets_;
};

}  // namespace rowan::volume
