#include "payload/block_checksums.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"

namespace rowan {
namespace {

// The seed of the first block. A data fragment keeps the checksums that its blocks have in the whole object. Either way
// the seed depends on the fragment index, so no fragment passes for another.
uint64_t GetChecksumSeed(ObjectId object) {
  const Placement placement = object.placement;
  if (!placement.is_fragment() || placement.fragment_index() >= placement.data_fragment_count()) {
    return HashObjectId(object);
  }
  object.placement = placement.GetWhole();
  return HashObjectId(object) + uint64_t{placement.fragment_index()} * placement.fragment_block_count();
}

void WriteChecksum(char* encoded_block, size_t block_size, uint64_t seed) {
  const uint64_t checksum = ComputeChecksum({encoded_block + sizeof(uint64_t), block_size}, seed);
  std::memcpy(encoded_block, &checksum, sizeof(checksum));
}

}  // namespace

uint64_t HashObjectId(const ObjectId& object) {
  const std::array fields = {object.volume.value(), object.generation.value(), object.sequence,
                             object.placement.value()};
  return ComputeChecksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
}

Status ValidateObjectRange(const ObjectRange& range) {
  if (uint64_t{range.offset} + range.length <= kMaxObjectBytes) return {};
  return MakeError(ErrorCode::kInvalidArgument, "offset {} and length {} exceed the maximum object size of {} bytes",
                   range.offset, range.length, kMaxObjectBytes);
}

Buffer EncodeBlocks(const ObjectId& object, const BufferList& data, size_t first_block) {
  Buffer encoded = Buffer::Allocate(GetEncodedSize(data.size()));
  uint64_t seed = GetChecksumSeed(object) + first_block;
  auto next_source = data.buffers().begin();
  std::string_view source;
  for (size_t offset = 0; offset < encoded.size(); offset += kEncodedBlockBytes) {
    char* const checksum_field = encoded.mutable_span().data() + offset;
    char* const block = checksum_field + sizeof(uint64_t);
    const size_t block_size = std::min(kEncodedBlockBytes, encoded.size() - offset) - sizeof(uint64_t);
    for (size_t filled_size = 0; filled_size < block_size;) {
      if (source.empty()) source = (next_source++)->view();
      const size_t copied_size = source.copy(block + filled_size, block_size - filled_size);
      source.remove_prefix(copied_size);
      filled_size += copied_size;
    }
    WriteChecksum(checksum_field, block_size, seed++);
  }
  return encoded;
}

void WriteChecksums(const ObjectId& object, std::span<char> blocks) {
  uint64_t seed = GetChecksumSeed(object);
  for (size_t offset = 0; offset < blocks.size(); offset += kEncodedBlockBytes) {
    WriteChecksum(&blocks[offset], std::min(kEncodedBlockBytes, blocks.size() - offset) - sizeof(uint64_t), seed++);
  }
}

Status VerifyBlocks(const ObjectId& object, size_t first_block, std::string_view blocks) {
  const uint64_t seed = GetChecksumSeed(object);
  for (size_t index = first_block; blocks.size() > sizeof(uint64_t); ++index) {
    uint64_t checksum = 0;
    std::memcpy(&checksum, blocks.data(), sizeof(checksum));
    const std::string_view block = blocks.substr(sizeof(checksum), kChecksumBlockBytes);
    if (ComputeChecksum(block, seed + index) != checksum) {
      return MakeError(ErrorCode::kCorrupt, "checksum mismatch in block {} of object {}", index, object);
    }
    blocks.remove_prefix(sizeof(checksum) + block.size());
    if (blocks.empty()) return {};
  }
  return MakeError(ErrorCode::kCorrupt, "truncated block in object {}", object);
}

Buffer StripChecksums(std::string_view blocks) {
  Buffer data = Buffer::Allocate(GetDecodedSize(blocks.size()));
  char* cursor = data.mutable_span().data();
  for (size_t offset = sizeof(uint64_t); offset < blocks.size(); offset += kEncodedBlockBytes) {
    cursor += blocks.copy(cursor, kChecksumBlockBytes, offset);
  }
  return data;
}

}  // namespace rowan
