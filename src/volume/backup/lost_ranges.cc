#include "volume/backup/lost_ranges.h"

#include "rpc/schema/snapshot_names.h"
#include "volume/operations/snapshots.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxChunkCount = 4096;

// Of whole ranges, from `range_index` on, which it advances.
std::set<std::pair<InodeId, uint64_t>> ListLostChunks(const Mirror& mirror, size_t& range_index) {
  std::set<std::pair<InodeId, uint64_t>> chunks;
  for (; range_index < mirror.lost_ranges.size() && chunks.size() < kMaxChunkCount; ++range_index) {
    const auto& [inode, range] = mirror.lost_ranges[range_index];
    for (uint64_t index = range.offset / kChunkBytes; index * kChunkBytes < range.offset + range.length; ++index) {
      chunks.emplace(inode, index);
    }
  }
  return chunks;
}

}  // namespace

Status CheckHasNoLostRange(LiveVolume& volume, Version snapshot) {
  const std::optional<Mirror>& mirror = volume.header.backup.mirror;
  if (!mirror) return {};
  const Version view = snapshot ? snapshot : volume.header.backup.visible_snapshot;
  MapReader reader(volume.map, view, view ? view : volume.header.version);
  for (const std::vector<FileRange>* ranges : {&mirror->lost_ranges, &mirror->recovered_ranges}) {
    for (const auto& [inode, range] : *ranges) {
      const Inode* const file = volume.map.Find<Inode>(view, inode);
      if (!IsLinked(file)) continue;
      for (const Extent& extent : reader.ListExtents(*file, range)) {
        if (extent.source.object.generation != kLostObjectGeneration) continue;
        return MakeError(ErrorCode::kNotPermitted,
                         "inode {} lacks its data at offset {}, which the source of the mirror had lost; overwrite the "
                         "ranges that `rowan fsck` lists, and publish the live volume",
                         inode, extent.file_offset);
      }
    }
  }
  return {};
}

PlaceholderPage ListReplacedPlaceholders(LiveVolume& volume, size_t first_range_index) {
  const std::optional<Mirror>& mirror = volume.header.backup.mirror;
  if (!mirror || !mirror->is_promoted) return {};
  const std::optional<NamedSnapshot> base = LoadStored<NamedSnapshot>(
      volume.store(), std::string(volume.MakeKey(VolumeTable::kSnapshotNames)).append(kPromotionSnapshotName));
  if (!base) return {};
  const std::map<Version, uint64_t>& snapshots = volume.header.map.history.snapshots;
  const auto found = snapshots.find(base->version);
  if (found == snapshots.end() || found->second > 1) return {};
  // Only consecutive versions of a chunk share references (chunk_history.h). Version() is the live one.
  std::vector<Version> neighbors{std::next(found) == snapshots.end() ? Version() : std::next(found)->first};
  if (found != snapshots.begin()) neighbors.push_back(std::prev(found)->first);

  std::map<ObjectId, uint64_t> unshared_bytes;
  size_t range_index = first_range_index;
  for (const auto& [inode, index] : ListLostChunks(*mirror, range_index)) {
    const Chunk* const chunk = volume.map.Find<Chunk>(base->version, inode, index);
    if (chunk == nullptr) continue;
    for (const ChunkExtent& extent : chunk->extents) {
      const auto shares_extent = [&](Version neighbor) {
        const Chunk* const other = volume.map.Find<Chunk>(neighbor, inode, index);
        return other != nullptr && other->CountSharedBytes(extent) > 0;
      };
      if (extent.generation != kLostObjectGeneration || std::ranges::any_of(neighbors, shares_extent)) continue;
      unshared_bytes[extent.GetSource(volume.map.lineage()).object] += extent.length;
    }
  }
  PlaceholderPage page;
  if (range_index < mirror->lost_ranges.size()) page.next_range_index = range_index;
  for (const auto& [object, byte_count] : unshared_bytes) {
    if (volume.map.objects().Load(object)->referenced_bytes == byte_count) page.placeholders.insert(object);
  }
  return page;
}

}  // namespace rowan::volume
