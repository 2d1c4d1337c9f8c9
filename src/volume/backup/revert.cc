#include "volume/backup/revert.h"

#include <array>

#include "volume/backup/mirror_snapshots.h"
#include "volume/backup/mirror_target.h"
#include "volume/backup/staged_changes.h"
#include "volume/branch/transactions.h"
#include "volume/map/difference.h"
#include "volume/map/reclamation.h"
#include "volume/map/record_preloader.h"
#include "volume/operations/cache_locks.h"
#include "volume/operations/link_names.h"
#include "volume/operations/sessions.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/write_leases.h"
#include "volume/replica/replica_volume.h"

namespace rowan::volume {
namespace {

// It is part of the state machine's definition, like kReclamationBudget.
constexpr size_t kDefaultRecordsPerStep = 512;

size_t GetStepSize(uint32_t record_count) { return record_count != 0 ? record_count : kDefaultRecordsPerStep; }

void TakeBackupSnapshot(const OperationContext& context, Revert& revert) {
  LiveVolume& volume = context.volume;
  BeginStaging(context);
  revert.source = volume.header.backup.visible_snapshot;
  volume.map.history().AddSnapshotReference(revert.source);
  if (revert.is_demotion) {
    revert.target = revert.source;
    volume.map.history().AddSnapshotReference(revert.target);
    revert.phase = RevertPhase::kFinishing;
    return;
  }
  // The name was free when the revert began.
  revert.backup_name = MakeFreeSnapshotName(volume, std::move(revert.backup_name));
  AddNamedSnapshot(context, {.name = revert.backup_name, .creation_time = context.time});
  revert.phase = RevertPhase::kRelinkingInodes;
}

void RelinkInodes(LiveVolume& volume, Revert& revert, size_t record_count) {
  const Key first_key = volume.MakeKey(VolumeTable::kUnlinkedInodes, volume.header.first_unlinked_version);
  const std::vector<StoredPair> unlinks =
      ListStored(volume.store(), std::max<std::string_view>(first_key, revert.cursor),
                 volume.MakeKey(VolumeTable::kUnlinkedInodes).GetPrefixEnd(), record_count);
  std::vector<RecordKey> keys;
  keys.reserve(unlinks.size());
  for (const auto& [key, value] : unlinks) keys.push_back({Inode::kKind, DecodeStored<InodeId>(volume.store(), value)});
  PreloadRecords(volume.map, std::move(keys), Inode::kKind, std::array{revert.target});
  for (const auto& [key, value] : unlinks) {
    if (IsLinked(volume.map.Find<Inode>(revert.target, DecodeStored<InodeId>(volume.store(), value)))) {
      RemoveUnlinkedInode(volume, Version(KeyReader::SkipVolumePrefix(key).ReadInteger()));
    }
  }
  if (unlinks.size() == record_count) {
    revert.cursor = unlinks.back().key + '\0';
  } else {
    revert.cursor.clear();
    revert.phase = RevertPhase::kRestoringRecords;
  }
}

void RestoreInode(const OperationContext& context, Version target, Inode restored) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  const Inode* visible = volume.map.Find<Inode>(header.backup.visible_snapshot, restored.id());
  if (visible == nullptr || visible->attributes.content_version != restored.attributes.content_version) {
    restored.attributes.content_version = header.version;
    restored.attributes.change_time = context.time;
  }
  // In a snapshot from before feature version 5, the most recent link may be gone. Its directory would be charged.
  if (context.feature_version >= kFeatureVersion6 && !restored.earlier_links.empty()) {
    UseRemainingLink(volume, restored, target);
  }
  // A mirror must equal its source.
  if (IsLinked(visible) && !header.backup.revert->next_mirror) restored.quota_bytes = visible->quota_bytes;
  Cached<Inode>& inode = volume.map.Load<Inode>(restored.id());
  header.usage.inode_count += !inode.exists() || inode->is_freed;
  EndWriteLease(volume, inode.value);
  if (inode->removals.empty() && !restored.removals.empty()) {
    volume.QueueRemovals(restored.id());
  }
  if (!restored.removals.empty() && context.feature_version >= kFeatureVersion3) {
    header.files_with_estimated_allocation.insert(restored.id());
  }
  if (restored.lacks_data && header.backup.mirror) header.backup.mirror->lost_offsets.try_emplace(restored.id(), 0);
  volume.SetOwner(inode.value, restored.attributes.user_id);
  const std::optional<UnfinishedFile> mark = FindSnapshotMark(volume.map, target, restored);
  // These fields describe the live volume's other tables and totals.
  restored.writers = std::move(inode->writers);
  restored.write_lease = {};
  restored.attributes.write_lease_holder = SessionId();
  restored.attributes.allocated_bytes = inode->attributes.allocated_bytes;
  restored.uncharged_bytes = inode->uncharged_bytes;
  restored.has_allowance = inode->has_allowance;
  inode.value = std::move(restored);
  ReplaceMarks(volume, inode.value, mark);
  volume.SaveInode(inode);
}

// Whether `revert` discards a mirror round that has linked the unlinked inode `id` again. Hosts may have that open, and
// must not read the round's partial content.
bool WasRelinkedByDiscardedRound(const OperationContext& context, const Revert& revert, InodeId id) {
  LiveVolume& volume = context.volume;
  if (context.feature_version < kFeatureVersion4 || revert.target != volume.header.backup.visible_snapshot) {
    return false;
  }
  const Inode* visible = volume.map.Find<Inode>(revert.target, id);
  return visible != nullptr && !visible->is_freed && IsLinked(volume.map.Find<Inode>(revert.source, id));
}

// Any other inode that has no link in the target keeps its content, and is reclaimed like any other unlinked one.
void RestoreRecord(const OperationContext& context, const Revert& revert, DecodedChange& change) {
  LiveVolume& volume = context.volume;
  const RecordKey& key = change.key;
  const bool is_linked = IsLinked(volume.map.Find<Inode>(revert.target, key.inode));
  const bool is_restored = is_linked || WasRelinkedByDiscardedRound(context, revert, key.inode);
  if (auto* inode = std::get_if<Inode>(&change.record)) {
    if (is_restored) {
      if (!is_linked) inode->attributes.link_count = 1;  // UnlinkStagedInode ignores an inode without links.
      RestoreInode(context, revert.target, std::move(*inode));
    }
    if (!is_linked) UnlinkStagedInode(context, key.inode);
    return;
  }
  if (!is_restored && key.kind != RecordKind::kEntry) {
    return;
  }
  if (const auto* chunk = std::get_if<Chunk>(&change.record)) {
    uint64_t& count = volume.header.fragmented_chunk_count;
    count += chunk->extents.size() > kMaxUnfragmentedExtents;
    count -= volume.map.Load<Chunk>(key.inode, key.index)->extents.size() > kMaxUnfragmentedExtents;
    RestoreLostRanges(context, key, *chunk);
  }
  ApplyChange(volume.map, change);
}

// Reads the next page into `changes`, caches what RestoreRecord needs for them, and returns the cursor after it.
Result<std::string> ReadNextChanges(LiveVolume& volume, const Revert& revert, size_t record_count,
                                    std::vector<DecodedChange>& changes) {
  ROWAN_ASSIGN_OR_RETURN(DifferencePage page, ReadDifferencePage(volume.map.history(), revert.source, revert.target,
                                                                 revert.cursor, record_count));
  ROWAN_ASSIGN_OR_RETURN(changes, DecodeChanges(page));
  std::vector<RecordKey> keys;
  for (const DecodedChange& change : changes) keys.insert(keys.end(), {change.key, {Inode::kKind, change.key.inode}});
  PreloadRecords(volume.map, std::move(keys), Inode::kKind,
                 std::array{revert.target, volume.header.backup.visible_snapshot});
  return std::move(page.next_cursor);
}

void RestoreRecords(const OperationContext& context, Revert& revert, size_t record_count) {
  LiveVolume& volume = context.volume;
  std::vector<DecodedChange> changes;
  Result<std::string> next_cursor = ReadNextChanges(volume, revert, record_count, changes);
  if (!next_cursor.ok()) {
    return volume.store().SetError({ErrorCode::kCorrupt, next_cursor.status().message});
  }
  ++volume.header.version;
  for (DecodedChange& change : changes) {
    RestoreRecord(context, revert, change);
    volume.map.cache().Trim();
  }
  revert.cursor = *std::move(next_cursor);
  if (revert.cursor.empty()) {
    revert.phase = RevertPhase::kFinishing;
  }
}

// Its clients know the size of a block volume from when they connected, so it never shrinks.
void KeepBlockVolumeSize(LiveVolume& volume) {
  const Inode* visible = volume.map.Find<Inode>(volume.header.backup.visible_snapshot, kRootInode);
  Cached<Inode>& root = volume.map.Load<Inode>(kRootInode);
  if (volume.header.is_block && visible != nullptr && visible->attributes.size > root->attributes.size) {
    root->attributes.size = visible->attributes.size;
    volume.SaveInode(root);
  }
}

// A mirror's `lost_offsets` has every file that lacks its data. Any other would read as zeros after its next change.
void ReplaceMirror(LiveVolume& volume, Mirror mirror) {
  std::optional<Mirror>& current = volume.header.backup.mirror;
  if (current) {
    mirror.lost_offsets = current->lost_offsets;
    mirror.lost_ranges = current->lost_ranges;
    mirror.recovered_ranges = current->recovered_ranges;
  }
  std::erase_if(mirror.lost_offsets, [&](const auto& lost) {
    const Inode& file = volume.map.Load<Inode>(lost.first).value;
    return !IsLinked(&file) || !file.lacks_data;
  });
  current = std::move(mirror);
}

Status FinishRevert(const OperationContext& context, const Revert& revert) {
  LiveVolume& volume = context.volume;
  if (volume.header.hold) {
    return MakeError(ErrorCode::kVolumeHeld, "volume is held for a snapshot");
  }
  const bool has_feature_version_4 = context.feature_version >= kFeatureVersion4;
  // A mirror must equal its source.
  if (!revert.next_mirror || !has_feature_version_4) KeepBlockVolumeSize(volume);
  // The settings describe a former source. The volume has had grants and releases of its own since.
  if (revert.is_demotion && has_feature_version_4) {
    DeleteMirroredSettings(volume);
  }
  RestoreImportMarks(volume, volume.map.Find<UnfinishedList>(revert.target, InodeId()), /*needs_file_search=*/false,
                     context.feature_version);
  volume.map.history().RemoveSnapshotReference(revert.source);
  volume.map.history().RemoveSnapshotReference(revert.target);
  PublishStagedChanges(context);
  volume.header.backup.last_revert_version = volume.header.version;
  volume.header.backup.is_demoted = revert.is_demotion;
  if (revert.next_mirror) ReplaceMirror(volume, *revert.next_mirror);
  volume.header.backup.revert.reset();
  return {};
}

Status CheckMayBeginRevert(LiveVolume& volume) {
  if (volume.header.backup.revert) {
    return MakeError(ErrorCode::kBusy, "another revert of the volume is in progress");
  }
  // That host counts on being the only writer, usually for a file system with its own cache.
  if (const SessionId session = volume.header.exclusive_session) {
    return MakeError(ErrorCode::kBusy, "host {:?} is the exclusive writer of the volume; stop it first",
                     LoadSession(volume, session)->host_name);
  }
  return {};
}

}  // namespace

Status BeginDemotion(LiveVolume& volume) {
  BackupState& backup = volume.header.backup;
  if (backup.is_demoted) return {};
  ROWAN_RETURN_IF_ERROR(CheckMayBeginRevert(volume));
  ROWAN_RETURN_IF_ERROR(CheckNotStaging(volume.header));
  backup.revert = {.is_demotion = true};
  return {};
}

Status BeginResync(LiveVolume& volume, const CommonHistory& history, const std::string& backup_name) {
  BackupState& backup = volume.header.backup;
  ROWAN_RETURN_IF_ERROR(CheckMayBeginRevert(volume));
  if (!backup.is_demoted) return MakeError(ErrorCode::kConflict, "the volume is not demoted");
  if (!volume.map.history().HasSnapshot(history.target_version)) {
    return MakeStaleSnapshotError({volume.map.volume(), history.target_version});
  }
  ROWAN_RETURN_IF_ERROR(CheckNewSnapshot(volume, backup_name));
  ROWAN_RETURN_IF_ERROR(EndAllCacheLocks(volume));
  volume.map.history().AddSnapshotReference(history.target_version);
  SetSnapshotSources(volume, history.snapshots);
  volume.header.last_inode = std::max(volume.header.last_inode, history.last_inode);
  // The epoch continues, so that no step of an earlier time as a mirror can apply.
  const Mirror mirror{history.source_volume, history.source_version, history.time,
                      backup.mirror ? backup.mirror->epoch + 1 : 0};
  backup.revert = {.target = history.target_version, .backup_name = backup_name, .next_mirror = mirror};
  return {};
}

Status BeginRevert(LiveVolume& volume, const std::string& snapshot_name, const std::string& backup_name) {
  ROWAN_RETURN_IF_ERROR(CheckMayBeginRevert(volume));
  ROWAN_RETURN_IF_ERROR(CheckNotStaging(volume.header));
  const std::optional<NamedSnapshot> target = FindNamedSnapshot(volume, snapshot_name);
  if (!target) {
    return MakeError(ErrorCode::kNotFound, "snapshot {:?} does not exist", snapshot_name);
  }
  ROWAN_RETURN_IF_ERROR(CheckNewSnapshot(volume, backup_name));
  ROWAN_RETURN_IF_ERROR(EndAllCacheLocks(volume));
  volume.map.history().AddSnapshotReference(target->version);
  volume.header.backup.revert = {target->version, backup_name};
  return {};
}

void BeginDiscardingStagedChanges(const OperationContext& context) {
  BackupState& backup = context.volume.header.backup;
  context.volume.map.history().AddSnapshotReference(backup.visible_snapshot);
  backup.revert = {.target = backup.visible_snapshot,
                   .phase = RevertPhase::kRelinkingInodes,
                   .source = SnapshotLiveRecords(context)};
}

size_t TouchRevertStep(LiveVolume& volume, uint32_t record_count) {
  const std::optional<Revert>& revert = volume.header.backup.revert;
  std::vector<DecodedChange> changes;
  if (revert && revert->phase == RevertPhase::kRestoringRecords) {
    std::ignore = ReadNextChanges(volume, *revert, GetStepSize(record_count), changes);
  }
  return changes.size();
}

Status AdvanceRevert(const OperationContext& context, RevertPhase phase, uint32_t record_count) {
  std::optional<Revert>& revert = context.volume.header.backup.revert;
  if (!revert || revert->phase != phase) {
    return {};
  }
  switch (phase) {
    case RevertPhase::kRecallingLeases:
      ROWAN_RETURN_IF_ERROR(CheckNotMerging(context.volume.header));
      TakeBackupSnapshot(context, *revert);
      break;
    case RevertPhase::kRelinkingInodes:
      RelinkInodes(context.volume, *revert, GetStepSize(record_count));
      break;
    case RevertPhase::kRestoringRecords:
      RestoreRecords(context, *revert, GetStepSize(record_count));
      break;
    case RevertPhase::kFinishing:
      return FinishRevert(context, *revert);
  }
  return {};
}

}  // namespace rowan::volume
