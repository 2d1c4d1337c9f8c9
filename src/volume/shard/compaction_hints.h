// The parts of a volume's files that periodic compaction should examine. They are local to one process, and losing one
// only delays work: PeriodicScanner also sweeps the map.
#pragma once

#include <absl/container/btree_set.h>

#include "volume/map/chunk.h"

namespace rowan::volume {

// A *slice* is an aligned range of a file that compaction rewrites as a whole. A *region* is the unit of scanning.
inline constexpr uint64_t kChunksPerSlice = 4;
inline constexpr uint64_t kChunksPerRegion = 64;

// A bounded set of slices or regions, each named by its inode and the index of its first chunk.
template <uint64_t kChunkCount>
class ChunkRangeSet {
 public:
  static constexpr size_t kMaxSize = 1 << 16;

  // Adds the range that contains the chunk `chunk_index`, unless the set is full.
  void Add(InodeId inode, uint64_t chunk_index) {
    if (!IsFull()) ranges_.insert({inode, chunk_index - chunk_index % kChunkCount});
  }
  bool Contains(InodeId inode, uint64_t chunk_index) const {
    return ranges_.contains({inode, chunk_index - chunk_index % kChunkCount});
  }
  bool IsFull() const { return ranges_.size() == kMaxSize; }
  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }

 private:
  absl::btree_set<std::pair<InodeId, uint64_t>> ranges_;
};

using SliceSet = ChunkRangeSet<kChunksPerSlice>;
using RegionSet = ChunkRangeSet<kChunksPerRegion>;

struct CompactionHints {
  // For a chunk that has lost an extent or is fragmented. The rest of that extent's object is usually near it.
  void RecordChange(InodeId inode, uint64_t chunk_index) {
    constexpr uint64_t kChunksPerObject = kMaxObjectBytes / kChunkBytes;
    changed_regions.Add(inode, chunk_index - std::min(chunk_index, kChunksPerObject));
    changed_regions.Add(inode, chunk_index + kChunksPerObject);
  }

  // `extents` answer one read of the live volume. Only a large read of small extents is recorded.
  void RecordRead(InodeId inode, std::span<const Extent> extents) {
    if (extents.size() < kMinStreamedExtentCount) return;
    const uint64_t begin = extents.front().file_offset;
    const uint64_t end = extents.back().GetEndOffset();
    if (end - begin < kMinStreamedReadBytes) return;
    for (uint64_t index = begin / kChunkBytes; index * kChunkBytes < end; ++index) streamed_slices.Add(inode, index);
  }

  static constexpr uint64_t kMinStreamedReadBytes = 128 * kKiB;
  static constexpr size_t kMinStreamedExtentCount = 5;

  RegionSet changed_regions;
  SliceSet streamed_slices;
};

}  // namespace rowan::volume
