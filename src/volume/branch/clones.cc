#include "volume/branch/clones.h"

#include "volume/backup/lost_ranges.h"
#include "volume/backup/staged_changes.h"
#include "volume/branch/transactions.h"
#include "volume/operations/directory_accounts.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/unfinished_files.h"
#include "volume/shard/live_shard.h"
#include "volume/tree/hidden_trees.h"

namespace rowan::volume {
namespace {

// A clone with more is flattened, so a record that is not cached costs at most about twice this many point reads.
constexpr size_t kMaxInheritedLayers = 8;
// One step uses up a ReclaimRecords command, so that a dry run reads all that the command needs.
constexpr size_t kRecordsPerFlatteningStep = 512;

// Returns the snapshot, with a new reference.
Result<Version> AcquireBase(const OperationContext& context, const CreateShardCloneCommand& command) {
  LiveVolume& source = context.volume;
  RecordHistory& history = source.map.history();
  Version base = command.snapshot ? command.snapshot : source.header.backup.visible_snapshot;
  if (!command.snapshot_name.empty()) {
    const std::optional<NamedSnapshot> snapshot = FindNamedSnapshot(source, command.snapshot_name);
    if (!snapshot) return MakeError(ErrorCode::kNotFound, "snapshot {:?} does not exist", command.snapshot_name);
    base = snapshot->version;
  }
  if (base && !history.HasSnapshot(base)) return MakeStaleSnapshotError({command.volume, base});
  if (!base) ROWAN_RETURN_IF_ERROR(CheckMaySnapshot(source));
  ROWAN_RETURN_IF_ERROR(CheckHasNoLostRange(source, base));
  if (base) {
    history.AddSnapshotReference(base);
  } else {
    base = SnapshotLiveRecords(context);
  }
  history.FreezeSnapshot(base);
  return base;
}

VolumeHeader MakeCloneHeader(LiveVolume& source, Version base) {
  const HistoryState& source_history = source.header.map.history;
  VolumeHeader header{.version = base + 1, .is_block = source.header.is_block, .last_inode = source.header.last_inode};
  HistoryState& history = header.map.history;
  // The reference is never removed, so the history keeps each inherited record that the clone replaces.
  history = {.stamp = base + 1, .snapshots = {{base, 1}}, .first_sharing_stamp = base + 1};
  history.ancestors = source_history.ancestors;
  history.ancestors.push_back(source.map.volume());
  history.inherited_snapshot = base;
  history.inherited_layers = source_history.inherited_layers;
  history.inherited_layers.insert(history.inherited_layers.begin(), source.map.history().GetLayer(base));
  if (history.inherited_layers.size() > kMaxInheritedLayers) header.map.flattening_cursor = RecordKey();
  return header;
}

// An inherited inode shows its mark (I17), but publishes and `volume unfinished` read the rows.
void InheritMarks(LiveVolume& source, Version base, LiveVolume& clone, FeatureVersion feature_version) {
  const UnfinishedList* list = source.map.Find<UnfinishedList>(base, InodeId());
  if (list == nullptr) return;
  for (const UnfinishedFile& mark : list->files) {
    const Inode* file = mark.inode ? source.map.Find<Inode>(base, mark.inode) : nullptr;
    if (!IsLinked(file)) continue;
    Inode inherited = clone.map.Load<Inode>(mark.inode).value;
    ReplaceMarks(clone, inherited, FindSnapshotMark(source.map, base, *file));
  }
  RestoreImportMarks(clone, list, /*needs_file_search=*/true, feature_version);
}

}  // namespace

Status CreateClone(LiveShard& shard, const OperationContext& context, const CreateShardCloneCommand& command,
                   VersionHistory version_history) {
  if (const auto found = shard.FindVolume(command.clone); found.code() != ErrorCode::kVolumeMoved) {
    return found.status();
  }
  LiveVolume& source = context.volume;
  // TrimPurgedSource has replaced the live records with older ones.
  if (source.header.map.is_purged) return MakeError(ErrorCode::kNotFound, "the source has been purged");
  if (source.header.map.history.ancestors.size() >= kMaxAncestorCount) {
    return MakeError(ErrorCode::kTooLarge,
                     "the source is a clone of generation {}, which is the limit; clone a copy of it",
                     kMaxAncestorCount);
  }
  ROWAN_ASSIGN_OR_RETURN(const Version base, AcquireBase(context, command));
  source.header.map.clone_bases[command.clone] = base;

  VolumeHeader header = MakeCloneHeader(source, base);
  header.version_history = std::move(version_history);
  shard.store.Put(MakeVolumeKey(command.clone, VolumeTable::kHeader), EncodeToString(header));
  LiveVolume& clone = shard.StartServing(command.clone);
  clone.is_header_dirty = true;
  // VolumeChecker takes the inherited inode count from the replaced record.
  Cached<Usage>& usage = clone.map.Load<Usage>(InodeId());
  // The other inherited removals change no attribute, and wait for CountDirectoryInodes.
  clone.header.files_with_estimated_allocation = std::exchange(usage->estimated_files, {});
  for (const InodeId file : clone.header.files_with_estimated_allocation) clone.QueueRemovals(file);
  usage->whole_transactions.clear();
  clone.header.usage = usage.value;
  clone.map.Save(usage);
  InheritMarks(source, base, clone, context.feature_version);
  clone.header.map.has_repaired_marks = context.feature_version >= kFeatureVersion6;
  ReloadHiddenDirectory(clone);
  return {};
}

void RepairInheritedMarks(LiveVolume& volume) {
  MapState& state = volume.header.map;
  if (!state.history.inherited_snapshot || state.has_repaired_marks || volume.header.is_block) return;
  const UnfinishedList* list = volume.map.Find<UnfinishedList>(state.history.inherited_snapshot, InodeId());
  const size_t max_count = GetMarksPerPage(volume);
  // A source that is a clone itself may have lost marks, which its list then omits without being full.
  const bool is_complete = state.history.ancestors.size() == 1 && (list == nullptr || list->IsComplete(max_count));
  if (!is_complete) BeginFileSearch(volume, list == nullptr || list->HasAllImports(max_count));
  // The count cannot restart during a tree job, so a later change tries again.
  state.has_repaired_marks = is_complete || RestartDirectoryCount(volume).ok();
}

void DetachClone(LiveShard& shard, const LiveVolume& volume) {
  const std::vector<VolumeId>& ancestors = volume.header.map.history.ancestors;
  if (ancestors.empty()) return;
  const Result<LiveVolume*> source = shard.FindVolumeForUpdate(ancestors.back());
  if (!source.ok()) return;
  if (const auto base = (*source)->header.map.clone_bases.extract(volume.map.volume())) {
    (*source)->map.history().RemoveSnapshotReference(base.mapped());
  }
}

void TrimPurgedSource(const OperationContext& context) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  if (context.feature_version >= kFeatureVersion6) header.map.is_purged = true;
  header.backup.schedule.reset();
  for (const NamedSnapshot& snapshot : LoadNamedSnapshots(volume, /*lists_deleted=*/false)) {
    std::ignore = DeleteNamedSnapshot(volume, {.name = snapshot.name});
  }
  PurgeSnapshots(volume, context.time, Duration::zero());
  for (const auto& [tag, transaction] : std::map(header.transactions.open_transactions)) {
    if (!transaction.request_version) EndTransaction(volume, tag, TransactionState::kAborted);
  }
  // The live records of a mirror, or of a volume that is still being changed, stay until the last clone is purged.
  if (header.backup.revert || !CheckNotStaging(header).ok() || !header.transactions.open_transactions.empty()) return;
  Version target;
  for (const auto& [clone, base] : header.map.clone_bases) {
    target = std::max(target, volume.map.history().GetLayer(base).snapshot);
  }
  BeginStaging(context);
  const Version source = header.backup.visible_snapshot;
  volume.map.history().AddSnapshotReference(source);
  volume.map.history().AddSnapshotReference(target);
  header.backup.revert = {.target = target, .phase = RevertPhase::kRelinkingInodes, .source = source};
}

size_t FlattenNextRecords(LiveVolume& volume, bool is_dry_run) {
  RecordHistory& history = volume.map.history();
  std::optional<RecordKey>& cursor = volume.header.map.flattening_cursor;
  // Unlike a live page, that of a snapshot is bounded in bytes.
  const Version base = volume.header.map.history.inherited_snapshot;
  const RecordPage page = history.List(*cursor, kEndRecordKey, base, kRecordsPerFlatteningStep);
  for (const Record& record : page.records) {
    if (volume.store().Get(volume.MakeKey(VolumeTable::kReplacedInherited, record.key)) || is_dry_run) continue;
    // A cached copy is equal to it.
    volume.store().Put(volume.MakeKey(VolumeTable::kLive, record.key), EncodeToString(record.stamp) + record.payload);
  }
  if (is_dry_run) return kReclamationBudget;
  cursor = page.next_key;
  if (!cursor) volume.header.map.history.inherited_layers.clear();
  return kReclamationBudget;
}

}  // namespace rowan::volume
