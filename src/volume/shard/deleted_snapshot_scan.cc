// Finds the deleted snapshots whose purge would free space.
#include <algorithm>
#include <ranges>

#include "volume/map/chunk_history.h"
#include "volume/operations/snapshots.h"
#include "volume/shard/live_shard.h"
#include "volume/shard/shard_garbage.h"

namespace rowan::volume {
namespace {

// Beyond it, an object counts as not shared.
constexpr size_t kMaxSharedObjects = 65536;
// Fewer records are not worth the loss of a deleted snapshot.
constexpr uint64_t kMinPurgedRecordBytes = 4 * kMiB;

// The versions whose only references are the names in `deleted_snapshots`.
std::set<Version> ListPurgeableVersions(const LiveVolume& volume, std::span<const NamedSnapshot> deleted_snapshots) {
  std::map<Version, uint64_t> reference_counts = volume.header.map.history.snapshots;
  std::set<Version> versions;
  for (const NamedSnapshot& snapshot : deleted_snapshots) {
    if (--reference_counts[snapshot.version] == 0) versions.insert(snapshot.version);
  }
  return versions;
}

// Returns the parts of `version` that neither the live chunk nor the nearest kept snapshot on either side has. An
// append replaces a chunk too, but keeps all its bytes.
Chunk FindExclusiveExtents(LiveVolume& volume, const ChunkVersion& version, const std::vector<Version>& kept_versions) {
  Chunk exclusive = version.chunk;
  const auto remove_shared_parts = [&](const Chunk& other) {
    for (const ChunkExtent& extent : version.chunk.extents) {
      other.VisitSharedParts(extent, [&](const ChunkExtent& part) {
        exclusive.RemoveRange(part.offset, part.GetEndOffset(), [](const ChunkExtent& /*removed*/) {});
      });
    }
  };
  remove_shared_parts(volume.map.Load<Chunk>(version.key.inode, version.key.index).value);
  RecordHistory& history = volume.map.history();
  const auto remove_parts_of_snapshot = [&](Version snapshot) {
    if (exclusive.extents.empty() || !history.SharesReferences(version.end_stamp)) return;
    const std::optional<std::string> value = history.ReadHistory(version.key, snapshot);
    if (value) remove_shared_parts(DecodeStored<Chunk>(history.store(), SplitStamp(history.store(), *value).payload));
  };
  const auto later = std::ranges::lower_bound(kept_versions, version.end_stamp);
  if (later != kept_versions.end()) remove_parts_of_snapshot(*later);
  if (later != kept_versions.begin()) remove_parts_of_snapshot(later[-1]);
  return exclusive;
}

// Adds `versions`, which are the only snapshots of `chunk`, to `scan` if their purge would leave garbage in an object.
void CountChunkBytes(LiveVolume& volume, const ChunkVersion& chunk, const std::vector<Version>& versions,
                     const std::vector<Version>& kept_versions, DeletedSnapshotScan& scan) {
  const Chunk exclusive = FindExclusiveExtents(volume, chunk, kept_versions);
  for (const ChunkExtent& extent : exclusive.extents) {
    const ObjectId object = extent.GetSource(volume.map.volume()).object;
    const ObjectRecord& record = volume.map.objects().Load(object).value;
    DeletedSnapshotScan::SharedObject& shared = scan.shared_objects[object];
    shared.byte_count += extent.length;
    shared.versions.insert(versions.begin(), versions.end());
    // Compaction judges an object by the same two numbers.
    if (shared.byte_count + record.size > record.referenced_bytes || scan.shared_objects.size() > kMaxSharedObjects) {
      scan.versions.merge(shared.versions);
      scan.shared_objects.erase(object);
    }
  }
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
  std::vector<Version> kept_versions;
  std::ranges::set_difference(std::views::keys(snapshots), purgeable_versions, std::back_inserter(kept_versions));
  const auto successor = snapshots.upper_bound(*purgeable_versions.rbegin());
  const Version last_end_stamp = successor == snapshots.end() ? volume.map.history().stamp() : successor->first;
  const Key begin_key = MakeVolumeKey(id, VolumeTable::kReplacements, *purgeable_versions.begin() + 1);
  const Key end_key = MakeVolumeKey(id, VolumeTable::kReplacements, last_end_stamp + 1);
  const size_t max_count = shard_.options.page_record_count;
  const std::vector<StoredPair> entries =
      ListStored(shard_.store, std::clamp<std::string_view>(scan.cursor, begin_key, end_key), end_key, max_count);
  const bool counts_data = scan.target == DeletedSnapshotScan::Target::kStores;
  for (const auto& [index_key, encoded_stamp] : entries) {
    KeyReader reader = KeyReader::SkipVolumePrefix(index_key);
    const Version end_stamp(reader.ReadInteger());
    const RecordKey key = reader.ReadRecordKey();
    if (counts_data && key.kind != RecordKind::kChunk) continue;
    const std::vector<Version> versions =
        volume.map.history().ListSnapshotsIn(DecodeStored<Version>(shard_.store, encoded_stamp), end_stamp);
    if (versions.empty() || !std::ranges::includes(purgeable_versions, versions)) continue;
    if (std::ranges::includes(scan.versions, versions)) continue;
    const Key history_key = MakeVolumeKey(id, VolumeTable::kHistory, key, end_stamp);
    const std::optional<std::string> value = shard_.store.Get(history_key);
    if (!value) continue;
    if (counts_data) {
      CountChunkBytes(volume, ChunkVersion::Decode(shard_.store, history_key, *value), versions, kept_versions, scan);
    } else {
      for (const Version version : versions) {
        uint64_t& byte_count = scan.record_bytes[version];
        byte_count += index_key.size() + history_key.view().size() + value->size();
        if (byte_count >= kMinPurgedRecordBytes) scan.versions.insert(version);
      }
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
