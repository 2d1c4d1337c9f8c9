// A set of one object's checksum blocks.
#pragma once

#include <string>
#include <vector>

#include "base/formats.h"
#include "payload/block_checksums.h"

namespace rowan {

struct BlockRun {
  uint32_t first_block = 0;
  uint32_t block_count = 0;
};

struct BlockSet {
  using Format = StoredRecordFormat;
  static constexpr size_t kMaxBitmapBytes = kMaxObjectBlocks / 8;

  void Add(BlockRun run);
  void Add(const BlockSet& other);
  bool Contains(uint32_t index) const { return index / 8 < bitmap.size() && (bitmap[index / 8] >> index % 8 & 1) != 0; }
  bool Contains(BlockRun run) const;
  uint32_t CountBelow(uint32_t end_index) const;
  uint32_t GetCount() const { return CountBelow(kMaxObjectBlocks); }
  uint32_t GetByteCount() const { return GetCount() * kChecksumBlockBytes; }
  // One more than the highest index.
  uint32_t GetEndIndex() const;
  bool IsPrefix() const { return GetCount() == GetEndIndex(); }
  std::vector<BlockRun> ListRuns() const;

  std::string bitmap;
};

// The blocks that `range` overlaps.
BlockRun GetBlockRun(const ObjectRange& range);

}  // namespace rowan
