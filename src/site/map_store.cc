#include "site/map_store.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

constexpr char kDirectory[] = "maps";
constexpr uint32_t kFormatVersion = 2;

// SnapshotReplica owns the keys that start with a lower-case letter.
constexpr std::string_view kHeaderKey = "H";
constexpr std::string_view kReleasesBegin = "R";
constexpr std::string_view kReleasesEnd = "S";
constexpr std::string_view kVerifiedKey = "V";

std::string MakeReleaseKey(const ReleaseKey& key) {
  return fmt::format("{}{}/{:016x}", kReleasesBegin, key.channel, key.number);
}
std::string MakeBacklogKey(VolumeId volume) { return fmt::format("B{:016x}", volume); }
std::string MakeCursorSourceKey(VolumeId volume) { return fmt::format("C{:016x}", volume); }
std::string MakePendingPrefix(VolumeId volume) { return fmt::format("P{:016x}", volume); }
std::string MakeAbsentPrefix(VolumeId volume, bool is_superseded) {
  return fmt::format("A{:016x}{:d}", volume, is_superseded);
}
std::string MakeObjectKey(const std::string& prefix, const ObjectId& object) {
  return fmt::format("{}{:016x}{:016x}", prefix, object.generation, object.sequence);
}
std::string MakePendingKey(VolumeId volume, const ObjectId& object) {
  return MakeObjectKey(MakePendingPrefix(volume), object);
}

}  // namespace

MapStore::MapStore(Runtime& runtime, const SiteOptions& options, std::unique_ptr<KeyValueStore> backing_store)
    : runtime_(runtime),
      options_(options),
      backing_store_(std::move(backing_store)),
      store_(*backing_store_),
      writes_(runtime, {.max_in_flight = 1, .timeout = 60s},
              [this](std::vector<Durability> requests, Duration) { return WriteUpdates(std::move(requests)); }) {}

Task<Result<std::unique_ptr<MapStore>>> MapStore::Open(Runtime& runtime, const SiteOptions& options,
                                                       uint64_t payload_index_id) {
  Result<std::unique_ptr<MapStore>> maps = co_await OpenExisting(runtime, options, payload_index_id);
  if (maps.code() != ErrorCode::kCorrupt) co_return maps;
  LogWarning("discarding the staged maps: {}", maps.status());
  ROWAN_CO_RETURN_IF_ERROR(co_await Remove(runtime));
  co_return co_await OpenExisting(runtime, options, payload_index_id);
}

Task<Result<std::unique_ptr<MapStore>>> MapStore::OpenExisting(Runtime& runtime, const SiteOptions& options,
                                                               uint64_t payload_index_id) {
  ROWAN_CO_ASSIGN_OR_RETURN(auto backing_store, co_await runtime.disk().OpenKeyValueStore(kDirectory, {}));
  ROWAN_CO_RETURN_IF_ERROR(co_await backing_store->Sync());  // On a full disk it may have opened read-only.
  std::unique_ptr<MapStore> maps(new MapStore(runtime, options, std::move(backing_store)));
  ROWAN_CO_RETURN_IF_ERROR(maps->Load(payload_index_id));
  co_return maps;
}

Task<Status> MapStore::Remove(Runtime& runtime) {
  ++runtime.metrics().GetValue("site_map_resets_total");
  return runtime.disk().Remove(kDirectory);
}

template <typename T>
T MapStore::DecodeValue(const std::optional<std::string_view>& value) {
  if (!value) return {};
  Result<T> decoded = Decode<T>(*value);
  if (decoded.ok()) return *std::move(decoded);
  store_.SetError(MakeError(ErrorCode::kCorrupt, "site record is undecodable: {}", decoded.status()));
  return {};
}

Status MapStore::Load(uint64_t payload_index_id) {
  header_ = DecodeValue<Header>(store_.Get(kHeaderKey));
  ROWAN_RETURN_IF_ERROR(status());
  if (header_.format_version == 0) {
    header_ = {kFormatVersion, payload_index_id};
    store_.Put(kHeaderKey, EncodeToString(header_));
  }
  if (header_.format_version != kFormatVersion) {
    return MakeError(ErrorCode::kNotSupported, "site maps have format version {}; expected {}", header_.format_version,
                     kFormatVersion);
  }
  if (header_.payload_index_id != payload_index_id) {
    return MakeError(ErrorCode::kCorrupt, "the payload index was rebuilt, so objects may be missing");
  }
  replica_ = SnapshotReplica::Create(store_, options_.map);
  store_.Scan(kReleasesBegin, kReleasesEnd, [&](std::string_view, std::string_view value) {
    const auto release = DecodeValue<Release>(value);
    staged_releases_[{release.channel, release.number}] = release;
    return true;
  });
  IndexViews();
  return status();
}

Task<Result<std::vector<Status>>> MapStore::WriteUpdates(std::vector<Durability> requests) {
  Status status = co_await store_.Checkpoint();
  if (status.ok() && std::ranges::count(requests, Durability::kSynced) > 0) status = co_await backing_store_->Sync();
  has_write_failed_ = !status.ok();
  // RocksDB recovers by itself only from a full disk, and refuses all writes after any other error.
  if (!status.ok() && status.code != ErrorCode::kNoSpace) SetError(status);
  ROWAN_CO_RETURN_IF_ERROR(status);
  co_return std::vector<Status>(requests.size());
}

Task<Status> MapStore::YieldAndCheckpoint() {
  if (store_.GetDirtyBytes() >= options_.checkpoint_bytes) {
    co_await background_checkpoint_.Join();
    if (has_write_failed_) co_return co_await writes_.Submit(Durability::kBuffered);
    if (background_checkpoint_.size() == 0) background_checkpoint_.Spawn(WriteInBackground());
  }
  co_await runtime_.Yield();
  co_return status();
}

// After a failure, the next YieldAndCheckpoint repeats the write and returns its result.
Task<> MapStore::WriteInBackground() { std::ignore = co_await writes_.Submit(Durability::kBuffered); }

bool MapStore::IsVerified() { return store_.Get(kVerifiedKey).has_value(); }

void MapStore::MarkVerified() { store_.Put(kVerifiedKey, ""); }

void MapStore::IndexViews() {
  channels_by_view_.clear();
  for (const auto& [key, release] : staged_releases_) {
    for (const ReleasedVolume& volume : release.volumes) {
      std::vector<std::string>& channels = channels_by_view_[volume.view];
      if (channels.empty() || channels.back() != key.channel) channels.push_back(key.channel);
    }
  }
  if (view_change_handler_) view_change_handler_();
}

const std::vector<std::string>* MapStore::FindChannels(const View& view) const {
  const auto found = channels_by_view_.find(view);
  return found != channels_by_view_.end() ? &found->second : nullptr;
}

Task<Status> MapStore::AddStagedRelease(Release release) {
  const ReleaseKey key{release.channel, release.number};
  store_.Put(MakeReleaseKey(key), EncodeToString(release));
  ROWAN_CO_RETURN_IF_ERROR(co_await Flush());
  staged_releases_[key] = std::move(release);
  IndexViews();
  co_return {};
}

void MapStore::RemoveStagedRelease(const ReleaseKey& key) {
  store_.Delete(MakeReleaseKey(key));
  if (staged_releases_.erase(key) > 0) IndexViews();
}

void MapStore::AddPendingObject(VolumeId volume, PendingObject pending) {
  const std::string key = MakePendingKey(volume, pending.object);
  auto earlier = DecodeValue<PendingObject>(store_.Get(key));
  pending.blocks.Add(earlier.blocks);
  pending.chunks.merge(earlier.chunks);
  store_.Put(key, EncodeToString(pending));
}

bool MapStore::IsObjectPending(const ObjectId& object) {
  return store_.Get(MakePendingKey(object.volume, object)).has_value();
}

std::optional<PendingObject> MapStore::FindPendingObject(VolumeId volume, const ObjectId& object) {
  const auto value = store_.Get(MakePendingKey(volume, object));
  return value ? std::optional(DecodeValue<PendingObject>(value)) : std::nullopt;
}

void MapStore::RemovePendingObject(VolumeId volume, const ObjectId& object) {
  store_.Delete(MakePendingKey(volume, object));
}

std::vector<PendingObject> MapStore::ListPendingObjects(VolumeId volume, const std::optional<ObjectId>& after,
                                                        size_t max_count) {
  const std::string prefix = MakePendingPrefix(volume);
  std::vector<PendingObject> objects;
  // '~' follows every hexadecimal digit.
  store_.Scan(after ? MakePendingKey(volume, *after) + '~' : prefix, prefix + '~',
              [&](std::string_view, std::string_view value) {
                objects.push_back(DecodeValue<PendingObject>(value));
                return objects.size() < max_count;
              });
  return objects;
}

bool MapStore::HasBacklog(VolumeId volume) { return store_.Get(MakeBacklogKey(volume)).has_value(); }

void MapStore::SetBacklog(VolumeId volume, bool has_backlog) {
  if (has_backlog) {
    store_.Put(MakeBacklogKey(volume), "");
  } else {
    store_.Delete(MakeBacklogKey(volume));
  }
}

void MapStore::AddAbsentObject(const ObjectId& object, bool is_superseded) {
  store_.Put(MakeObjectKey(MakeAbsentPrefix(object.volume, is_superseded), object), "");
  has_absent_objects_[{object.volume, is_superseded}] = true;
}

void MapStore::RemoveAbsentObject(const ObjectId& object) {
  for (const bool is_superseded : {false, true}) {
    const std::string key = MakeObjectKey(MakeAbsentPrefix(object.volume, is_superseded), object);
    // Needless tombstones would slow down the scans of HasAbsentObjects.
    if (!store_.Get(key)) continue;
    store_.Delete(key);
    has_absent_objects_.erase({object.volume, is_superseded});
  }
}

bool MapStore::HasAbsentObjects(const View& view) {
  const auto has_objects = [&](bool is_superseded) {
    const auto [entry, is_new] = has_absent_objects_.try_emplace({view.volume, is_superseded}, false);
    bool& is_found = entry->second;
    if (!is_new) return is_found;
    const std::string prefix = MakeAbsentPrefix(view.volume, is_superseded);
    store_.Scan(prefix, prefix + '~', [&](std::string_view, std::string_view) {
      is_found = true;
      return false;
    });
    return is_found;
  };
  const auto is_newer = [&](Version snapshot) { return snapshot > view.snapshot; };
  return has_objects(false) ||
         (has_objects(true) && std::ranges::any_of(replica().ListSnapshots(view.volume), is_newer));
}

CursorSource MapStore::GetCursorSource(VolumeId volume) {
  return DecodeValue<CursorSource>(store_.Get(MakeCursorSourceKey(volume)));
}

void MapStore::SetCursorSource(VolumeId volume, CursorSource source) {
  store_.Put(MakeCursorSourceKey(volume), EncodeToString(source));
}

}  // namespace rowan
