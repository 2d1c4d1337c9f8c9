#include "site/block_set.h"

#include <algorithm>
#include <bit>

namespace rowan {

void BlockSet::Add(BlockRun run) {
  const uint32_t end_index = std::min(run.first_block + run.block_count, kMaxObjectBlocks);
  bitmap.resize(std::max<size_t>(bitmap.size(), (end_index + 7) / 8));
  for (uint32_t index = run.first_block; index < end_index; ++index) {
    bitmap[index / 8] = static_cast<char>(bitmap[index / 8] | 1 << index % 8);
  }
}

void BlockSet::Add(const BlockSet& other) {
  for (const BlockRun run : other.ListRuns()) Add(run);
}

bool BlockSet::Contains(BlockRun run) const {
  return CountBelow(run.first_block + run.block_count) - CountBelow(run.first_block) == run.block_count;
}

uint32_t BlockSet::CountBelow(uint32_t end_index) const {
  uint32_t count = 0;
  for (uint32_t index = 0; index < end_index && index / 8 < bitmap.size(); index += 8) {
    const uint32_t mask = (1U << std::min(end_index - index, 8U)) - 1;
    count += std::popcount(static_cast<uint8_t>(bitmap[index / 8]) & mask);
  }
  return count;
}

uint32_t BlockSet::GetEndIndex() const {
  const size_t index = bitmap.find_last_not_of('\0');
  return index == std::string::npos ? 0 : index * 8 + std::bit_width(static_cast<uint8_t>(bitmap[index]));
}

std::vector<BlockRun> BlockSet::ListRuns() const {
  std::vector<BlockRun> runs;
  for (uint32_t index = 0; index < bitmap.size() * 8; ++index) {
    if (!Contains(index)) continue;
    if (runs.empty() || !Contains(index - 1)) runs.push_back({index, 0});
    ++runs.back().block_count;
  }
  return runs;
}

BlockRun GetBlockRun(const ObjectRange& range) {
  const uint32_t first_block = range.offset / kChecksumBlockBytes;
  return {first_block, static_cast<uint32_t>(CountBlocks(range.offset + range.length) - first_block)};
}

}  // namespace rowan
