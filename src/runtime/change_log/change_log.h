// An append-only log in memory of the updates to a key-value store. A Change never moves and never changes, so any
// thread that has received a ChangeRange may read it without synchronization (journal/change-log.md).
#pragma once

#include <absl/hash/hash.h>
#include <absl/strings/string_view.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

namespace rowan {

struct HashedKey {
  static HashedKey Create(std::string_view key) {
    return {key, absl::Hash<absl::string_view>()({key.data(), key.size()})};
  }

  std::string_view key;
  size_t hash = 0;
};

// The key and the value follow it in memory.
struct Change {
  static constexpr uint32_t kDeleted = ~uint32_t{0};

  static size_t GetByteCount(size_t payload_size) {
    return (sizeof(Change) + payload_size + alignof(Change) - 1) / alignof(Change) * alignof(Change);
  }
  size_t GetPayloadSize() const { return key_size + (is_deletion() ? 0 : size_t{value_size}); }
  const Change* GetNext() const {
    return reinterpret_cast<const Change*>(reinterpret_cast<const char*>(this) + GetByteCount(GetPayloadSize()));
  }

  bool is_deletion() const { return value_size == kDeleted; }
  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  HashedKey hashed_key() const { return {key(), hash}; }
  std::optional<std::string_view> value() const {
    return is_deletion() ? std::nullopt : std::optional(std::string_view(key().data() + key_size, value_size));
  }

  size_t hash = 0;
  uint32_t key_size = 0;
  uint32_t value_size = 0;
};

// Consecutive changes, and the memory that holds them.
struct ChangeRange {
  std::shared_ptr<const char[]> segment;
  const Change* begin = nullptr;
  const Change* end = nullptr;
};

class ChangeLog {
 public:
  // `value` is nullopt for a deletion.
  const Change& Append(std::string_view key, std::optional<std::string_view> value);
  // Returns the changes since the previous call.
  std::vector<ChangeRange> TakeUnpublished();

  const std::vector<ChangeRange>& ranges() const { return ranges_; }
  size_t byte_count() const { return byte_count_; }

 private:
  std::vector<ChangeRange> ranges_;  // One per segment.
  char* free_bytes_ = nullptr;
  size_t free_byte_count_ = 0;
  size_t byte_count_ = 0;
  // The first unpublished change. Null stands for the beginning of the range.
  size_t unpublished_range_index_ = 0;
  const Change* unpublished_change_ = nullptr;
};

}  // namespace rowan
