#include "volume/map/chunk_prefetcher.h"

#include "volume/map/chunk.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxTargetCount = 1024;

}  // namespace

void ChunkPrefetcher::Add(VolumeId volume, InodeId inode, uint64_t offset) {
  if (keys_.size() == kMaxTargetCount) return;
  keys_.push_back(MakeVolumeKey(volume, VolumeTable::kLive, RecordKey{Chunk::kKind, inode, offset / kChunkBytes}));
  targets_.push_back({volume, static_cast<uint32_t>(offset % kChunkBytes)});
}

void ChunkPrefetcher::Prefetch(bool includes_objects) {
  if (keys_.size() > 1) {
    std::vector<std::pair<const ChunkExtent*, VolumeId>> extents;
    extents.reserve(keys_.size());
    const std::vector<const CacheEntry*> entries = cache_.Prefetch(keys_);
    for (size_t index = 0; index < entries.size(); ++index) {
      if (entries[index] == nullptr || entries[index]->key.view() != keys_[index].view()) continue;
      const Chunk& chunk = static_cast<const Cached<Chunk>*>(entries[index])->value;
      if (chunk.extents.empty()) continue;
      const ChunkExtent* extent = &chunk.extents[chunk.EstimateExtentIndex(targets_[index].chunk_offset)];
      __builtin_prefetch(extent);
      __builtin_prefetch(extent + 1);
      extents.emplace_back(extent, targets_[index].volume);
    }
    if (includes_objects) {
      keys_.clear();
      for (const auto& [extent, volume] : extents) {
        keys_.push_back(MakeVolumeKey(volume, VolumeTable::kObjects, extent->GetSource(volume).object));
      }
      cache_.Prefetch(keys_);
    }
  }
  keys_.clear();
  targets_.clear();
}

}  // namespace rowan::volume
