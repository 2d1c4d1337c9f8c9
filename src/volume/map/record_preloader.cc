#include "volume/map/record_preloader.h"

#include <algorithm>

#include "volume/map/record_batch.h"

namespace rowan::volume {
namespace {

template <typename T>
void PreloadKind(VolumeMap& map, std::vector<RecordKey> keys, std::span<const Version> snapshots) {
  RecordCache& cache = map.cache();
  const auto make_live_key = [&](const RecordKey& key) { return MakeVolumeKey(map.volume(), VolumeTable::kLive, key); };
  const auto make_snapshot_key = [&](const RecordKey& key, Version snapshot) {
    return MakeVolumeKey(map.volume(), VolumeTable::kSnapshotReads, key, snapshot);
  };
  std::erase_if(keys, [&](const RecordKey& key) {
    if (key.kind != T::kKind || GetBranchTag(key.inode)) return true;
    if (cache.Peek<T>(make_live_key(key)) == nullptr) return false;
    const Cached<T>& live = map.Load<T>(key.inode, key.index);
    return std::ranges::all_of(snapshots, [&](Version snapshot) {
      return (live.exists() && live.stamp <= snapshot) || cache.Peek<T>(make_snapshot_key(key, snapshot)) != nullptr;
    });
  });
  if (keys.empty()) return;
  // A dirty entry has the stamp of its stored record, and stays as it is.
  RecordBatch batch(map.history(), keys);
  std::vector<Version> live_stamps;
  live_stamps.reserve(keys.size());
  for (const RecordKey& key : keys) {
    live_stamps.push_back(cache.Load<T>(make_live_key(key), [&] { return batch.GetLiveValue(key); }).stamp);
  }
  for (const Version snapshot : snapshots) {
    const std::vector<std::optional<std::string>> values = batch.ReadValues(snapshot);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (live_stamps[index] && live_stamps[index] <= snapshot) continue;
      cache.Load<T>(make_snapshot_key(keys[index], snapshot), [&] { return values[batch.FindIndex(keys[index])]; });
    }
  }
}

}  // namespace

void PreloadRecords(VolumeMap& map, std::vector<RecordKey> keys, RecordKind snapshot_kind,
                    std::span<const Version> snapshots) {
  std::vector<Version> plain_snapshots;
  for (const Version snapshot : snapshots) {
    if (snapshot && !map.history().IsComposite(snapshot)) plain_snapshots.push_back(snapshot);
  }
  // A RecordBatch reads only the volume's own tables.
  if (map.history().HasInheritedLayers()) return;
  const auto select_snapshots = [&](RecordKind kind) {
    return kind == snapshot_kind ? std::span(plain_snapshots) : std::span<Version>();
  };
  PreloadKind<Chunk>(map, keys, select_snapshots(Chunk::kKind));
  PreloadKind<Entry>(map, keys, select_snapshots(Entry::kKind));
  PreloadKind<Inode>(map, std::move(keys), select_snapshots(Inode::kKind));
}

}  // namespace rowan::volume
