#include "bench/data_pattern.h"

#include <cstring>

namespace rowan {
namespace {

constexpr int kCheckBits = 24;

uint64_t MakeWord(uint64_t file_offset, uint64_t write_id) {
  const uint64_t hash = (file_offset ^ (write_id * 0x9e3779b97f4a7c15)) * 0xd6e8feb86659fd93;
  return (write_id << kCheckBits) | (hash >> (64 - kCheckBits));
}

}  // namespace

void FillPattern(std::span<char> destination, uint64_t file_offset, uint64_t write_id) {
  for (size_t offset = 0; offset + kPatternWordBytes <= destination.size(); offset += kPatternWordBytes) {
    const uint64_t word = MakeWord(file_offset + offset, write_id);
    std::memcpy(&destination[offset], &word, sizeof(word));
  }
}

std::vector<PatternRun> ParsePattern(std::string_view data, uint64_t file_offset) {
  std::vector<PatternRun> runs;
  size_t offset = 0;
  for (; offset + kPatternWordBytes <= data.size(); offset += kPatternWordBytes) {
    uint64_t word = 0;
    std::memcpy(&word, &data[offset], sizeof(word));
    uint64_t write_id = word >> kCheckBits;
    if (word != (write_id == 0 ? 0 : MakeWord(file_offset + offset, write_id))) write_id = kGarbageWriteId;
    if (runs.empty() || runs.back().write_id != write_id) runs.push_back({0, write_id});
    runs.back().length += kPatternWordBytes;
  }
  if (offset < data.size()) runs.push_back({data.size() - offset, kGarbageWriteId});
  return runs;
}

}  // namespace rowan
