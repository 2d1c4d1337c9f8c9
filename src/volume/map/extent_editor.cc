#include "volume/map/extent_editor.h"

#include <algorithm>

namespace rowan::volume {
namespace {

// Up to this many chunks, point reads are cheaper than a scan.
constexpr uint64_t kMaxPointReadChunks = 8;
constexpr size_t kDeletionBatchSize = 32;
constexpr size_t kMaxRemovals = 64;
constexpr size_t kMaxMeasuredChunks = 1024;

uint64_t CountChunks(uint64_t size) { return (size + kChunkBytes - 1) / kChunkBytes; }

}  // namespace

void ExtentEditor::ReplaceRange(const ByteRange& range, std::span<const Extent> extents, uint32_t object_size) {
  for (const Extent& extent : extents) volume_.map.objects().AddReference(extent.source, object_size);
  const uint64_t range_end = range.offset + range.length;
  for (uint64_t offset = range.offset; offset < range_end;) {
    const uint64_t index = offset / kChunkBytes;
    const uint64_t chunk_offset = index * kChunkBytes;
    const uint64_t end = std::min(range_end, chunk_offset + kChunkBytes);
    while (!extents.empty() && extents.front().GetEndOffset() <= offset) extents = extents.subspan(1);
    const auto last = std::ranges::lower_bound(extents, end, {}, &Extent::file_offset);
    ChangeChunk(index, offset - chunk_offset, end - chunk_offset, {extents.begin(), last});
    offset = end;
  }
}

Status ExtentEditor::CheckRemovalCapacity() const {
  if (file_.removals.size() < kMaxRemovals) return {};
  return MakeError(ErrorCode::kUnavailable, "inode {} has {} unmapped ranges that await reclamation", file_.id(),
                   file_.removals.size());
}

void ExtentEditor::PunchHole(const ByteRange& range) {
  UnmapRange(range.offset, std::min(range.offset + range.length, file_.attributes.size));
}

void ExtentEditor::Resize(uint64_t size) {
  if (size < file_.attributes.size) UnmapRange(size, CountChunks(file_.attributes.size) * kChunkBytes);
  file_.attributes.size = size;
  if (size == 0) file_.lacks_data = file_.lacks_records = false;
}

void ExtentEditor::AdvanceRemoval() {
  if (DeleteChunks(file_.removals.front())) file_.removals.erase(file_.removals.begin());
}

void ExtentEditor::UnmapRange(uint64_t begin, uint64_t end) {
  if (begin >= end || file_.mapped_bytes == 0) return;
  if (end - begin <= kMaxPointReadChunks * kChunkBytes) return ReplaceRange({begin, end - begin}, {});
  std::set<InodeId>& estimated_files = volume_.header.files_with_estimated_allocation;
  const uint64_t size = file_.attributes.size;
  // A removal from before feature version 3 has counted nothing, and its file is not in `estimated_files`.
  const bool is_exact = file_.removals.empty() || (file_.removed_bytes > 0 && !estimated_files.contains(file_.id()));
  const bool is_dense = is_exact && file_.mapped_bytes - file_.removed_bytes == size;
  ChunkRemoval removal{CountChunks(begin), end / kChunkBytes, volume_.header.version};
  ReplaceRange({begin, removal.first_index * kChunkBytes - begin}, {});
  ReplaceRange({removal.end_index * kChunkBytes, end % kChunkBytes}, {});
  if (DeleteChunks(removal)) return;
  if (feature_version_ >= kFeatureVersion3) {
    if (is_dense) {
      file_.removed_bytes = file_.mapped_bytes - (size - (std::min(end, size) - begin));
    } else if (!CountRemovedBytes(removal) || !is_exact) {
      estimated_files.insert(file_.id());
    }
  }
  if (file_.removals.empty()) {
    volume_.QueueRemovals(file_.id());
  }
  // Deleting the first chunks has already advanced the versions that invalidate cached ranges.
  file_.removals.push_back(removal);
}

bool ExtentEditor::CountRemovedBytes(const ChunkRemoval& removal) {
  const auto [min_before, max_before] = MeasureChunks(0, removal.first_index);
  const auto [min_after, max_after] = MeasureChunks(removal.end_index, CountChunks(file_.attributes.size));
  const uint64_t min_removed_bytes = file_.mapped_bytes - std::min(file_.mapped_bytes, max_before + max_after);
  if (min_before == max_before && min_after == max_after) {
    file_.removed_bytes = min_removed_bytes;
    return true;
  }
  const auto [min_inside, max_inside] = MeasureChunks(removal.first_index, removal.end_index);
  file_.removed_bytes = std::max(file_.removed_bytes + min_inside, min_removed_bytes);
  return min_inside == max_inside;
}

std::pair<uint64_t, uint64_t> ExtentEditor::MeasureChunks(uint64_t first_index, uint64_t end_index) {
  if (first_index >= end_index) return {0, 0};
  uint64_t byte_count = 0;
  const auto add_chunk = [&](const RecordKey& key, const Chunk& chunk) {
    if (file_.IsChunkRemoved(key.index, chunk)) return;
    for (const ChunkExtent& extent : chunk.extents) byte_count += extent.length;
  };
  const std::optional<RecordKey> next_key =
      volume_.map.VisitLiveRecords<Chunk>({RecordKind::kChunk, file_.id(), first_index},
                                          {RecordKind::kChunk, file_.id(), end_index}, kMaxMeasuredChunks, add_chunk);
  return {byte_count, byte_count + (next_key ? (end_index - next_key->index) * kChunkBytes : 0)};
}

bool ExtentEditor::DeleteChunks(ChunkRemoval& removal) {
  const RecordPage page =
      volume_.map.List({RecordKind::kChunk, file_.id(), removal.first_index},
                       {RecordKind::kChunk, file_.id(), removal.end_index}, Version(), kDeletionBatchSize);
  for (const Record& record : page.records) {
    const uint64_t index = record.key.index;
    ++work_count_;
    if (removal.Covers(index, volume_.map.Load<Chunk>(file_.id(), index).value)) ChangeChunk(index, 0, kChunkBytes, {});
  }
  if (page.next_key) removal.first_index = page.next_key->index;
  return !page.next_key;
}

void ExtentEditor::ChangeChunk(uint64_t index, uint32_t begin, uint32_t end, std::span<const Extent> extents) {
  VolumeMap& map = volume_.map;
  const bool is_past_end = index * kChunkBytes >= file_.attributes.size && file_.removals.empty();
  Cached<Chunk>& chunk = is_past_end ? map.LoadAbsent<Chunk>(file_.id(), index) : map.Load<Chunk>(file_.id(), index);
  const bool replaces_extents = !chunk->FindExtents(begin, end).empty();
  if (extents.empty() && !replaces_extents) return;
  if (chunk.stamp == kInheritedStamp) {
    for (const ChunkExtent& extent : chunk->extents) map.objects().AddReference(extent.GetSource(map.lineage()));
  }
  // Compaction leaves branches alone.
  const bool is_live = !GetBranchTag(file_.id());
  if (is_live && !file_.is_freed &&
      (replaces_extents || chunk->extents.size() + extents.size() > kMaxUnfragmentedExtents)) {
    volume_.compaction_hints.RecordChange(file_.id(), index);
  }
  std::optional<std::string> history_copy = map.CopyIfCovered(chunk);
  if (history_copy) map.chunk_history().RetainVersion(chunk);
  VolumeHeader& header = volume_.header;
  header.fragmented_chunk_count -=
      is_live && !map.history().IsInherited(chunk.stamp) && chunk->extents.size() > kMaxUnfragmentedExtents;

  const bool is_removed = file_.IsChunkRemoved(index, chunk.value);
  chunk->RemoveRange(is_removed ? 0 : begin, is_removed ? kChunkBytes : end, [&](const ChunkExtent& extent) {
    map.chunk_history().CountRemoval(chunk, extent);
    file_.mapped_bytes -= extent.length;
    if (is_removed) file_.removed_bytes -= std::min<uint64_t>(file_.removed_bytes, extent.length);
    ++work_count_;
  });
  for (const Extent& extent : extents) {
    const ChunkExtent part = ChunkExtent::CreateClipped(map.lineage(), index, extent);
    map.chunk_history().CountInsertion(chunk, part);
    chunk->InsertExtent(part);
    file_.mapped_bytes += part.length;
  }

  header.fragmented_chunk_count += is_live && chunk->extents.size() > kMaxUnfragmentedExtents;
  chunk->version = file_.map_version = header.version;
  if (!chunk->extents.empty()) return map.Save(chunk, std::move(history_copy));
  file_.unmap_version = header.version;
  if (history_copy) retained_chunks_.push_back(index);
  map.Delete(chunk, std::move(history_copy));
}

}  // namespace rowan::volume
