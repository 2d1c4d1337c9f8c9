// Sets of pages of one aligned block of a file.
#pragma once

#include <bit>

#include "rpc/schema/file_types.h"
#include "runtime/disk.h"

namespace rowan {

// Bit N stands for page N of the block.
using PageMask = uint32_t;

inline constexpr uint64_t kMaskedBlockBytes = 32 * kPageBytes;

constexpr uint64_t GetBlockOffset(uint64_t offset) { return offset - offset % kMaskedBlockBytes; }

// The range from `offset` to the next block boundary, or to `end_offset` if that is nearer.
constexpr ByteRange ClipToBlock(uint64_t offset, uint64_t end_offset) {
  return {offset, std::min(GetBlockOffset(offset) + kMaskedBlockBytes, end_offset) - offset};
}

constexpr PageMask MakePageMask(uint64_t first_page, uint64_t end_page) {
  return first_page < end_page ? static_cast<PageMask>((uint64_t{1} << end_page) - (uint64_t{1} << first_page)) : 0;
}

// `range` lies within one block.
constexpr PageMask GetOverlappedPages(ByteRange range) {
  const uint64_t begin = range.offset % kMaskedBlockBytes;
  return MakePageMask(begin / kPageBytes, RoundUpToPage(begin + range.length) / kPageBytes);
}

// The pages of which `range` has every byte below `file_size`. It lies within one block.
constexpr PageMask GetCoveredPages(ByteRange range, uint64_t file_size) {
  const uint64_t begin = range.offset % kMaskedBlockBytes;
  const uint64_t end = begin + range.length;
  return MakePageMask(RoundUpToPage(begin) / kPageBytes,
                      (range.offset + range.length == file_size ? RoundUpToPage(end) : end) / kPageBytes);
}

// The first run of adjacent `pages`, as a range of the file. `pages` is not empty.
constexpr ByteRange GetFirstRun(uint64_t block_offset, PageMask pages) {
  const int first_page = std::countr_zero(pages);
  return {block_offset + first_page * kPageBytes, std::countr_one(pages >> first_page) * kPageBytes};
}

}  // namespace rowan
