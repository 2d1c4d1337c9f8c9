// The extents of one aligned kChunkBytes range of a file: the unit in which an extent map is stored and versioned.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/codec.h"
#include "rpc/schema/object.h"
#include "volume/map/keys.h"

namespace rowan::volume {

inline constexpr uint32_t kChunkBytes = 256 * kKiB;
// A chunk with more extents is worth rewriting as one.
inline constexpr size_t kMaxUnfragmentedExtents = 32;

inline uint64_t SumLengths(std::span<const Extent> extents) {
  uint64_t length = 0;
  for (const Extent& extent : extents) length += extent.source.length;
  return length;
}

// True if the two extents map each file offset that they share to the same byte of the same object.
inline bool HaveSameSource(const Extent& left, const Extent& right) {
  return left.source.object == right.source.object &&
         left.file_offset - left.source.offset == right.file_offset - right.source.offset;
}

inline constexpr size_t kMaxAncestorCount = 1023;

// The volumes whose objects the extents of `volume` may name: its ancestors, the oldest first, and then itself. A clone
// extends the lineage of its source, so an inherited extent keeps its index.
struct Lineage {
  VolumeId GetOwner(uint32_t index) const { return index < ancestors.size() ? ancestors[index] : volume; }
  uint32_t FindIndex(VolumeId owner) const { return std::ranges::find(ancestors, owner) - ancestors.begin(); }

  VolumeId volume;
  std::span<const VolumeId> ancestors;
};

// Stored as these 32 bytes, because a random write re-encodes its whole chunk.
struct ChunkExtent {
  uint32_t offset = 0;  // Within the chunk.
  uint32_t length = 0;
  uint32_t object_offset : 22 = 0;
  uint32_t owner_index : 10 = 0;  // In the Lineage.
  uint32_t placement = 0;
  Generation generation;
  uint64_t sequence = 0;

  static ChunkExtent Create(const Lineage& lineage, uint32_t offset, const ObjectRange& source);
  // The part of `extent` in the chunk `chunk_index`, which it must overlap.
  static ChunkExtent CreateClipped(const Lineage& lineage, uint64_t chunk_index, const Extent& extent);
  ObjectRange GetSource(const Lineage& lineage) const {
    return {{lineage.GetOwner(owner_index), generation, sequence, Placement(placement)}, object_offset, length};
  }
  uint32_t GetEndOffset() const { return offset + length; }
  // The part between two offsets within the chunk. They must overlap the extent.
  ChunkExtent Clip(uint32_t begin, uint32_t end) const;
};

struct Chunk {
  static constexpr RecordKind kKind = RecordKind::kChunk;

  // The extents that overlap [begin, end), a range within the chunk that is not empty.
  std::span<const ChunkExtent> FindExtents(uint32_t begin, uint32_t end) const;
  // Visits the parts of `extent` that this chunk maps to the same bytes of the same object.
  void VisitSharedParts(const ChunkExtent& extent, absl::FunctionRef<void(const ChunkExtent&)> visit) const;
  uint32_t CountSharedBytes(const ChunkExtent& extent) const;
  // Exact if the chunk is full of equal-sized extents. Requires that it has extents.
  size_t EstimateExtentIndex(uint32_t offset) const { return uint64_t{offset} * extents.size() / kChunkBytes; }
  // Unmaps [begin, end), passing each part that was mapped to `on_removed`.
  void RemoveRange(uint32_t begin, uint32_t end, absl::FunctionRef<void(const ChunkExtent&)> on_removed);
  // The extent's range must be unmapped.
  void InsertExtent(const ChunkExtent& extent);
  size_t EstimateHeapBytes() const { return extents.capacity() * sizeof(ChunkExtent); }

  Version version;                   // Of the last change.
  std::vector<ChunkExtent> extents;  // Sorted and disjoint. An empty chunk is not stored.
};

}  // namespace rowan::volume

template <>
struct rowan::Codec<rowan::volume::Chunk> {
  static void Encode(Encoder& encoder, const volume::Chunk& chunk);
  // Fails unless the extents are sorted, disjoint and within the bounds of a chunk and an object.
  static void Decode(Decoder& decoder, volume::Chunk& chunk);
};
