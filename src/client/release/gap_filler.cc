#include "client/release/gap_filler.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxRegionCount = 16 * 1024;
constexpr uint64_t kMinStreamReadBytes = 128 * kKiB;
// More than the kernel's read-ahead makes at the start of a stream.
constexpr uint64_t kMinMissCount = 8;
// At 20%, the bytes that are never read cost saturated servers more than the saved messages.
constexpr uint64_t kMinMissedPercent = 40;
constexpr uint64_t kMaxExtensionBytes = 192 * kKiB;  // In each direction.

}  // namespace

GapFiller::GapFiller() : regions_(kMaxRegionCount) {}

GapFiller::Region& GapFiller::GetRegion(const ContentKey& content, uint64_t offset) {
  const std::pair key(content, offset / kRegionBytes);
  Region* region = regions_.Find(key);
  return region != nullptr ? *region : regions_.Insert(key, {});
}

ByteRange GapFiller::ExtendMiss(const ContentKey& content, uint64_t file_size, ByteRange range) {
  Region& region = GetRegion(content, range.offset);
  const uint64_t region_begin = range.offset - range.offset % kRegionBytes;
  const uint64_t region_end = std::min(region_begin + kRegionBytes, file_size);
  if (range.length < kMinStreamReadBytes) {
    region.missed_bytes += range.length;
    if (++region.miss_count >= kMinMissCount &&
        region.missed_bytes * 100 >= (region_end - region_begin) * kMinMissedPercent) {
      const auto is_fetched = [&](uint64_t offset) {
        return region.fetched_pages[(offset - region_begin) / kPageBytes];
      };
      uint64_t begin = range.offset;
      uint64_t end = begin + range.length;
      const uint64_t min_begin = begin - std::min(begin - region_begin, kMaxExtensionBytes);
      const uint64_t max_end = std::min(end + kMaxExtensionBytes, region_end);
      while (begin >= min_begin + kPageBytes && !is_fetched(begin - kPageBytes)) begin -= kPageBytes;
      while (end < max_end && !is_fetched(end)) end = std::min(end + kPageBytes, max_end);
      range = {begin, end - begin};
    }
  }
  RecordFetch(content, range);
  return range;
}

void GapFiller::RecordFetch(const ContentKey& content, ByteRange range) {
  Region* region = nullptr;
  for (uint64_t offset = range.offset - range.offset % kPageBytes; offset < range.offset + range.length;
       offset += kPageBytes) {
    if (region == nullptr || offset % kRegionBytes == 0) region = &GetRegion(content, offset);
    region->fetched_pages.set(offset % kRegionBytes / kPageBytes);
  }
}

}  // namespace rowan
