#include "volume/shard_state.h"

#include "volume/chunk_prefetcher.h"
#include "volume/compaction_scanner.h"
#include "volume/difference.h"
#include "volume/object_lifecycle.h"
#include "volume/reclamation.h"
#include "volume/sessions.h"
#include "volume/snapshots.h"
#include "volume/volume_exporter.h"

namespace rowan {
namespace volume {
namespace {

constexpr size_t kRecordsPerPartialFlush = 128;

constexpr size_t kMaxListedObjects = 4096;
constexpr size_t kMaxRequestOutcomes = 1024;

struct ShardHeader {
  LifecycleState lifecycle;
  uint64_t session_counter = 0;
  // The deleted volumes that still have records, each with the key at which their deletion continues.
  std::map<VolumeId, std::string> deletion_cursors;
  // Where ReclaimRecords last stopped, so that one volume's backlog does not starve the others.
  VolumeId last_reclaimed_volume;
  std::set<VolumeId> frozen_volumes;
  RequestHistory<std::string> requests;  // Each outcome is an encoded Result.
};

// Kept for ever, so that a delayed page cannot activate an old copy.
struct Arrival {
  MoveAttempt attempt;
  uint64_t next_page_number = 0;
  bool is_activated = false;
};

Result<Empty> ConvertToResult(Status status) { return status.ok() ? Result<Empty>(Empty()) : std::move(status); }

Result<Answer> AnswerLiveQuery(LiveVolume& volume, const Query& query) {
  if (const auto* lock_query = std::get_if<TestLockQuery>(&query)) return TestLock(volume, *lock_query);
  if (const auto* list = std::get_if<ListSnapshotsQuery>(&query)) {
    return Answer(ListNamedSnapshots(volume, list->lists_deleted));
  }
  if (std::holds_alternative<GetUsageQuery>(query)) {
    const VolumeHeader& header = volume.header;
    return Answer(VolumeUsage{header.usage.used_bytes, header.usage.quota_bytes, header.usage.inode_count,
                              header.session_count, header.snapshot_name_count});
  }
  return volume.GetReader().AnswerQuery(query);
}

class StoredShardState final : public ShardState {
 public:
  StoredShardState(GroupId group, WriteBehindStore& store, const ShardStateOptions& options)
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

  std::any Apply(const ShardCommand& command) override {
    is_header_dirty_ = true;
    time_ = command.time;
    lifecycle_.set_time(command.time);
    std::any result =
        std::visit([&]<typename T>(const T& operation) { return std::any(ExecuteOnce(operation)); }, command.operation);
    cache_.Trim();
    return result;
  }

  void FlushCaches() override {
    cache_.Flush();
    if (std::exchange(is_header_dirty_, false)) store_.Put(Key(Table::kShard), EncodeToString(header_));
    for (auto& [id, volume] : volumes_) {
      if (!std::exchange(volume.is_header_dirty, false)) continue;
      store_.Put(volume.MakeKey(VolumeTable::kHeader), EncodeToString(volume.header));
    }
  }

  bool FlushCachesPartly() override { return cache_.Flush(kRecordsPerPartialFlush); }

  void PrefetchAnswers(std::span<const ViewQuery> queries) override {
    for (const ViewQuery& query : queries) {
      const auto* extents = std::get_if<GetExtentsQuery>(&query.query);
      if (extents != nullptr) prefetcher_.Add(query.view.volume, extents->inode, extents->range.offset);
    }
    prefetcher_.Prefetch(/*includes_objects=*/false);
  }

  VersionedAnswer AnswerQuery(const ViewQuery& query) override {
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

  Result<DifferencePage> ReadDifference(const ReadDifferenceRequest& request) override {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolume(request.volume));
    RecordHistory& history = volume->map.history();
    const Version base = request.base_snapshot;
    const Version target = request.target_snapshot;
    if (base && !history.HasSnapshot(base)) return MakeStaleSnapshotError({request.volume, base});
    if (!history.HasSnapshot(target)) return MakeStaleSnapshotError({request.volume, target});
    return ReadDifferencePage(history, base, target, request.cursor, options_.page_record_count);
  }

  const std::map<NodeId, Generation>& GetAttachments() override { return header_.lifecycle.generations; }
  const std::set<NodeId>& GetFencedNodes() override { return header_.lifecycle.fenced_nodes; }

  std::vector<VolumeId> ListVolumes() override {
    std::vector<VolumeId> ids;
    for (const auto& [id, volume] : volumes_) ids.push_back(id);
    return ids;
  }

  Result<VolumeSummary> GetVolumeSummary(VolumeId id) override {
    ROWAN_ASSIGN_OR_RETURN(const LiveVolume* volume, FindVolume(id));
    return VolumeSummary{volume->header.version, volume->header.hold, volume->header.unlinked_inode_count > 0,
                         volume->header.deleted_snapshot_count > 0};
  }

  std::map<SessionId, Version> ListSessions(VolumeId id) override {
    const Result<LiveVolume*> found = FindVolume(id);
    return found.ok() ? volume::ListSessions(**found) : std::map<SessionId, Version>();
  }

  bool HasSession(VolumeId id, SessionId session, PrincipalId principal) override {
    cache_.Trim();
    const Result<LiveVolume*> found = FindVolume(id);
    return found.ok() && IsOpenFor(LoadSession(**found, session), principal);
  }

  bool IsMovePending(VolumeId id, LogIndex move_id) override {
    const auto found = volumes_.find(id);
    if (found != volumes_.end()) return found->second.header.last_move_id < move_id;
    return header_.frozen_volumes.contains(id) && ReadVolumeHeader(id).last_move_id < move_id;
  }

  void BeginExport(VolumeId id) override { exporter_.emplace(store_, id); }
  void EndExport() override { exporter_.reset(); }

  ExportPage ReadExportPage() override {
    ROWAN_CHECK(exporter_.has_value());
    if (!exporter_->is_scanning() && exporter_->GetBacklogCount() == 0) FlushCaches();
    return {exporter_->ReadPage(options_.page_record_count), exporter_->is_scanning(), exporter_->GetBacklogCount()};
  }

  std::vector<InodeId> ListUnlinkedInodes(VolumeId id, size_t max_count) override {
    const Result<LiveVolume*> found = FindVolume(id);
    return found.ok() ? volume::ListUnlinkedInodes(**found, max_count) : std::vector<InodeId>();
  }

  bool HasReclaimableRecords() override { return !header_.deletion_cursors.empty() || FindReclaimableVolume(); }

  ObjectState GetObjectState(const ObjectId& object) override {
    cache_.Trim();
    const Result<LiveVolume*> found = FindVolume(object.volume);
    if (found.ok() && (*found)->map.objects().Load(object).exists()) return ObjectState::kReferenced;
    const bool is_deleted = found.code() == ErrorCode::kStale;
    // A generation of the shard that a volume has left can commit nothing to it.
    const bool is_foreign =
        found.ok() && (*found)->header.last_move_id && !lifecycle_.IsOwnGeneration(object.generation);
    const bool is_dead =
        found.ok() ? is_foreign || lifecycle_.IsSealed(object) : is_deleted && lifecycle_.IsIssued(object);
    // A failed read looks like an absent record, and proves nothing.
    return is_dead && store_.status().ok() ? ObjectState::kDead : ObjectState::kUndecided;
  }

  Result<std::vector<ObjectUsage>> ListObjects(const ListVolumeObjectsRequest& request) override {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolume(request.volume));
    return volume->map.objects().List(request.after, kMaxListedObjects);
  }

  std::vector<DeadObject> ListDeadObjects(size_t max_count) override { return lifecycle_.ListDeadObjects(max_count); }

  std::optional<std::vector<CompactionCandidate>> FindCompactionCandidates(CompactionMode mode) override {
    cache_.Trim();
    return (mode == CompactionMode::kUrgent ? urgent_scanner_ : background_scanner_)
        .FindCandidates(volumes_, mode == CompactionMode::kPeriodic);
  }

 private:
  VolumeHeader ReadVolumeHeader(VolumeId id) {
    return DecodeStored<VolumeHeader>(store_, store_.Get(MakeVolumeKey(id, VolumeTable::kHeader)).value_or(""));
  }

  LiveVolume& LoadVolume(VolumeId id) {
    return volumes_.try_emplace(id, cache_, id, ReadVolumeHeader(id), lifecycle_).first->second;
  }

  LiveVolume& StartServing(VolumeId id) {
    store_.Put(Key(Table::kVolumeList, id), {});
    return LoadVolume(id);
  }

  // Returns false if the volume is not served here. Afterwards the store has all of its records.
  bool StopServing(VolumeId id) {
    if (!volumes_.contains(id)) return false;
    FlushCaches();
    is_header_dirty_ = true;
    volumes_.erase(id);
    store_.Delete(Key(Table::kVolumeList, id));
    background_scanner_.ForgetVolume(id);
    urgent_scanner_.ForgetVolume(id);
    return true;
  }

  void BeginRecordDeletion(VolumeId id) { header_.deletion_cursors[id] = Key(Table::kVolumeData, id).view(); }

  Result<LiveVolume*> FindVolume(VolumeId id) {
    if (const auto found = volumes_.find(id); found != volumes_.end()) return &found->second;
    if (store_.Get(Key(Table::kDeletedVolumes, id))) {
      return MakeError(ErrorCode::kStale, "volume {} has been deleted", id);
    }
    return MakeError(ErrorCode::kVolumeMoved, "volume {} is not on shard {}", id, group_);
  }

  Result<LiveVolume*> FindVolumeForUpdate(VolumeId id) {
    Result<LiveVolume*> volume = FindVolume(id);
    if (volume.ok()) (*volume)->is_header_dirty = true;
    return volume;
  }

  LiveVolume* FindReclaimableVolume() {
    auto next = volumes_.upper_bound(header_.last_reclaimed_volume);
    for (size_t count = 0; count < volumes_.size(); ++count, ++next) {
      if (next == volumes_.end()) next = volumes_.begin();
      if (volume::HasReclaimableRecords(next->second)) return &next->second;
    }
    return nullptr;
  }

  template <typename T>
  Result<typename T::Response> ExecuteOnce(const T& operation) {
    using Outcome = Result<typename T::Response>;
    if constexpr (requires { operation.request_id; }) {
      if (operation.request_id) {
        ROWAN_ASSIGN_OR_RETURN(const std::string* recorded, header_.requests.FindOutcome(operation.request_id));
        if (recorded != nullptr) {
          ROWAN_ASSIGN_OR_RETURN(Outcome outcome, Decode<Outcome>(*recorded));
          return outcome;
        }
        Outcome outcome = Execute(operation);
        header_.requests.RecordOutcome(operation.request_id, EncodeToString(outcome), kMaxRequestOutcomes);
        return outcome;
      }
    }
    return Execute(operation);
  }

  Result<CommitResponse> Execute(const CommitRequest& request) {
    const Status attachment_status = lifecycle_.CheckGeneration(request.node, request.generation);
    CommitResponse response;
    response.mutation_results.reserve(request.mutations.size());
    for (const Mutation& mutation : request.mutations) {
      const auto* write = std::get_if<WriteData>(&mutation.operation);
      if (write != nullptr) prefetcher_.Add(mutation.volume, write->inode, write->offset);
    }
    prefetcher_.Prefetch(/*includes_objects=*/true);
    for (const Mutation& mutation : request.mutations) {
      response.mutation_results.push_back(ExecuteMutation(mutation, request.generation, attachment_status));
      cache_.Trim();
    }
    for (const Relocation& relocation : request.relocations) {
      response.relocation_results.push_back(attachment_status.ok() ? ExecuteRelocation(relocation, request.generation)
                                                                   : attachment_status);
      cache_.Trim();
    }
    if (attachment_status.ok()) lifecycle_.AdvanceWatermark(request.generation, request.object_watermark);
    return response;
  }

  OperationResult ExecuteMutation(const Mutation& mutation, Generation generation, Status admission) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(mutation.volume));
    const auto* write = std::get_if<WriteData>(&mutation.operation);
    // This also refuses a write without payload, which a gateway sends only to learn the result of an earlier attempt.
    if (admission.ok() && write != nullptr) {
      admission = lifecycle_.CheckCommittable(generation, write->payload.range.object);
    }
    const SessionId session = std::holds_alternative<OpenSession>(mutation.operation)
                                  ? SessionId(group_.value() << kShardCounterBits) + ++header_.session_counter
                                  : mutation.session;
    return ApplyMutation({*volume, session, time_}, mutation, admission);
  }

  Status ExecuteRelocation(const Relocation& relocation, Generation generation) {
    const ObjectId& object = relocation.payload.range.object;
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(object.volume));
    ROWAN_RETURN_IF_ERROR(lifecycle_.CheckCommittable(generation, object));
    return ApplyRelocation(*volume, relocation);
  }

  Result<AttachResponse> Execute(const AttachRequest& request) {
    const auto current = GetAttachments().find(request.node);
    if (current != GetAttachments().end() && current->second != request.replaced_generation) {
      return AttachResponse{current->second};
    }
    ROWAN_ASSIGN_OR_RETURN(const Generation generation, lifecycle_.Attach(request.node));
    return AttachResponse{generation, /*is_new=*/true};
  }

  Empty Execute(const SetFenceRequest& request) {
    lifecycle_.SetFence(request.node, request.is_fenced);
    return {};
  }

  Empty Execute(const ExpireAttachment& command) {
    if (lifecycle_.CheckGeneration(command.node, command.generation).ok()) lifecycle_.Detach(command.node);
    return {};
  }

  Result<Empty> Execute(const CreateShardVolumeRequest& request) {
    const VolumeId id = request.volume;
    if (!id) return MakeError(ErrorCode::kInvalidArgument, "volume id is 0");
    ROWAN_RETURN_IF_ERROR(ValidateRange({0, request.block_size_bytes}));
    if (const auto found = FindVolume(id); found.code() != ErrorCode::kVolumeMoved) {
      return ConvertToResult(found.status());
    }
    if (store_.Get(Key(Table::kMovedVolumes, id))) return Empty();
    VolumeHeader header{.is_block = request.block_size_bytes > 0, .usage = {.quota_bytes = request.quota_bytes}};
    LiveVolume& volume = volumes_.try_emplace(id, cache_, id, std::move(header), lifecycle_).first->second;
    volume.is_header_dirty = true;
    store_.Put(Key(Table::kVolumeList, id), {});
    CreateRootInode({volume, SessionId(), time_}, request);
    return Empty();
  }

  // An unknown volume also gets a tombstone, so that a delayed creation cannot follow its deletion.
  Empty Execute(const DeleteShardVolumeRequest& request) {
    const VolumeId id = request.volume;
    store_.Put(Key(Table::kDeletedVolumes, id), {});
    if (StopServing(id)) BeginRecordDeletion(id);
    return {};
  }

  Empty Execute(const ChangeDeparture& command) {
    const VolumeId id = command.volume;
    if (command.step == DepartureStep::kFreeze) {
      if (!StopServing(id)) return {};
      header_.frozen_volumes.insert(id);
      store_.Put(Key(Table::kMovedVolumes, id), {});
    } else if (header_.frozen_volumes.erase(id) > 0) {
      command.step == DepartureStep::kThaw ? static_cast<void>(StartServing(id)) : BeginRecordDeletion(id);
    }
    return {};
  }

  Result<ArrivalState> Execute(const ReceiveVolumeRequest& request) {
    const VolumeId id = request.volume;
    const Key key(Table::kArrivals, id);
    Arrival arrival = LoadStored<Arrival>(store_, key).value_or(Arrival());
    if (arrival.is_activated && request.attempt.move_id <= arrival.attempt.move_id) return ArrivalState::kActivated;
    if (volumes_.contains(id) || header_.frozen_volumes.contains(id) || request.attempt < arrival.attempt) {
      return MakeError(ErrorCode::kConflict, "move {} of volume {} is superseded", request.attempt.move_id, id);
    }
    if (request.attempt > arrival.attempt) {
      arrival = {request.attempt};
      BeginRecordDeletion(id);
    }
    if (header_.deletion_cursors.contains(id)) DeleteVolumeRecords(id);
    const bool is_clearing = header_.deletion_cursors.contains(id);
    if (!is_clearing && request.page_number == arrival.next_page_number) {
      ROWAN_RETURN_IF_ERROR(ApplyArrivingPage(request));
      ++arrival.next_page_number;
      arrival.is_activated = request.is_last;
    }
    store_.Put(key, EncodeToString(arrival));
    return arrival.is_activated ? ArrivalState::kActivated
           : is_clearing        ? ArrivalState::kClearing
                                : ArrivalState::kReceiving;
  }

  Status ApplyArrivingPage(const ReceiveVolumeRequest& request) {
    const Key prefix(Table::kVolumeData, request.volume);
    for (const auto& [key, value] : request.changes) {
      if (!key.starts_with(prefix.view())) {
        return MakeError(ErrorCode::kInvalidArgument, "a record is of another volume");
      }
      value ? store_.Put(key, *value) : store_.Delete(key);
    }
    if (!request.is_last) return {};
    LiveVolume& volume = StartServing(request.volume);
    // If the volume has been here before, the cache has its old records, and a delayed commit of a generation from that
    // time could name an object that the other shard has since found dead (I13).
    if (std::exchange(volume.header.last_move_id, request.attempt.move_id)) {
      cache_.Clear();
      for (const auto& [node, generation] : std::map(header_.lifecycle.generations)) lifecycle_.Detach(node);
    }
    volume.is_header_dirty = true;
    return {};
  }

  Result<Empty> Execute(const ResizeShardVolumeRequest& request) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
    Cached<Inode>& root = volume->map.Load<Inode>(kRootInode);
    if (const std::optional<uint64_t> size = request.block_size_bytes) {
      ROWAN_RETURN_IF_ERROR(ValidateRange({0, *size}));
      if (!volume->header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a file volume has no block size");
      if (*size < root->attributes.size) {
        return MakeError(ErrorCode::kInvalidArgument, "block volume of {} bytes cannot shrink to {}",
                         root->attributes.size, *size);
      }
    }
    ++volume->header.version;
    volume->header.usage.quota_bytes = request.quota_bytes.value_or(volume->header.usage.quota_bytes);
    if (request.block_size_bytes) {
      root->attributes.size = *request.block_size_bytes;
      OperationContext{*volume, SessionId(), time_}.SaveModified(root);
    }
    return Empty();
  }

  Result<Empty> Execute(const HoldVolumeRequest& request) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
    return ConvertToResult(BeginHold(*volume, request));
  }

  Result<Empty> Execute(const ResumeVolumeRequest& request) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
    EndHold(*volume, request.hold_id);
    return Empty();
  }

  Result<SnapshotInfo> Execute(const CreateSnapshotRequest& request) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
    return CreateNamedSnapshot(*volume, request, time_);
  }

  Result<Empty> Execute(const DeleteSnapshotRequest& request) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
    return ConvertToResult(DeleteNamedSnapshot(*volume, request));
  }

  Result<Empty> Execute(const SetSnapshotDeletedRequest& request) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(request.volume));
    return ConvertToResult(SetSnapshotDeleted(*volume, request, time_));
  }

  Result<Empty> Execute(const PurgeDeletedSnapshots& command) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
    PurgeSnapshots(*volume, time_, command.min_age);
    return Empty();
  }

  Result<Empty> Execute(const ExpireSessions& command) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
    ++volume->header.version;
    for (const SessionId session : command.sessions) EndSession(*volume, session);
    return Empty();
  }

  Result<Empty> Execute(const ReleaseUnlinkedInodes& command) {
    ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, FindVolumeForUpdate(command.volume));
    BeginInodeRelease(*volume, command);
    return Empty();
  }

  Empty Execute(const ReclaimRecords&) {
    if (!header_.deletion_cursors.empty()) DeleteVolumeRecords(header_.deletion_cursors.begin()->first);
    for (size_t work_count = 0; work_count < kReclamationBudget;) {
      LiveVolume* volume = FindReclaimableVolume();
      if (volume == nullptr) break;
      volume->is_header_dirty = true;
      header_.last_reclaimed_volume = volume->map.volume();
      work_count += ReclaimBatch(*volume);
      cache_.Trim();
    }
    return {};
  }

  Empty Execute(const ForgetObjects& command) {
    lifecycle_.ForgetObjects(command.objects);
    return {};
  }

  void DeleteVolumeRecords(VolumeId id) {
    std::string& cursor = header_.deletion_cursors[id];
    // Otherwise the volume lives on another shard, with its objects.
    const bool is_deleted = store_.Get(Key(Table::kDeletedVolumes, id)).has_value();
    const Key object_prefix = MakeVolumeKey(id, VolumeTable::kObjects);
    const std::vector<StoredPair> pairs =
        ListStored(store_, cursor, Key(Table::kVolumeData, id).GetPrefixEnd(), kReclamationBudget);
    for (const StoredPair& pair : pairs) {
      if (is_deleted && pair.key.starts_with(object_prefix.view())) {
        const ObjectUsage usage = DecodeObjectUsage(store_, id, pair);
        lifecycle_.AddDeadObject(usage.object, usage.size);
      }
      store_.Delete(pair.key);
    }
    if (pairs.size() < kReclamationBudget) {
      header_.deletion_cursors.erase(id);
    } else {
      cursor = pairs.back().key;
    }
  }

  GroupId group_;
  WriteBehindStore& store_;
  ShardStateOptions options_;
  RecordCache cache_;
  ChunkPrefetcher prefetcher_{cache_};
  ShardHeader header_;
  bool is_header_dirty_ = false;
  ObjectLifecycle lifecycle_;
  LiveVolumes volumes_;
  CompactionScanner background_scanner_;
  CompactionScanner urgent_scanner_;
  std::optional<VolumeExporter> exporter_;
  WallTime time_{};  // Of the entry that is being applied.
};

}  // namespace
}  // namespace volume

std::unique_ptr<ShardState> ShardState::Create(GroupId group, WriteBehindStore& store, ShardStateOptions options) {
  return std::make_unique<volume::StoredShardState>(group, store, options);
}

}  // namespace rowan
