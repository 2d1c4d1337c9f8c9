#include "bench/content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kChunkWordCount = 512;
// Odd, so that no two words of one seed are equal.
constexpr uint64_t kWordIncrement = 0x9e3779b97f4a7c15;

// Calls `visit(index, chunk)` for consecutive chunks of the `size` bytes at `offset`, until it returns false.
template <typename Visitor>
bool VisitContent(uint64_t seed, uint64_t offset, size_t size, Visitor visit) {
  std::array<uint64_t, kChunkWordCount> words;
  for (size_t index = 0; index < size;) {
    uint64_t state = seed + (offset + index) / kWordBytes * kWordIncrement;
    for (uint64_t& word : words) {
      word = state ^ (state >> 29);
      state += kWordIncrement;
    }
    const std::string_view chunk = std::string_view(reinterpret_cast<const char*>(words.data()), sizeof(words))
                                       .substr((offset + index) % kWordBytes, size - index);
    if (!visit(index, chunk)) return false;
    index += chunk.size();
  }
  return true;
}

}  // namespace

uint64_t CombineSeeds(uint64_t first, uint64_t second) {
  const std::array words{first, second};
  return ComputeChecksum({reinterpret_cast<const char*>(words.data()), sizeof(words)});
}

void FillContent(uint64_t seed, uint64_t offset, std::span<char> destination) {
  VisitContent(seed, offset, destination.size(), [&](size_t index, std::string_view chunk) {
    std::memcpy(destination.data() + index, chunk.data(), chunk.size());
    return true;
  });
}

bool MatchesContent(uint64_t seed, uint64_t offset, std::string_view bytes) {
  return VisitContent(seed, offset, bytes.size(),
                      [&](size_t index, std::string_view chunk) { return bytes.substr(index, chunk.size()) == chunk; });
}

}  // namespace rowan
