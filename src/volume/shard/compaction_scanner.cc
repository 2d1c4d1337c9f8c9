#include "volume/shard/compaction_scanner.h"

#include <algorithm>

namespace rowan::volume {
namespace {

// An urgent pass copies at most 19 bytes for each that it frees, and about half of the stores' reserve in total.
constexpr double kMaxUrgentUtilization = 0.95;
constexpr uint64_t kStoredBytesPerVictimByte = 50;
constexpr uint64_t kMinVictimBudgetBytes = kMiB;
constexpr size_t kMaxVictimCount = 1 << 20;
constexpr size_t kKeysPerScan = 64;

// `stored_key` is of the live table, or of the creation index, which also lists other kinds and history.
std::optional<RecordKey> ParseLiveChunkKey(LiveVolume& volume, std::string_view stored_key) {
  KeyReader reader = KeyReader::SkipVolumePrefix(stored_key);
  const Version stamp(reader.remaining().size() > RecordKey::kEncodedSize ? reader.ReadInteger() : 0);
  const RecordKey key = reader.ReadRecordKey();
  if (key.kind != RecordKind::kChunk) return std::nullopt;
  if (stamp && stamp != volume.map.Load<Chunk>(key.inode, key.index).stamp) return std::nullopt;
  return key;
}

}  // namespace

std::optional<std::vector<CompactionCandidate>> CompactionScanner::FindCandidates(LiveVolumes& volumes) {
  auto position = next_key_.empty() ? volumes.end() : volumes.find(*current_volume_);
  if (position == volumes.end()) {
    next_key_.clear();
    position = current_volume_ ? volumes.upper_bound(*current_volume_) : volumes.begin();
    while (position != volumes.end() && !BeginPass(position->second)) ++position;
    if (position == volumes.end()) {
      current_volume_.reset();
      return std::nullopt;
    }
    current_volume_ = position->first;
  }
  LiveVolume& volume = position->second;
  std::vector<CompactionCandidate> candidates;
  const std::string first_key = next_key_;
  for (size_t work_count = 0; !next_key_.empty() && work_count < page_record_count_;) {
    const std::vector<StoredPair> pairs = ListStored(volume.store(), next_key_, end_key_, kKeysPerScan);
    next_key_ = pairs.size() == kKeysPerScan ? pairs.back().key + '\0' : std::string();
    for (const StoredPair& pair : pairs) {
      const std::optional<RecordKey> key = ParseLiveChunkKey(volume, pair.key);
      work_count += 1 + (key ? ExamineChunk(volume, *key, candidates) : 0);
    }
  }
  if (volume.store().HasMissed()) {
    next_key_ = first_key;
  }
  return candidates;
}

bool CompactionScanner::BeginPass(LiveVolume& volume) {
  const VolumeHeader& header = volume.header;
  const ObjectTotals& totals = header.map.objects;
  const Version newest_snapshot = volume.map.history().GetNewestSnapshot();
  if (mode_ == CompactionMode::kUrgent
          ? IsProvenCompact(header, kMaxUrgentUtilization)
          : IsProvenCompact(header, kMinVolumeUtilization) && header.fragmented_chunk_count == 0) {
    return false;
  }
  Pass& pass = passes_[volume.map.volume()];
  const std::tuple fingerprint(header.version, totals.referenced_bytes, newest_snapshot);
  if (!pass.needs_repeat && pass.fingerprint == fingerprint) return false;
  pass = {fingerprint, std::get<0>(pass.fingerprint), /*needs_repeat=*/false};
  max_victim_utilization_ = std::min(GetUtilization(totals), kMaxUrgentUtilization);
  victims_.clear();
  victim_budget_bytes_ = std::max(totals.stored_bytes / kStoredBytesPerVictimByte, kMinVictimBudgetBytes);
  // With a snapshot, only the records that were created after it can move.
  const Key prefix = newest_snapshot ? volume.MakeKey(VolumeTable::kCreations)
                                     : volume.MakeKey(VolumeTable::kLive, RecordKind::kChunk);
  next_key_ = (newest_snapshot ? volume.MakeKey(VolumeTable::kCreations, newest_snapshot + 1) : prefix).view();
  end_key_ = prefix.GetPrefixEnd();
  return true;
}

size_t CompactionScanner::ExamineChunk(LiveVolume& volume, const RecordKey& key,
                                       std::vector<CompactionCandidate>& candidates) {
  VolumeMap& map = volume.map;
  const Cached<Chunk>& chunk = map.Load<Chunk>(key.inode, key.index);
  if (map.history().IsCovered(chunk.stamp)) return 0;
  const Inode& file = map.Load<Inode>(key.inode).value;
  if (file.is_freed || file.IsChunkRemoved(key.index, chunk.value)) return 0;

  std::vector<Extent> movable_extents;
  std::vector<Extent> sparse_object_extents;
  for (const ChunkExtent& chunk_extent : chunk->extents) {
    const Extent extent{key.index * kChunkBytes + chunk_extent.offset, chunk_extent.GetSource(map.lineage())};
    if (!map.objects().IsCounted(extent.source.object)) continue;
    const Cached<ObjectRecord>& object = map.objects().Load(extent.source.object);
    // After a miss the loop only collects further misses: the record is void, and must not select a victim.
    if (map.store().HasMissed() || map.history().IsCovered(object.stamp) || IsShared(GetUtilization(object.value))) {
      continue;
    }
    movable_extents.push_back(extent);
    if (ShouldEmptyObject(extent.source.object, object.value)) sparse_object_extents.push_back(extent);
  }
  Pass& pass = passes_[map.volume()];
  const bool is_fragmented =
      mode_ == CompactionMode::kBackground && CountMergeableExtents(movable_extents) >= kMaxUnfragmentedExtents;
  if (is_fragmented || !sparse_object_extents.empty()) pass.needs_repeat = true;
  // A chunk that is still being written would only fragment again.
  const bool should_merge = is_fragmented && chunk->version <= pass.previous_version;
  for (const Extent& extent : should_merge ? movable_extents : sparse_object_extents) {
    AddExtent(candidates, key.inode, extent);
  }
  return chunk->extents.size();
}

bool CompactionScanner::ShouldEmptyObject(const ObjectId& id, const ObjectRecord& object) {
  const double utilization = GetUtilization(object);
  if (mode_ == CompactionMode::kBackground) {
    return utilization < kMinObjectUtilization;
  }
  if (object.storage_class) return false;  // Its copy would take space from the full stores, and free none.
  if (victim_budget_bytes_ == 0 || victims_.size() == kMaxVictimCount || utilization > max_victim_utilization_) {
    return victims_.contains(id);
  }
  if (victims_.insert(id).second) {
    victim_budget_bytes_ -= std::min<uint64_t>(victim_budget_bytes_, object.referenced_bytes);
  }
  return true;
}

}  // namespace rowan::volume
