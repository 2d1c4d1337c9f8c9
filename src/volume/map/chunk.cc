#include "volume/map/chunk.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace rowan {
namespace volume {
namespace {

constexpr size_t kMaxSearchSteps = 8;

static_assert(sizeof(ChunkExtent) == 32 && std::endian::native == std::endian::little);
static_assert(kMaxObjectBytes == 1 << 22 && kMaxAncestorCount < 1 << 10, "see the bit fields of ChunkExtent");

bool HaveSameSource(const ChunkExtent& left, const ChunkExtent& right) {
  return left.sequence == right.sequence && left.owner_index == right.owner_index &&
         left.generation == right.generation && left.placement == right.placement &&
         left.object_offset - left.offset == right.object_offset - right.offset;
}

}  // namespace

ChunkExtent ChunkExtent::Create(const Lineage& lineage, uint32_t offset, const ObjectRange& source) {
  const ObjectId& object = source.object;
  return {offset,
          source.length,
          source.offset,
          lineage.FindIndex(object.volume),
          static_cast<uint32_t>(object.placement.value()),
          object.generation,
          object.sequence};
}

ChunkExtent ChunkExtent::CreateClipped(const Lineage& lineage, uint64_t chunk_index, const Extent& extent) {
  const uint64_t chunk_offset = chunk_index * kChunkBytes;
  const uint64_t first_offset = std::max(extent.file_offset, chunk_offset);
  ObjectRange source = extent.source;
  source.offset += first_offset - extent.file_offset;
  source.length = std::min(extent.GetEndOffset(), chunk_offset + kChunkBytes) - first_offset;
  return Create(lineage, first_offset - chunk_offset, source);
}

ChunkExtent ChunkExtent::Clip(uint32_t begin, uint32_t end) const {
  ChunkExtent part = *this;
  part.offset = std::max(begin, offset);
  part.length = std::min(end, GetEndOffset()) - part.offset;
  part.object_offset += part.offset - offset;
  return part;
}

std::span<const ChunkExtent> Chunk::FindExtents(uint32_t begin, uint32_t end) const {
  if (extents.empty()) return {};
  // Stepping from the estimate takes fewer cache misses than a binary search, unless the estimate is far off.
  auto first = extents.begin() + EstimateExtentIndex(begin);
  for (size_t step_count = 0; begin < first->offset || begin >= first->GetEndOffset(); ++step_count) {
    const bool is_before = begin < first->offset;
    if (step_count == kMaxSearchSteps || first == (is_before ? extents.begin() : extents.end() - 1)) {
      first = std::ranges::upper_bound(extents, begin, {}, &ChunkExtent::GetEndOffset);
      break;
    }
    first += is_before ? -1 : 1;
  }
  return {first, std::find_if(first, extents.end(), [&](const ChunkExtent& extent) { return extent.offset >= end; })};
}

void Chunk::VisitSharedParts(const ChunkExtent& extent, absl::FunctionRef<void(const ChunkExtent&)> visit) const {
  for (const ChunkExtent& other : FindExtents(extent.offset, extent.GetEndOffset())) {
    if (HaveSameSource(extent, other)) visit(extent.Clip(other.offset, other.GetEndOffset()));
  }
}

uint32_t Chunk::CountSharedBytes(const ChunkExtent& extent) const {
  uint32_t byte_count = 0;
  VisitSharedParts(extent, [&](const ChunkExtent& part) { byte_count += part.length; });
  return byte_count;
}

void Chunk::RemoveRange(uint32_t begin, uint32_t end, absl::FunctionRef<void(const ChunkExtent&)> on_removed) {
  const std::span<const ChunkExtent> overlapping = FindExtents(begin, end);
  if (overlapping.empty()) return;
  for (const ChunkExtent& extent : overlapping) on_removed(extent.Clip(begin, end));
  const ChunkExtent first = overlapping.front();
  const ChunkExtent last = overlapping.back();
  auto position = extents.begin() + (overlapping.data() - extents.data());
  position = extents.erase(position, position + overlapping.size());
  if (last.GetEndOffset() > end) position = extents.insert(position, last.Clip(end, kChunkBytes));
  if (first.offset < begin) extents.insert(position, first.Clip(0, begin));
}

void Chunk::InsertExtent(const ChunkExtent& extent) {
  const auto next = std::ranges::upper_bound(extents, extent.offset, {}, &ChunkExtent::offset);
  if (next != extents.begin() && next[-1].GetEndOffset() == extent.offset && HaveSameSource(next[-1], extent)) {
    next[-1].length += extent.length;
  } else {
    extents.insert(next, extent);
  }
}

}  // namespace volume

void Codec<volume::Chunk>::Encode(Encoder& encoder, const volume::Chunk& chunk) {
  EncodeValue(encoder, chunk.version);
  encoder.WriteVarint(chunk.extents.size());
  const std::span<const std::byte> bytes = std::as_bytes(std::span(chunk.extents));
  encoder.WriteBytes({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

void Codec<volume::Chunk>::Decode(Decoder& decoder, volume::Chunk& chunk) {
  DecodeValue(decoder, chunk.version);
  const size_t extent_count = decoder.ReadElementCount(sizeof(volume::ChunkExtent));
  const std::string_view bytes = decoder.ReadBytes(extent_count * sizeof(volume::ChunkExtent));
  if (bytes.empty()) return decoder.Fail();
  chunk.extents.resize(extent_count);
  std::memcpy(static_cast<void*>(chunk.extents.data()), bytes.data(), bytes.size());
  uint64_t end_offset = 0;
  for (const volume::ChunkExtent& extent : chunk.extents) {
    const uint64_t length = extent.length;
    if (extent.offset < end_offset || length == 0) return decoder.Fail();
    end_offset = extent.offset + length;
    if (end_offset > volume::kChunkBytes || extent.object_offset + length > kMaxObjectBytes) return decoder.Fail();
  }
}

}  // namespace rowan
