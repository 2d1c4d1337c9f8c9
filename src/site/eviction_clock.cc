#include "site/eviction_clock.h"

#include <algorithm>

#include "payload/block_checksums.h"

namespace rowan {
namespace {

constexpr uint64_t kCapacityBytesPerBit = 4 * kKiB;
constexpr uint64_t kMinBitCount = uint64_t{1} << 16;
constexpr uint64_t kMaxBitCount = uint64_t{1} << 28;
constexpr size_t kPageSize = 64;

}  // namespace

EvictionClock::EvictionClock(ObjectLog& log, EvictionHandler on_eviction)
    : log_(log),
      on_eviction_(std::move(on_eviction)),
      reference_bits_(std::clamp(log.GetUsage().capacity_bytes / kCapacityBytesPerBit, kMinBitCount, kMaxBitCount)) {}

size_t EvictionClock::GetBitIndex(const ObjectId& log_object) const {
  return HashObjectId(log_object) % reference_bits_.size();
}

Task<Result<uint64_t>> EvictionClock::EvictCopies(uint64_t byte_count) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<StoredObject> page, co_await log_.ListObjects(cursor_, kPageSize));
  if (page.empty() && !std::exchange(cursor_, std::nullopt)) {
    co_return MakeError(ErrorCode::kNoSpace, "no copy is left to evict for {} bytes", byte_count);
  }
  uint64_t freed_bytes = 0;
  for (const StoredObject& copy : page) {
    if (freed_bytes >= byte_count) break;
    cursor_ = copy.object;
    if (const size_t index = GetBitIndex(copy.object); reference_bits_[index]) {
      reference_bits_[index] = false;
    } else {
      ROWAN_CO_RETURN_IF_ERROR(log_.Delete(copy.object));
      on_eviction_(copy.object);
      freed_bytes += copy.size;
    }
  }
  co_return freed_bytes;
}

}  // namespace rowan
