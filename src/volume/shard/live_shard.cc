#include "volume/shard/live_shard.h"

#include "volume/map/reclamation.h"
#include "volume/operations/directory_accounts.h"

namespace rowan::volume {

LiveShard::LiveShard(GroupId id, WriteBehindStore& shard_store, const MapOptions& map_options)
    : group(id),
      store(shard_store),
      options(map_options),
      cache(store, options),
      lifecycle(store, group, header.lifecycle),
      background_scanner(options.page_record_count, CompactionMode::kBackground),
      urgent_scanner(options.page_record_count, CompactionMode::kUrgent) {
  if (!InitializeFormat(store)) return;
  header = LoadStored<ShardHeader>(store, Key(Table::kShard)).value_or(ShardHeader());
  for (const VolumeId volume : ListStoredVolumes(store)) LoadVolume(volume);
}

Result<LiveVolume*> LiveShard::FindVolume(VolumeId id) {
  if (const auto found = volumes.find(id); found != volumes.end()) return &found->second;
  if (store.Get(Key(Table::kDeletedVolumes, id))) {
    return MakeError(ErrorCode::kStale, ErrorCause::kVolumeDeleted, "volume {} has been deleted", id);
  }
  return MakeError(ErrorCode::kVolumeMoved, "volume {} is not on shard {}", id, group);
}

Result<LiveVolume*> LiveShard::FindVolumeForUpdate(VolumeId id) {
  Result<LiveVolume*> volume = FindVolume(id);
  if (volume.ok()) (*volume)->is_header_dirty = true;
  return volume;
}

LiveVolume* LiveShard::FindReclaimableVolume() {
  auto next = volumes.upper_bound(header.last_reclaimed_volume);
  for (size_t count = 0; count < volumes.size(); ++count, ++next) {
    if (next == volumes.end()) next = volumes.begin();
    if (volume::HasReclaimableRecords(next->second)) return &next->second;
  }
  return nullptr;
}

VolumeHeader LiveShard::ReadVolumeHeader(VolumeId id) {
  return DecodeStored<VolumeHeader>(store, store.Get(MakeVolumeKey(id, VolumeTable::kHeader)).value_or(""));
}

LiveVolume& LiveShard::LoadVolume(VolumeId id) {
  return volumes.try_emplace(id, cache, id, ReadVolumeHeader(id), lifecycle).first->second;
}

LiveVolume& LiveShard::StartServing(VolumeId id) {
  store.Put(Key(Table::kVolumeList, id), {});
  return LoadVolume(id);
}

bool LiveShard::StopServing(VolumeId id) {
  if (!volumes.contains(id)) return false;
  FlushCaches();
  is_header_dirty = true;
  volumes.erase(id);
  store.Delete(Key(Table::kVolumeList, id));
  background_scanner.ForgetVolume(id);
  periodic_scanner.ForgetVolume(id);
  urgent_scanner.ForgetVolume(id);
  return true;
}

void LiveShard::DeleteVolumeRecords(VolumeId id, size_t max_count) {
  std::string& cursor = header.deletion_cursors[id];
  // Otherwise the volume lives on another shard, with its objects.
  const bool is_deleted = store.Get(Key(Table::kDeletedVolumes, id)).has_value();
  const Key object_prefix = MakeVolumeKey(id, VolumeTable::kObjects);
  const std::vector<StoredPair> pairs =
      ListStored(store, cursor, Key(Table::kVolumeData, id).GetPrefixEnd(), max_count);
  for (const StoredPair& pair : pairs) {
    if (is_deleted && pair.key.starts_with(object_prefix.view())) {
      const auto [object, record] = DecodeObjectRecord(store, id, pair);
      lifecycle.AddDeadObject(object, record.size);
    }
    store.Delete(pair.key);
  }
  if (pairs.size() < max_count) {
    header.deletion_cursors.erase(id);
  } else {
    cursor = pairs.back().key;
  }
}

void LiveShard::FlushCaches() {
  for (auto& [id, volume] : volumes) FlushPendingDifferences(volume);
  cache.Flush();
  if (std::exchange(is_header_dirty, false)) store.Put(Key(Table::kShard), EncodeToString(header));
  FlushVolumeHeaders();
}

void LiveShard::FlushVolumeHeaders() {
  for (auto& [id, volume] : volumes) {
    if (!std::exchange(volume.is_header_dirty, false)) continue;
    store.Put(volume.MakeKey(VolumeTable::kHeader), EncodeToString(volume.header));
  }
}

}  // namespace rowan::volume
