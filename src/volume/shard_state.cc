#include "volume/shard_state.h"

#include "volume/difference.h"
#include "volume/mutation_dispatch.h"
#include "volume/reclamation.h"
#include "volume/sessions.h"
#include "volume/snapshots.h"
#include "volume/stored_shard_state.h"
#include "volume/unfinished_files.h"

namespace rowan {
namespace volume {
namespace {

constexpr size_t kMaxListedObjects = 4096;
constexpr size_t kRecordsPerPartialFlush = 128;

Result<Answer> AnswerLiveQuery(LiveVolume& volume, const Query& query) {
  if (const auto* lock_query = std::get_if<TestLockQuery>(&query)) return TestLock(volume, *lock_query);
  if (const auto* list = std::get_if<ListSnapshotsQuery>(&query)) {
    return Answer(ListNamedSnapshots(volume, list->lists_deleted));
  }
  if (const auto* list = std::get_if<ListUnfinishedQuery>(&query)) return Answer(ListUnfinished(volume, *list));
  if (std::holds_alternative<GetUsageQuery>(query)) {
    const VolumeHeader& header = volume.header;
    return Answer(VolumeUsage{header.usage.used_bytes, header.usage.quota_bytes, header.usage.inode_count,
                              header.session_count, header.snapshot_name_count});
  }
  return volume.GetReader().AnswerQuery(query);
}

}  // namespace

StoredShardState::StoredShardState(GroupId group, WriteBehindStore& store, const ShardStateOptions& options)
    : group_(group),
      store_(store),
      options_(options),
      cache_(store, options.cache_bytes),
      lifecycle_(store, group, header_.lifecycle),
      background_scanner_(options.page_record_count, CompactionMode::kBackground),
      urgent_scanner_(options.page_record_count, CompactionMode::kUrgent) {
  if (!InitializeFormat(store)) return;
  header_ = LoadStored<ShardHeader>(store, Key(Table::kShard)).value_or(ShardHeader());
  for (const VolumeId id : ListStoredVolumes(store)) LoadVolume(id);
}

void StoredShardState::FlushCaches() {
  cache_.Flush();
  if (std::exchange(is_header_dirty_, false)) store_.Put(Key(Table::kShard), EncodeToString(header_));
  for (auto& [id, volume] : volumes_) {
    if (!std::exchange(volume.is_header_dirty, false)) continue;
    store_.Put(volume.MakeKey(VolumeTable::kHeader), EncodeToString(volume.header));
  }
}

bool StoredShardState::FlushCachesPartly() { return cache_.Flush(kRecordsPerPartialFlush); }

void StoredShardState::PrefetchAnswers(std::span<const ViewQuery> queries) {
  for (const ViewQuery& query : queries) {
    const auto* extents = std::get_if<GetExtentsQuery>(&query.query);
    if (extents != nullptr) prefetcher_.Add(query.view.volume, extents->inode, extents->range.offset);
  }
  prefetcher_.Prefetch(/*includes_objects=*/false);
}

VersionedAnswer StoredShardState::AnswerQuery(const ViewQuery& query) {
  cache_.Trim();
  const Result<LiveVolume*> found = FindVolume(query.view.volume);
  if (!found.ok()) return {Version(), found.status()};
  LiveVolume& volume = **found;
  const Version version = volume.header.version;
  const Version snapshot = query.view.snapshot;
  if (snapshot && volume.map.history().HasSnapshot(snapshot)) {
    return {snapshot, MapReader(volume.map, snapshot, snapshot).AnswerQuery(query.query)};
  }
  if (snapshot) return {version, MakeStaleSnapshotError(query.view)};
  if (Status status = CheckFloor(volume, query.floor); !status.ok()) return {version, std::move(status)};
  return {version, AnswerLiveQuery(volume, query.query)};
}

Result<DifferencePage> StoredShardState::ReadDifference(const ReadDifferenceRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolume(request.volume));
  RecordHistory& history = volume->map.history();
  const Version base = request.base_snapshot;
  const Version target = request.target_snapshot;
  if (base && !history.HasSnapshot(base)) return MakeStaleSnapshotError({request.volume, base});
  if (!history.HasSnapshot(target)) return MakeStaleSnapshotError({request.volume, target});
  return ReadDifferencePage(history, base, target, request.cursor, options_.page_record_count);
}

std::vector<VolumeId> StoredShardState::ListVolumes() {
  std::vector<VolumeId> ids;
  for (const auto& [id, volume] : volumes_) ids.push_back(id);
  return ids;
}

Result<VolumeSummary> StoredShardState::GetVolumeSummary(VolumeId id) {
  ROWAN_ASSIGN_OR_RETURN(const LiveVolume* volume, FindVolume(id));
  return VolumeSummary{volume->header.version, volume->header.hold, volume->header.unlinked_inode_count > 0,
                       volume->header.deleted_snapshot_count > 0, volume->header.last_move_id};
}

std::map<SessionId, Version> StoredShardState::ListSessions(VolumeId id) {
  const Result<LiveVolume*> found = FindVolume(id);
  return found.ok() ? volume::ListSessions(**found) : std::map<SessionId, Version>();
}

bool StoredShardState::HasSession(VolumeId id, SessionId session, PrincipalId principal) {
  cache_.Trim();
  const Result<LiveVolume*> found = FindVolume(id);
  return found.ok() && IsOpenFor(LoadSession(**found, session), principal);
}

Result<Version> StoredShardState::GetLastBreakVersion(VolumeId id, SessionId session, PrincipalId principal) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolume(id));
  if (!HasSession(id, session, principal)) return MakeError(ErrorCode::kSessionExpired);
  return LoadSession(*volume, session)->last_break_version;
}

std::optional<HeldLease> StoredShardState::FindLease(VolumeId id, InodeId inode, LeaseKind kind) {
  cache_.Trim();
  const Result<LiveVolume*> volume = FindVolume(id);
  if (!volume.ok()) return std::nullopt;
  if (kind == LeaseKind::kLockDelegation) return FindLockDelegation(**volume, inode);
  const Inode& file = (*volume)->map.Load<Inode>(inode).value;
  if (!file.attributes.write_lease_holder) return std::nullopt;
  return HeldLease{file.attributes.write_lease_holder, file.write_lease.epoch};
}

std::vector<InodeId> StoredShardState::ListUnlinkedInodes(VolumeId id, size_t max_count) {
  const Result<LiveVolume*> found = FindVolume(id);
  return found.ok() ? volume::ListUnlinkedInodes(**found, max_count) : std::vector<InodeId>();
}

ObjectState StoredShardState::GetObjectState(const ObjectId& object) {
  cache_.Trim();
  const Result<LiveVolume*> found = FindVolume(object.volume);
  if (found.ok() && (*found)->map.objects().Load(object).exists()) return ObjectState::kReferenced;
  const bool is_deleted = found.code() == ErrorCode::kStale;
  // A generation of the shard that a volume has left can commit nothing to it.
  const bool is_foreign = found.ok() && (*found)->header.last_move_id && !lifecycle_.IsOwnGeneration(object.generation);
  const bool is_dead =
      found.ok() ? is_foreign || lifecycle_.IsSealed(object) : is_deleted && lifecycle_.IsIssued(object);
  // A failed read looks like an absent record, and proves nothing.
  return is_dead && store_.status().ok() ? ObjectState::kDead : ObjectState::kUndecided;
}

Result<std::vector<ObjectUsage>> StoredShardState::ListObjects(const ListVolumeObjectsRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolume(request.volume));
  return volume->map.objects().List(request.after, kMaxListedObjects);
}

std::optional<std::vector<CompactionCandidate>> StoredShardState::FindCompactionCandidates(CompactionMode mode) {
  cache_.Trim();
  return (mode == CompactionMode::kUrgent ? urgent_scanner_ : background_scanner_)
      .FindCandidates(volumes_, mode == CompactionMode::kPeriodic);
}

VolumeHeader StoredShardState::ReadVolumeHeader(VolumeId id) {
  return DecodeStored<VolumeHeader>(store_, store_.Get(MakeVolumeKey(id, VolumeTable::kHeader)).value_or(""));
}

LiveVolume& StoredShardState::LoadVolume(VolumeId id) {
  return volumes_.try_emplace(id, cache_, id, ReadVolumeHeader(id), lifecycle_).first->second;
}

LiveVolume& StoredShardState::StartServing(VolumeId id) {
  store_.Put(Key(Table::kVolumeList, id), {});
  return LoadVolume(id);
}

bool StoredShardState::StopServing(VolumeId id) {
  if (!volumes_.contains(id)) return false;
  FlushCaches();
  is_header_dirty_ = true;
  volumes_.erase(id);
  store_.Delete(Key(Table::kVolumeList, id));
  background_scanner_.ForgetVolume(id);
  urgent_scanner_.ForgetVolume(id);
  return true;
}

Result<LiveVolume*> StoredShardState::FindVolume(VolumeId id) {
  if (const auto found = volumes_.find(id); found != volumes_.end()) return &found->second;
  if (store_.Get(Key(Table::kDeletedVolumes, id))) {
    return MakeError(ErrorCode::kStale, "volume {} has been deleted", id);
  }
  return MakeError(ErrorCode::kVolumeMoved, "volume {} is not on shard {}", id, group_);
}

Result<LiveVolume*> StoredShardState::FindVolumeForUpdate(VolumeId id) {
  Result<LiveVolume*> volume = FindVolume(id);
  if (volume.ok()) (*volume)->is_header_dirty = true;
  return volume;
}

LiveVolume* StoredShardState::FindReclaimableVolume() {
  auto next = volumes_.upper_bound(header_.last_reclaimed_volume);
  for (size_t count = 0; count < volumes_.size(); ++count, ++next) {
    if (next == volumes_.end()) next = volumes_.begin();
    if (volume::HasReclaimableRecords(next->second)) return &next->second;
  }
  return nullptr;
}

}  // namespace volume

std::unique_ptr<ShardState> ShardState::Create(GroupId group, WriteBehindStore& store, ShardStateOptions options) {
  return std::make_unique<volume::StoredShardState>(group, store, options);
}

}  // namespace rowan
