// Reproducible content for the benchmarks: every byte is a function of a seed and its offset, so any range can be
// checked without a stored copy, at memory speed.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace rowan {

// A well-mixed function of both arguments that is the same in every process.
uint64_t CombineSeeds(uint64_t first, uint64_t second);

// Fills `destination` with the bytes from `offset` on.
void FillContent(uint64_t seed, uint64_t offset, std::span<char> destination);
bool MatchesContent(uint64_t seed, uint64_t offset, std::string_view bytes);

}  // namespace rowan
