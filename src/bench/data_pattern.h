// Self-describing test data: each 8-byte word names the write that produced it, and is bound to its file offset.
// Offsets and lengths are multiples of kPatternWordBytes.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace rowan {

inline constexpr uint64_t kPatternWordBytes = 8;
// Write ids are from 1 to kMaxWriteId. Zero bytes read as write 0, and any other invalid word as kGarbageWriteId.
inline constexpr uint64_t kMaxWriteId = (uint64_t{1} << 40) - 2;
inline constexpr uint64_t kGarbageWriteId = kMaxWriteId + 1;

struct PatternRun {
  uint64_t length = 0;
  uint64_t write_id = 0;

  bool operator==(const PatternRun&) const = default;
};

void FillPattern(std::span<char> destination, uint64_t file_offset, uint64_t write_id);
// A trailing partial word is garbage.
std::vector<PatternRun> ParsePattern(std::string_view data, uint64_t file_offset);

}  // namespace rowan
