// The form in which payload travels and is stored (I9): each block of kChecksumBlockBytes, of which only an object's
// last may be shorter, is preceded by a checksum that is bound to the object id and the block index. The writer
// computes the checksums once, and every later holder only verifies them.
#pragma once

#include "base/buffer.h"
#include "base/status.h"
#include "rpc/schema/object.h"

namespace rowan {

inline constexpr size_t kEncodedBlockBytes = sizeof(uint64_t) + kChecksumBlockBytes;

constexpr size_t CountBlocks(size_t size) { return (size + kChecksumBlockBytes - 1) / kChecksumBlockBytes; }
constexpr size_t GetEncodedSize(size_t size) { return size + CountBlocks(size) * sizeof(uint64_t); }
inline constexpr uint32_t kMaxObjectBlocks = CountBlocks(kMaxObjectBytes);
// Requires a size that GetEncodedSize can return.
constexpr size_t GetDecodedSize(size_t encoded_size) {
  return encoded_size - (encoded_size + kEncodedBlockBytes - 1) / kEncodedBlockBytes * sizeof(uint64_t);
}

// The same in every process and release.
uint64_t HashObjectId(const ObjectId& object);
// Returns kInvalidArgument unless `range` is within kMaxObjectBytes.
Status ValidateObjectRange(const ObjectRange& range);

// `data` starts at block `first_block` of the object, and ends with a block or with the object.
Buffer EncodeBlocks(const ObjectId& object, const BufferList& data, size_t first_block = 0);
// Fills in the checksums of `blocks`, which are the whole object in its encoded layout.
void WriteChecksums(const ObjectId& object, std::span<char> blocks);
// Returns kCorrupt unless `blocks` is one or more intact blocks, starting with index `first_block`.
Status VerifyBlocks(const ObjectId& object, size_t first_block, std::string_view blocks);
// Copies the data out of verified blocks.
Buffer StripChecksums(std::string_view blocks);

}  // namespace rowan

template <>
struct fmt::formatter<rowan::ObjectId> : fmt::formatter<fmt::string_view> {
  auto format(const rowan::ObjectId& id, fmt::format_context& context) const {
    auto end =
        fmt::format_to(context.out(), "{}/{}/{}/{}", id.volume, id.generation, id.sequence, id.placement.group());
    return id.placement.is_fragment() ? fmt::format_to(end, " (fragment {})", id.placement.fragment_index()) : end;
  }
};
