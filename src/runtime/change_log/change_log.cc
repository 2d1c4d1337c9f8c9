#include "runtime/change_log/change_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace rowan {
namespace {

// Segments grow with the log, so that an idle store needs little memory.
constexpr size_t kMinSegmentBytes = 4 * kKiB;
constexpr size_t kMaxSegmentBytes = 256 * kKiB;
constexpr size_t kPrefetchDistanceBytes = 512;

}  // namespace

const Change& ChangeLog::Append(std::string_view key, std::optional<std::string_view> value) {
  const size_t payload_size = key.size() + (value ? value->size() : 0);
  ROWAN_CHECK(payload_size < Change::kDeleted);
  const size_t size = Change::GetByteCount(payload_size);
  if (size > free_byte_count_) {
    free_byte_count_ = std::max(size, std::clamp(byte_count_, kMinSegmentBytes, kMaxSegmentBytes));
    free_bytes_ = new char[free_byte_count_];
    ranges_.push_back({std::shared_ptr<const char[]>(free_bytes_), reinterpret_cast<const Change*>(free_bytes_)});
  }
  __builtin_prefetch(free_bytes_ + std::min(kPrefetchDistanceBytes, free_byte_count_), /*rw=*/1);
  const auto* change = new (free_bytes_) Change{HashedKey::Create(key).hash, static_cast<uint32_t>(key.size()),
                                                value ? static_cast<uint32_t>(value->size()) : Change::kDeleted};
  char* const key_end = std::ranges::copy(key, free_bytes_ + sizeof(Change)).out;
  if (value) std::ranges::copy(*value, key_end);
  free_bytes_ += size;
  free_byte_count_ -= size;
  byte_count_ += size;
  ranges_.back().end = change->GetNext();
  return *change;
}

std::vector<ChangeRange> ChangeLog::TakeUnpublished() {
  if (ranges_.empty()) return {};
  std::vector<ChangeRange> ranges(ranges_.begin() + unpublished_range_index_, ranges_.end());
  if (unpublished_change_ != nullptr) ranges.front().begin = unpublished_change_;
  if (ranges.front().begin == ranges.front().end) ranges.erase(ranges.begin());
  unpublished_range_index_ = ranges_.size() - 1;
  unpublished_change_ = ranges_.back().end;
  return ranges;
}

}  // namespace rowan
