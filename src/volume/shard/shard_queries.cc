#include "volume/shard/shard_queries.h"

#include "volume/branch/transactions.h"
#include "volume/map/ancestry.h"
#include "volume/map/difference.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/confinement.h"
#include "volume/operations/directory_accounts.h"
#include "volume/operations/mutation_dispatch.h"
#include "volume/operations/relocation.h"
#include "volume/operations/sessions.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/unfinished_files.h"
#include "volume/shard/live_shard.h"
#include "volume/tree/hidden_trees.h"
#include "volume/tree/tree_jobs.h"

namespace rowan::volume {
namespace {

Result<Answer> AnswerLiveQuery(LiveVolume& volume, const Query& query) {
  if (const auto* lock_query = std::get_if<TestLockQuery>(&query)) return TestLock(volume, *lock_query);
  if (const auto* list = std::get_if<ListSnapshotsQuery>(&query)) {
    if (list->name.empty()) {
      return Answer(ListNamedSnapshots(volume, list->lists_deleted));
    }
    const std::optional<NamedSnapshot> snapshot = FindNamedSnapshot(volume, list->name, list->lists_deleted);
    return Answer(snapshot ? std::vector{snapshot->GetInfo()} : std::vector<SnapshotInfo>());
  }
  if (const auto* list = std::get_if<ListUnfinishedQuery>(&query)) return Answer(ListUnfinished(volume, *list));
  if (const auto* list = std::get_if<ListTransactionsQuery>(&query)) return Answer(ListTransactions(volume, *list));
  if (const auto* get = std::get_if<GetTreeJobQuery>(&query)) return GetTreeJobStatus(volume, *get);
  if (const auto* list = std::get_if<ListChangesQuery>(&query)) return ListChanges(volume, *list);
  if (volume.header.map.tree_jobs.has_hidden_directory) {
    if (std::optional<Result<Answer>> answer = AnswerIfHidden(volume, query)) return *std::move(answer);
  }
  if (const auto* usage_query = std::get_if<GetDirectoryUsageQuery>(&query)) {
    return AnswerUsageQuery(volume, *usage_query);
  }
  if (const auto* usage_query = std::get_if<GetUsageQuery>(&query)) {
    const VolumeHeader& header = volume.header;
    const Usage& usage = volume.GetVisibleUsage();
    VolumeUsage answer{usage.used_bytes, usage.quota_bytes, usage.inode_count, header.session_count,
                       header.snapshot_name_count};
    if (usage_query->inode) ApplyDirectoryQuota(volume, usage_query->inode, answer);
    return Answer(answer);
  }
  return volume.GetVisibleReader().AnswerQuery(query);
}

Result<Answer> AnswerPermittedQuery(LiveVolume& volume, const ViewQuery& query) {
  const Version snapshot = query.view.snapshot;
  const auto answer_query = [&] {
    return snapshot ? MapReader(volume.map, snapshot, snapshot).AnswerQuery(query.query)
                    : AnswerLiveQuery(volume, query.query);
  };
  if (!query.tree_root) return answer_query();
  return AnswerConfinedQuery(GrantedTree(volume, query.tree_root, snapshot, query.tree_min_version), query.query,
                             answer_query);
}

// For VersionedAnswer::change_version. Whatever binds a name to an inode changes that inode, and whatever removes a
// name changes its directory. Reverts and long merges become visible after the versions that they give their inodes,
// and the directories of a removed tree lose their names before they change.
Version FindChangeVersion(LiveVolume& volume, const Query& query, const Result<Answer>& answer) {
  const VolumeHeader& header = volume.header;
  if (header.is_block || header.backup.visible_snapshot) return {};
  if (!answer.ok() && header.map.tree_jobs.has_hidden_directory) return {};
  const QueryProperties properties = GetProperties(query);
  const auto* lookup = std::get_if<LookupQuery>(&query);
  const bool is_absent = answer.code() == ErrorCode::kNotFound || answer.code() == ErrorCode::kNoAttribute;
  if (properties.lease == AnswerLease::kNone || GetBranchTag(properties.inode) || (!answer.ok() && !is_absent) ||
      (lookup != nullptr && lookup->name == "..")) {
    return {};
  }
  const auto get_version = [&](const Attributes* inode) -> Version {
    if (inode == nullptr) return {};
    const std::map<Version, Version>& merges = header.transactions.merge_intervals;
    return std::max({inode->content_version, header.backup.last_revert_version,
                     merges.empty() ? Version() : merges.rbegin()->first});
  };
  if (const Attributes* inode = GetAttributes(answer)) return get_version(inode);
  return get_version(GetAttributes(volume.GetVisibleReader().AnswerQuery(GetAttributesQuery{properties.inode})));
}

// An overwrite also changes the records of the objects that it replaces.
void TouchRange(LiveVolume& volume, InodeId inode, ByteRange range) {
  const Result<Answer> answer = AnswerLiveQuery(volume, GetExtentsQuery{inode, range});
  if (!answer.ok()) return;
  for (const Extent& extent : std::get<ExtentMap>(*answer).extents) {
    const Cached<Chunk>& chunk = volume.map.Load<Chunk>(inode, extent.file_offset / kChunkBytes);
    volume.map.chunk_history().TouchReference(chunk, extent.source.object);
  }
}

template <typename T>
void TouchOperation(LiveVolume& volume, const T& operation) {
  if constexpr (requires { operation.inode; }) {
    const Inode& inode = volume.map.Load<Inode>(operation.inode).value;
    if constexpr (std::is_same_v<T, WriteData>) TouchDirectoryAccounts(volume, inode.parent);
  }
  if constexpr (requires { LookupQuery{operation.directory, operation.name}; }) {
    std::ignore = AnswerLiveQuery(volume, LookupQuery{operation.directory, operation.name});
    TouchDirectoryAccounts(volume, operation.directory);
  } else if constexpr (std::is_same_v<T, RenameEntry>) {
    std::ignore = AnswerLiveQuery(volume, LookupQuery{operation.source_directory, operation.source_name});
    std::ignore = AnswerLiveQuery(volume, LookupQuery{operation.target_directory, operation.target_name});
  } else if constexpr (std::is_same_v<T, WriteData>) {
    const Inode& file = volume.map.Load<Inode>(operation.inode).value;
    // ExtentEditor reads no chunk of an empty file.
    if (file.attributes.size == 0 && file.removals.empty()) return;
    const uint64_t offset = operation.is_append ? file.attributes.size : operation.offset;
    volume.map.Load<Chunk>(operation.inode, offset / kChunkBytes);
    TouchRange(volume, operation.inode, {offset, operation.payload.range.length});
  }
}

// An audit record needs the directories above what it names.
void TouchAncestors(LiveVolume& volume, const Operation& operation) {
  for (const OperationTarget& target : GetProperties(operation).targets) BuildAuditPath(volume, target.inode, {});
}

}  // namespace

void ShardQueries::TouchRecords(const Mutation& mutation) {
  shard_.cache.Trim();
  const Result<LiveVolume*> volume = shard_.FindVolume(mutation.volume);
  if (!volume.ok()) return;
  LoadSession(**volume, mutation.session);
  std::visit([&](const auto& operation) { TouchOperation(**volume, operation); }, mutation.operation);
  if (IsAudited(mutation.operation)) TouchAncestors(**volume, mutation.operation);
}

void ShardQueries::TouchRecords(const CommitCommand& commit) {
  shard_.prefetcher.PrefetchForMutations(commit.mutations);
  for (const Mutation& mutation : commit.mutations) TouchRecords(mutation);
  for (const Relocation& relocation : commit.relocations) {
    shard_.cache.Trim();
    const Result<LiveVolume*> volume = shard_.FindVolume(relocation.payload.range.object.volume);
    if (volume.ok()) TouchRelocation(**volume, relocation);
  }
}

void ShardQueries::PrefetchAnswers(std::span<const ViewQuery> queries) {
  shard_.prefetcher.PrefetchForQueries(queries);
}

void ShardQueries::PrefetchNames(std::span<const Mutation> mutations) { shard_.prefetcher.PrefetchNames(mutations); }

VersionedAnswer ShardQueries::AnswerQuery(const ViewQuery& query) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(query.view.volume);
  if (!found.ok()) return {Version(), found.status()};
  LiveVolume& volume = **found;
  const Version version = volume.GetVisibleVersion();
  const Version snapshot = query.view.snapshot;
  if (snapshot && volume.map.history().HasSnapshot(snapshot)) {
    return {snapshot, AnswerPermittedQuery(volume, query)};
  }
  if (snapshot) return {version, MakeStaleSnapshotError(query.view)};
  if (Status status = CheckFloor(volume, query.floor); !status.ok()) return {version, std::move(status)};
  Result<Answer> answer = AnswerPermittedQuery(volume, query);
  if (const auto* read = std::get_if<GetExtentsQuery>(&query.query);
      read != nullptr && answer.ok() && !GetBranchTag(read->inode)) {
    volume.compaction_hints.RecordRead(read->inode, std::get<ExtentMap>(*answer).extents);
  }
  const Version change_version = std::min(FindChangeVersion(volume, query.query, answer), version);
  return {version, std::move(answer), std::nullopt, change_version};
}

std::vector<InodeId> ShardQueries::ListAncestors(VolumeId id, InodeId directory) {
  shard_.cache.Trim();
  std::vector<InodeId> ancestors;
  const Result<LiveVolume*> volume = shard_.FindVolume(id);
  if (!volume.ok()) return ancestors;
  const Inode* inode = FindVisibleInode((*volume)->map, Version(), directory);
  if (inode == nullptr || !inode->IsDirectory()) return ancestors;
  FindAncestor((*volume)->map, Version(), directory, [&](InodeId ancestor) {
    ancestors.push_back(ancestor);
    return false;
  });
  return ancestors;
}

std::string ShardQueries::FindDirectoryPath(View view, InodeId inode) {
  constexpr size_t kMaxPathBytes = 4096;
  shard_.cache.Trim();
  const Result<LiveVolume*> volume = shard_.FindVolume(view.volume);
  if (!volume.ok()) return {};
  VolumeMap& map = (*volume)->map;
  const Version snapshot = view.snapshot && map.history().HasSnapshot(view.snapshot) ? view.snapshot : Version();
  const Inode* record = FindVisibleInode(map, snapshot, snapshot ? RemoveBranchTag(inode) : inode);
  if (record == nullptr) return {};
  std::string path;
  const InodeId top =
      FindAncestor(map, snapshot, record->IsDirectory() ? record->id() : record->parent, [&](InodeId id) {
        if (RemoveBranchTag(id) == kRootInode) return true;
        path.insert(0, "/" + FindVisibleInode(map, snapshot, id)->name);
        return path.size() > kMaxPathBytes;
      });
  if (!top) return {};
  return RemoveBranchTag(top) != kRootInode ? "..." + path : path.empty() ? "/" : path;
}

InodeId ShardQueries::FindChild(VolumeId id, InodeId directory, std::string_view name) {
  shard_.cache.Trim();
  const auto found = shard_.volumes.find(id);
  if (found == shard_.volumes.end()) return {};
  LiveVolume& volume = found->second;
  const Version visible_snapshot = volume.header.backup.visible_snapshot;
  const Entry* entry =
      volume.map.Find<Entry>(visible_snapshot ? visible_snapshot : volume.map.GetHidingSnapshot(directory), directory,
                             ComputeCookie(directory, name));
  return entry != nullptr && entry->name == name ? entry->inode : InodeId();
}

Result<const HistoryState*> ShardQueries::FindDifferenceHistory(const ReadDifferenceRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  ROWAN_RETURN_IF_ERROR(
      CheckDifferenceSnapshots(volume->map.history(), request.base_snapshot, request.target_snapshot));
  return &volume->header.map.history;
}

Result<DifferencePage> ShardQueries::ReadDifference(const ReadDifferenceRequest& request, size_t max_count) {
  ROWAN_RETURN_IF_ERROR(FindDifferenceHistory(request));
  return ReadDifferencePage((*shard_.FindVolume(request.volume))->map.history(), request.base_snapshot,
                            request.target_snapshot, request.cursor,
                            std::min(max_count, shard_.options.page_record_count));
}

const std::map<NodeId, Generation>& ShardQueries::GetAttachments() { return shard_.header.lifecycle.generations; }

const std::set<NodeId>& ShardQueries::GetFencedNodes() { return shard_.header.lifecycle.fenced_nodes; }

std::vector<VolumeId> ShardQueries::ListVolumes() {
  std::vector<VolumeId> ids;
  for (const auto& [id, volume] : shard_.volumes) ids.push_back(id);
  return ids;
}

Result<VolumeSummary> ShardQueries::GetVolumeSummary(VolumeId id) {
  ROWAN_ASSIGN_OR_RETURN(const LiveVolume* volume, shard_.FindVolume(id));
  return VolumeSummary{volume->GetVisibleVersion(),
                       volume->header.hold,
                       volume->header.unlinked_inode_count > 0,
                       volume->header.deleted_snapshot_count > 0,
                       volume->header.last_move_id,
                       volume->header.map.objects.stored_bytes,
                       volume->header.map.objects.referenced_bytes,
                       volume->header.last_deletion_index};
}

Result<AuditPage> ShardQueries::ListAuditRecords(const ListAuditRecordsRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  return volume::ListAuditRecords(*volume, request, shard_.options.page_record_count);
}

bool ShardQueries::HasExpiredAuditRecords(VolumeId id, WallTime time) {
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  return found.ok() && ((*found)->header.audit.HasExpiredSegment(time) ||
                        (*found)->header.map.change_feed.events.HasExpiredSegment(time));
}

std::map<SessionId, Version> ShardQueries::ListSessions(VolumeId id) {
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  return found.ok() ? volume::ListSessions(**found) : std::map<SessionId, Version>();
}

bool ShardQueries::HasSession(VolumeId id, SessionId session, PrincipalId principal) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  return found.ok() && IsOpenFor(LoadSession(**found, session), principal);
}

Result<Version> ShardQueries::GetLastBreakVersion(VolumeId id, SessionId session, PrincipalId principal) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(id));
  if (!HasSession(id, session, principal)) return MakeError(ErrorCode::kSessionExpired);
  return LoadSession(*volume, session)->last_break_version;
}

bool ShardQueries::IsFinished(VolumeId id, InodeId inode) {
  const Result<LiveVolume*> volume = shard_.FindVolume(id);
  return volume.ok() && !(*volume)->header.is_block && (*volume)->map.Load<Inode>(inode)->writers.empty();
}

std::optional<HeldLease> ShardQueries::FindLease(VolumeId id, InodeId inode, LeaseKind kind) {
  shard_.cache.Trim();
  const Result<LiveVolume*> volume = shard_.FindVolume(id);
  if (!volume.ok()) return std::nullopt;
  if (kind == LeaseKind::kLockDelegation) return FindLockDelegation(**volume, inode);
  const Inode& file = (*volume)->map.Load<Inode>(inode).value;
  if (!file.attributes.write_lease_holder) return std::nullopt;
  return HeldLease{file.attributes.write_lease_holder, file.write_lease.epoch};
}

bool ShardQueries::MayExecute(const Mutation& mutation) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(mutation.volume);
  return found.ok() && volume::MayExecute(**found, mutation);
}

DrainEffect ShardQueries::GetDrainEffect(const Mutation& mutation) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(mutation.volume);
  return found.ok() ? volume::GetDrainEffect(**found, mutation) : DrainEffect::kNone;
}

bool ShardQueries::HasOutcome(RequestId id) { return shard_.header.requests.outcomes.contains(id); }

Result<uint64_t> ShardQueries::GetRevision(VolumeId volume) {
  if (!volume) return shard_.header.requests.revision;
  ROWAN_RETURN_IF_ERROR(shard_.FindVolume(volume));
  const auto requests =
      LoadStored<RequestHistory<std::string>>(shard_.store, MakeVolumeKey(volume, VolumeTable::kRequests));
  return requests ? requests->revision : 0;
}

}  // namespace rowan::volume
