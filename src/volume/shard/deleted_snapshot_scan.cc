// Finds the deleted snapshots whose purge would free data.
#include <algorithm>

#include "volume/map/chunk_history.h"
#include "volume/operations/snapshots.h"
#include "volume/shard/live_shard.h"
#include "volume/shard/shard_garbage.h"

namespace rowan::volume {
namespace {

// The versions whose only references are the names in `deleted_snapshots`.
std::set<Version> ListPurgeableVersions(const LiveVolume& volume, std::span<const NamedSnapshot> deleted_snapshots) {
  std::map<Version, uint64_t> reference_counts = volume.header.map.history.snapshots;
  std::set<Version> versions;
  for (const NamedSnapshot& snapshot : deleted_snapshots) {
    if (--reference_counts[snapshot.version] == 0) versions.insert(snapshot.version);
  }
  return versions;
}

// An append replaces a chunk too, but keeps all its bytes.
bool HasBytesThatAreNotLive(LiveShard& shard, LiveVolume& volume, const RecordKey& key, Version end_stamp) {
  const Key history_key = MakeVolumeKey(volume.map.volume(), VolumeTable::kHistory, key, end_stamp);
  const std::optional<std::string> value = shard.store.Get(history_key);
  if (!value) return false;
  const ChunkVersion version = ChunkVersion::Decode(shard.store, history_key, *value);
  const Chunk& live = shard.cache.Load<Chunk>(volume.MakeKey(VolumeTable::kLive, key)).value;
  return std::ranges::any_of(version.chunk.extents,
                             [&](const ChunkExtent& extent) { return live.CountSharedBytes(extent) < extent.length; });
}

}  // namespace

DeletedSnapshotScan ShardGarbage::ContinueDeletedSnapshotScan(VolumeId id, DeletedSnapshotScan scan) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  if (!found.ok()) return {};
  LiveVolume& volume = **found;
  const std::vector<NamedSnapshot> deleted_snapshots = LoadNamedSnapshots(volume, /*lists_deleted=*/true);
  const std::set<Version> purgeable_versions = ListPurgeableVersions(volume, deleted_snapshots);
  if (purgeable_versions.empty()) return {};

  // A record that only these snapshots cover was replaced after the first, and before the successor of the last.
  const auto& snapshots = volume.header.map.history.snapshots;
  const auto successor = snapshots.upper_bound(*purgeable_versions.rbegin());
  const Version last_end_stamp = successor == snapshots.end() ? volume.map.history().stamp() : successor->first;
  const Key begin_key = MakeVolumeKey(id, VolumeTable::kReplacements, *purgeable_versions.begin() + 1);
  const Key end_key = MakeVolumeKey(id, VolumeTable::kReplacements, last_end_stamp + 1);
  const size_t max_count = shard_.options.page_record_count;
  const std::vector<StoredPair> entries =
      ListStored(shard_.store, std::clamp<std::string_view>(scan.cursor, begin_key, end_key), end_key, max_count);
  for (const auto& [index_key, encoded_stamp] : entries) {
    KeyReader reader = KeyReader::SkipVolumePrefix(index_key);
    const Version end_stamp(reader.ReadInteger());
    const RecordKey key = reader.ReadRecordKey();
    if (key.kind != RecordKind::kChunk) continue;
    const std::vector<Version> versions =
        volume.map.history().ListSnapshotsIn(DecodeStored<Version>(shard_.store, encoded_stamp), end_stamp);
    if (std::ranges::includes(purgeable_versions, versions) && !std::ranges::includes(scan.versions, versions) &&
        HasBytesThatAreNotLive(shard_, volume, key, end_stamp)) {
      scan.versions.insert(versions.begin(), versions.end());
    }
  }
  if (entries.size() == max_count && !std::ranges::includes(scan.versions, purgeable_versions)) {
    scan.cursor = entries.back().key + '\0';
    return scan;
  }
  scan.cursor.clear();
  for (const NamedSnapshot& snapshot : deleted_snapshots) {
    if (scan.versions.contains(snapshot.version)) scan.deletion_times[snapshot.name] = snapshot.deletion_time;
  }
  return scan;
}

}  // namespace rowan::volume
