#include "volume/map/volume_map.h"

namespace rowan::volume {

void VolumeMap::CreateSnapshot(Version snapshot) {
  cache_.Flush();
  history_.AddSnapshotReference(snapshot);
}

size_t VolumeMap::SweepHistory() {
  constexpr size_t kBatchSize = 64;
  size_t extent_count = 0;
  const size_t record_count = history_.Sweep(kBatchSize, [&](std::string_view key, std::string_view value) {
    const ChunkVersion version = ChunkVersion::Decode(store(), key, value);
    chunk_history_.CountDeletion(version);
    extent_count += version.chunk.extents.size();
  });
  return 1 + record_count + extent_count;
}

}  // namespace rowan::volume
