#include "volume/map/chunk_history.h"

#include <algorithm>

#include "volume/map/branch_state.h"

namespace rowan::volume {
namespace {

// A write drops the older ones from the cache.
constexpr size_t kMaxRecentVersionCount = 4;

RecordKey GetRecordKey(const CacheEntry& record) { return KeyReader::SkipVolumePrefix(record.key).ReadRecordKey(); }

}  // namespace

ChunkVersion ChunkVersion::Decode(WriteBehindStore& store, std::string_view stored_key, std::string_view stored_value) {
  KeyReader reader = KeyReader::SkipVolumePrefix(stored_key);
  const StampedValue value = SplitStamp(store, stored_value);
  return {reader.ReadRecordKey(), value.stamp, Version(reader.ReadInteger()),
          DecodeStored<Chunk>(store, value.payload)};
}

size_t ChunkHistory::RecentVersions::CountVersionsAfter(Version stamp) const {
  return versions.end() - std::ranges::upper_bound(versions, stamp, {}, &ChunkVersion::end_stamp);
}

size_t ChunkHistory::RecentVersions::EstimateHeapBytes() const {
  size_t byte_count = 0;
  for (const ChunkVersion& version : versions) byte_count += sizeof(version) + version.chunk.EstimateHeapBytes();
  return byte_count;
}

int64_t ChunkHistory::Neighbors::CountOwnBytes(const ChunkExtent& extent) const {
  int64_t byte_count = extent.length;
  for (const Chunk* neighbor : {previous, next}) {
    if (neighbor != nullptr) byte_count -= neighbor->CountSharedBytes(extent);
  }
  return byte_count;
}

void ChunkHistory::RetainVersion(const Cached<Chunk>& live) {
  if (!history_.SharesReferences(history_.stamp())) {
    for (const ChunkExtent& extent : live.value.extents) ChangeCount(extent, extent.length);
    return;
  }
  // The history table gets this version only when the caller saves the next one.
  Cached<RecentVersions>& recent = LoadRecentVersions(GetRecordKey(live));
  std::vector<ChunkVersion>& versions = recent->versions;
  versions.push_back({GetRecordKey(live), live.stamp, history_.stamp(), live.value});
  recent->base_stamp = std::min(recent->base_stamp, live.stamp);
  if (versions.size() > kMaxRecentVersionCount) {
    const auto first_kept = versions.end() - kMaxRecentVersionCount;
    recent->base_stamp = first_kept[-1].end_stamp;
    versions.erase(versions.begin(), first_kept);
  }
  cache_.UpdateCharge(recent);
}

void ChunkHistory::CountRemoval(const Cached<Chunk>& live, const ChunkExtent& extent) {
  const Neighbors neighbors{FindPredecessor(live, extent.GetSource(history_.lineage()).object)};
  ChangeCount(extent, -neighbors.CountOwnBytes(extent));
}

void ChunkHistory::CountInsertion(const Cached<Chunk>& live, const ChunkExtent& extent) {
  const Neighbors neighbors{FindPredecessor(live, extent.GetSource(history_.lineage()).object)};
  ChangeCount(extent, neighbors.CountOwnBytes(extent) - extent.length);
}

void ChunkHistory::CountReplacement(const Cached<Chunk>& live, const Chunk& replacement) {
  for (const ChunkExtent& extent : replacement.extents) ChangeCount(extent, extent.length);
  // A covered chunk takes its references into history.
  if (!history_.IsCovered(live.stamp)) {
    for (const ChunkExtent& extent : live.value.extents) CountRemoval(live, extent);
  } else if (history_.SharesReferences(history_.stamp())) {
    RetainVersion(live);
  }
  for (const ChunkExtent& extent : replacement.extents) CountInsertion(live, extent);
}

void ChunkHistory::TouchReference(const Cached<Chunk>& live, const ObjectId& object) {
  if (!objects_.IsCounted(object)) return;
  objects_.Load(object);
  // RetainVersion makes a covered chunk its own predecessor, without a scan of the history.
  if (!history_.IsCovered(live.stamp)) FindPredecessor(live, object);
}

const Chunk* ChunkHistory::FindPredecessor(const Cached<Chunk>& live, const ObjectId& object) {
  if (IsBranchRecord(live) || !objects_.IsCounted(object)) return nullptr;
  if (!history_.SharesReferences(history_.stamp()) || (history_.GetSnapshotCount() == 0 && !history_.HasSweeps()) ||
      objects_.Load(object).stamp == history_.stamp()) {
    return nullptr;
  }
  const RecordKey key = GetRecordKey(live);
  std::span<const ChunkVersion> versions = LoadRecentVersions(key)->versions;
  // The store has no reverse scan. If the preceding snapshot sees a version, the earlier ones need not be read.
  if (versions.empty()) {
    versions = LoadVersionsAfter(key, history_.FindSnapshotBefore(live.exists() ? live.stamp : history_.stamp()));
  }
  if (versions.empty()) versions = LoadVersionsAfter(key, Version());
  return !versions.empty() && history_.SharesReferences(versions.back().end_stamp) ? &versions.back().chunk : nullptr;
}

void ChunkHistory::CountDeletion(const ChunkVersion& version, bool is_dry_run) {
  const RecordKey& key = version.key;
  Chunk previous;
  Chunk next;
  if (history_.SharesReferences(version.end_stamp)) {
    std::vector<ChunkVersion> earlier = ReadVersions(key, history_.FindSnapshotBefore(version.stamp), version.stamp);
    if (earlier.empty()) earlier = ReadVersions(key, Version(), history_.FindSnapshotBefore(version.stamp));
    if (!earlier.empty() && history_.SharesReferences(earlier.back().end_stamp)) previous = earlier.back().chunk;
    const std::vector<ChunkVersion> later = ReadVersions(key, version.end_stamp, kMaxEndStamp, /*max_count=*/1);
    next = later.empty() ? LoadLiveChunk(key) : later.front().chunk;
  }
  const auto change_count = [&](const ChunkExtent& extent, int64_t byte_count) {
    if (!is_dry_run) return ChangeCount(extent, byte_count);
    if (byte_count != 0) objects_.Load(extent.GetSource(history_.lineage()).object);
  };
  for (const ChunkExtent& extent : version.chunk.extents) {
    change_count(extent, -Neighbors{&previous, &next}.CountOwnBytes(extent));
  }
  for (const ChunkExtent& extent : previous.extents) change_count(extent, -int64_t{next.CountSharedBytes(extent)});
  if (is_dry_run || cache_.Peek<RecentVersions>(MakeKey(VolumeTable::kRecentVersions, key)) == nullptr) return;
  Cached<RecentVersions>& recent = LoadRecentVersions(key);
  std::erase_if(recent->versions, [&](const ChunkVersion& other) { return other.end_stamp == version.end_stamp; });
  cache_.UpdateCharge(recent);
}

bool ChunkHistory::Relocate(InodeId inode, std::span<const ExtentCopy> copies, uint32_t object_size, bool is_dry_run) {
  std::map<uint64_t, std::vector<ExtentCopy>> copies_by_chunk;
  // No version that ended before the first reference to an object has a byte of it.
  Version min_stamp = history_.stamp();
  for (const ExtentCopy& entry : copies) {
    for (const ObjectId& object : {entry.original.source.object, entry.copy.object}) {
      if (const Version stamp = objects_.Load(object).stamp) min_stamp = std::min(min_stamp, stamp);
    }
    const uint64_t end_offset = entry.original.GetEndOffset();
    for (uint64_t index = entry.original.file_offset / kChunkBytes; index * kChunkBytes < end_offset; ++index) {
      copies_by_chunk[index].push_back(entry);
    }
  }
  bool has_changed = false;
  for (const auto& [index, chunk_copies] : copies_by_chunk) {
    const RecordKey key{RecordKind::kChunk, inode, index};
    const std::span<ChunkVersion> versions = LoadVersionsAfter(key, min_stamp);
    const Chunk& live = LoadLiveChunk(key);
    if (is_dry_run) continue;
    Neighbors neighbors;
    for (auto version = versions.begin(); version != versions.end(); ++version) {
      const bool shares_references = history_.SharesReferences(version->end_stamp);
      if (shares_references) neighbors.next = version + 1 == versions.end() ? &live : &version[1].chunk;
      has_changed |= RelocateVersion(*version, neighbors, chunk_copies, object_size);
      if (shares_references) neighbors.previous = &version->chunk;
    }
  }
  return has_changed;
}

bool ChunkHistory::RelocateVersion(ChunkVersion& version, Neighbors neighbors, std::span<const ExtentCopy> copies,
                                   uint32_t object_size) {
  const uint64_t chunk_offset = version.key.index * kChunkBytes;
  bool has_changed = false;
  std::vector<ChunkExtent> parts;
  for (const auto& [original, copy] : copies) {
    parts.clear();
    version.chunk.VisitSharedParts(ChunkExtent::CreateClipped(history_.lineage(), version.key.index, original),
                                   [&](const ChunkExtent& part) { parts.push_back(part); });
    for (const ChunkExtent& part : parts) {
      const auto copy_offset = static_cast<uint32_t>(copy.offset + chunk_offset + part.offset - original.file_offset);
      const ChunkExtent moved =
          ChunkExtent::Create(history_.lineage(), part.offset, {copy.object, copy_offset, part.length});
      ChangeCount(moved, neighbors.CountOwnBytes(moved), object_size);
      objects_.LowerStamp(copy.object, version.stamp);
      ChangeCount(part, -neighbors.CountOwnBytes(part));
      version.chunk.RemoveRange(part.offset, part.GetEndOffset(), [](const ChunkExtent& /*extent*/) {});
      version.chunk.InsertExtent(moved);
      has_changed = true;
    }
  }
  if (!has_changed) return false;
  // Chunk::version stays, because a ChunkRemoval in a snapshot's inode may cover this chunk.
  cache_.store().Put(MakeKey(VolumeTable::kHistory, version.key, version.end_stamp),
                     EncodeToString(version.stamp) + EncodeToString(version.chunk));
  for (const Version snapshot : history_.ListSnapshotsIn(version.stamp, version.end_stamp)) {
    cache_.Invalidate(MakeKey(VolumeTable::kSnapshotReads, version.key, snapshot));
  }
  return true;
}

std::optional<std::span<const ChunkVersion>> ChunkHistory::PeekVersionsAfter(const RecordKey& key,
                                                                             Version stamp) const {
  const auto* recent = cache_.Peek<RecentVersions>(MakeKey(VolumeTable::kRecentVersions, key));
  if (recent == nullptr || recent->base_stamp > stamp) return std::nullopt;
  return std::span(recent->versions).last(recent->CountVersionsAfter(stamp));
}

const Chunk& ChunkHistory::LoadLiveChunk(const RecordKey& key) {
  return cache_.Load<Chunk>(MakeKey(VolumeTable::kLive, key), [&] { return history_.Read(key, Version()); }).value;
}

Cached<ChunkHistory::RecentVersions>& ChunkHistory::LoadRecentVersions(const RecordKey& key) {
  return cache_.FindOrInsert<RecentVersions>(MakeKey(VolumeTable::kRecentVersions, key));
}

std::span<ChunkVersion> ChunkHistory::LoadVersionsAfter(const RecordKey& key, Version stamp) {
  Cached<RecentVersions>& recent = LoadRecentVersions(key);
  if (recent->base_stamp > stamp) {
    std::vector<ChunkVersion> versions = ReadVersions(key, stamp, recent->base_stamp);
    if (cache_.store().HasMissed()) return {};
    std::ranges::move(recent->versions, std::back_inserter(versions));
    recent.value = {stamp, std::move(versions)};
    cache_.UpdateCharge(recent);
  }
  return std::span(recent->versions).last(recent->CountVersionsAfter(stamp));
}

std::vector<ChunkVersion> ChunkHistory::ReadVersions(const RecordKey& key, Version stamp, Version max_end_stamp,
                                                     size_t max_count) {
  std::vector<ChunkVersion> versions;
  if (const auto cached_versions = PeekVersionsAfter(key, stamp)) {
    for (const ChunkVersion& version : *cached_versions) {
      if (version.end_stamp <= max_end_stamp && versions.size() < max_count) versions.push_back(version);
    }
    return versions;
  }
  cache_.store().Scan(MakeKey(VolumeTable::kHistory, key, stamp + 1),
                      MakeKey(VolumeTable::kHistory, key, max_end_stamp + 1),
                      [&](std::string_view stored_key, std::string_view stored_value) {
                        versions.push_back(ChunkVersion::Decode(cache_.store(), stored_key, stored_value));
                        return versions.size() < max_count;
                      });
  return versions;
}

void ChunkHistory::ChangeCount(const ChunkExtent& extent, int64_t byte_count, uint32_t object_size) {
  ObjectRange range = extent.GetSource(history_.lineage());
  range.length = std::abs(byte_count);
  if (byte_count > 0) objects_.AddReference(range, object_size);
  if (byte_count < 0) objects_.RemoveReference(range);
}

}  // namespace rowan::volume
