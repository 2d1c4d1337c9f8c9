#include "volume/map/volume_map.h"

namespace rowan::volume {

void VolumeMap::AddReferences(const Chunk& chunk) {
  for (const ChunkExtent& extent : chunk.extents) objects_.AddReference(extent.GetSource(volume()));
}

void VolumeMap::RemoveReferences(const Chunk& chunk) {
  for (const ChunkExtent& extent : chunk.extents) objects_.RemoveReference(extent.GetSource(volume()));
}

void VolumeMap::CreateSnapshot(Version snapshot) {
  cache_.Flush();
  history_.AddSnapshotReference(snapshot);
}

size_t VolumeMap::SweepHistory() {
  constexpr size_t kBatchSize = 64;
  size_t extent_count = 0;
  const size_t record_count = history_.Sweep(kBatchSize, [&](const RecordKey& key, std::string_view payload) {
    if (key.kind != RecordKind::kChunk) return;
    const auto chunk = DecodeStored<Chunk>(store(), payload);
    RemoveReferences(chunk);
    extent_count += chunk.extents.size();
  });
  return 1 + record_count + extent_count;
}

}  // namespace rowan::volume
