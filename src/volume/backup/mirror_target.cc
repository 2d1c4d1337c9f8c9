#include "volume/backup/mirror_target.h"

#include "rpc/schema/snapshot_names.h"
#include "volume/backup/lost_ranges.h"
#include "volume/backup/mirror_snapshots.h"
#include "volume/backup/revert.h"
#include "volume/backup/staged_changes.h"
#include "volume/map/extent_editor.h"
#include "volume/map/reclamation.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/write_leases.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxCursorBytes = 256;
constexpr size_t kMaxLostFiles = 256;
constexpr size_t kMaxLostRanges = 16384;
// A promotion leaves this many inode numbers to the files that the source has created without sending them, so that a
// later resync repeats none there (I1). A larger gap would soon leave the range that 32-bit programs can use.
constexpr uint64_t kSkippedInodeCount = uint64_t{1} << 24;

// Creates an empty file if the inode `id` has no link, because its data may arrive before its attributes. An unlinked
// inode returns if the source has been reverted; all of its data then follows.
Cached<Inode>& LoadOrCreateInode(const OperationContext& context, InodeId id) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  Cached<Inode>& inode = volume.map.Load<Inode>(id);
  Attributes& attributes = inode->attributes;
  const bool has_feature_version_4 = context.feature_version >= kFeatureVersion4;
  const bool was_linked = IsLinked(&inode.value);
  if (!inode.exists()) {
    attributes = {.inode = id, .mode = S_IFREG, .link_count = 1};
    if (id != kHiddenDirectory) header.last_inode = std::max(header.last_inode, id);
    ++header.usage.inode_count;
  } else if (attributes.link_count == 0) {
    if (std::exchange(inode->is_freed, false)) {
      ++header.usage.inode_count;
    } else {
      RemoveUnlinkedInode(volume,
                          has_feature_version_4 ? FindUnlinkVersion(volume, inode.value) : attributes.content_version);
    }
    attributes.link_count = 1;
    ExtentEditor(volume, inode.value, context.feature_version).Resize(0);
  }
  attributes.content_version = ++header.version;
  if (!has_feature_version_4) return inode;
  // A lease dates from before a resync. Its late changes must not apply over what the other cluster has written.
  EndWriteLease(volume, inode.value);
  if (!was_linked) {
    // Gateways may have cached the extents that this inode number had before it was freed.
    inode->map_version = inode->unmap_version = header.version;
    inode->anonymous_version = Version();
    attributes.creation_stamp = 0;  // After a forced resync it may be another file.
  }
  return inode;
}

void ApplyInode(const OperationContext& context, const MirroredInode& source) {
  LiveVolume& volume = context.volume;
  const InodeId id = source.attributes.inode;
  if (source.attributes.link_count == 0) {
    return UnlinkStagedInode(context, id);
  }
  Cached<Inode>& inode = LoadOrCreateInode(context, id);
  ExtentEditor(volume, inode.value, context.feature_version).Resize(source.attributes.size);
  volume.SetOwner(inode.value, source.attributes.user_id);
  const Attributes previous = std::exchange(inode->attributes, source.attributes);
  inode->attributes.allocated_bytes = previous.allocated_bytes;
  inode->attributes.content_version = previous.content_version;
  inode->attributes.creation_stamp = previous.creation_stamp;
  // If the source has lost its record, the mirror keeps its own.
  const bool lacks_xattrs = source.lacks_records && source.attributes.has_xattrs && source.xattrs.empty();
  inode->attributes.has_xattrs = lacks_xattrs || !source.xattrs.empty();
  inode->attributes.write_lease_holder = SessionId();
  inode->parent = source.parent;
  inode->name = source.name;
  inode->symlink_target = source.symlink_target;
  inode->entry_count = source.entry_count;
  inode->lacks_data = false;  // UpdateLostFiles sets it again.
  inode->lacks_records = source.lacks_records;
  inode->quota_bytes = source.quota_bytes;
  if (context.feature_version >= kFeatureVersion6) {
    inode->earlier_links.clear();
    for (const MirroredLink& link : source.earlier_links) inode->earlier_links.push_back({link.parent, link.name});
  }
  ReplaceMarks(volume, inode.value, source.mark);
  volume.SaveInode(inode);
  if (!lacks_xattrs && (previous.has_xattrs || !source.xattrs.empty())) {
    Cached<Xattrs>& xattrs = volume.map.Load<Xattrs>(id);
    xattrs->values = source.xattrs;
    source.xattrs.empty() ? volume.map.Delete(xattrs) : volume.map.Save(xattrs);
  }
}

void ApplyEntry(LiveVolume& volume, const MirroredEntry& source) {
  Cached<Entry>& entry = volume.map.Load<Entry>(source.directory, ComputeCookie(source.directory, source.name));
  entry.value = {source.name, source.inode};
  source.inode ? volume.map.Save(entry) : volume.map.Delete(entry);
}

Status ValidateChanges(const MirrorChanges& changes) {
  for (const MirroredInode& inode : changes.inodes) {
    const Attributes& attributes = inode.attributes;
    if (!attributes.inode || (attributes.inode == kRootInode && attributes.link_count == 0)) {
      return MakeError(ErrorCode::kInvalidArgument, "inode {} cannot have {} links", attributes.inode,
                       attributes.link_count);
    }
    ROWAN_RETURN_IF_ERROR(ValidateRange({0, attributes.size}));
  }
  for (const MirroredEntry& entry : changes.entries) {
    ROWAN_RETURN_IF_ERROR(ValidateName(entry.name));
  }
  for (const FileRange& hole : changes.holes) {
    ROWAN_RETURN_IF_ERROR(ValidateRange(hole.range));
  }
  return {};
}

Status ApplyChanges(const OperationContext& context, MirrorRound& round, const ApplyMirrorChanges& step) {
  LiveVolume& volume = context.volume;
  if (step.page_number <= round.last_page_number) {
    return {};
  }
  ROWAN_RETURN_IF_ERROR(ValidateChanges(step.changes));
  round.last_page_number = step.page_number;
  for (const MirroredInode& inode : step.changes.inodes) {
    ApplyInode(context, inode);
  }
  for (const MirroredEntry& entry : step.changes.entries) {
    ApplyEntry(volume, entry);
  }
  for (const FileRange& hole : step.changes.holes) {
    Cached<Inode>& file = LoadOrCreateInode(context, hole.inode);
    ExtentEditor(volume, file.value, context.feature_version).PunchHole(hole.range);
    volume.SaveInode(file);
  }
  return {};
}

Status SaveCursor(MirrorRound& round, const std::string& cursor) {
  if (cursor.size() > kMaxCursorBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "cursor has {} bytes, but the limit is {}", cursor.size(),
                     kMaxCursorBytes);
  }
  round.cursor = cursor;
  return {};
}

Status RecordLostData(const LiveVolume& volume, Mirror& mirror, const MarkLostData& step) {
  // None of a block volume would be readable.
  if (volume.header.is_block ||
      (mirror.lost_offsets.size() >= kMaxLostFiles && !mirror.lost_offsets.contains(step.inode))) {
    return MakeError(ErrorCode::kNoSpace, "a mirror can omit the data of {} files, and none of a block volume",
                     kMaxLostFiles);
  }
  mirror.lost_offsets[step.inode] = step.offset;
  return {};
}

Status RecordLostRange(const OperationContext& context, Mirror& mirror, MirrorRound& round, const MarkLostRange& step) {
  LiveVolume& volume = context.volume;
  const auto& [inode, range] = step.lost;
  ROWAN_RETURN_IF_ERROR(ValidateRange(range));
  if (!inode || range.length == 0 || range.length > kMaxObjectBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "a lost range of inode {} cannot have {} bytes", inode, range.length);
  }
  if (std::ranges::count(mirror.lost_ranges, step.lost) == 0) {
    if (mirror.lost_ranges.size() >= kMaxLostRanges) {
      return MakeError(ErrorCode::kNoSpace, "a mirror can omit {} ranges", kMaxLostRanges);
    }
    mirror.lost_ranges.push_back(step.lost);
  }
  round.has_lost_range = true;
  Cached<Inode>& file = LoadOrCreateInode(context, inode);
  const auto length = static_cast<uint32_t>(range.length);
  const ObjectId object{volume.map.volume(), kLostObjectGeneration, volume.header.version.value(),
                        step.placement_group};
  const Extent extent{range.offset, {object, 0, length}};
  ExtentEditor(volume, file.value).ReplaceRange(range, {&extent, 1}, length);
  file->attributes.size = std::max(file->attributes.size, extent.GetEndOffset());
  volume.SaveInode(file);
  return {};
}

// The visible version may have the only intact copy of a file that the source has lost since, so it becomes a snapshot.
Status KeepVersionBeforeLoss(const OperationContext& context, const Mirror& mirror, const MirrorRound& round,
                             const std::set<InodeId>& recovered_files) {
  LiveVolume& volume = context.volume;
  const auto is_new_loss = [&](const auto& lost) {
    const Inode* visible = volume.map.Find<Inode>(volume.header.backup.visible_snapshot, lost.first);
    return !recovered_files.contains(lost.first) && (visible == nullptr || !visible->lacks_data);
  };
  if (!mirror.source_version) return {};
  if (!round.has_lost_range && std::ranges::none_of(mirror.lost_offsets, is_new_loss)) return {};
  const std::string name = MakeFreeSnapshotName(volume, fmt::format("before-data-loss-v{}", mirror.source_version));
  ROWAN_RETURN_IF_ERROR(CheckNewSnapshot(volume, name));
  AddNamedSnapshot(context, {.name = name, .creation_time = context.time});
  return {};
}

void UpdateLostFiles(const OperationContext& context, Mirror& mirror, const std::set<InodeId>& recovered_files) {
  LiveVolume& volume = context.volume;
  for (const auto& [id, offset] : mirror.lost_offsets) {
    const Inode& current = volume.map.Load<Inode>(id).value;
    const bool lacks_data = !recovered_files.contains(id) && S_ISREG(current.attributes.mode);
    if (!IsLinked(&current) || current.lacks_data == lacks_data) continue;
    Cached<Inode>& file = LoadOrCreateInode(context, id);
    file->lacks_data = lacks_data;
    UpdateLostDataMark(volume, file.value);
    volume.SaveInode(file);
  }
  std::erase_if(mirror.lost_offsets, [&](const auto& lost) { return recovered_files.contains(lost.first); });
}

// Call it after UpdateLostFiles, which may remove the mark of a file that still has a lost range.
void UpdateLostRanges(const OperationContext& context, Mirror& mirror, const std::vector<FileRange>& recovered_ranges) {
  LiveVolume& volume = context.volume;
  std::map<InodeId, bool> has_lost_range_by_inode;
  for (const FileRange& recovered : recovered_ranges) {
    if (std::erase(mirror.lost_ranges, recovered) == 0) continue;
    has_lost_range_by_inode[recovered.inode] = false;
    if (context.feature_version >= kFeatureVersion5) mirror.recovered_ranges.push_back(recovered);
  }
  if (std::vector<FileRange>& ranges = mirror.recovered_ranges; ranges.size() > kMaxLostRanges) {
    ranges.erase(ranges.begin(), ranges.end() - kMaxLostRanges);
  }
  if (volume.header.is_block) return;  // It has no marks.
  for (const FileRange& lost : mirror.lost_ranges) has_lost_range_by_inode[lost.inode] = true;
  for (const auto& [id, has_lost_range] : has_lost_range_by_inode) {
    const Inode& current = volume.map.Load<Inode>(id).value;
    const bool is_marked = !current.writers.empty();
    if (!IsLinked(&current) || !S_ISREG(current.attributes.mode) || is_marked == has_lost_range) continue;
    Cached<Inode>& file = LoadOrCreateInode(context, id);
    UpdateLostDataMark(volume, file.value, has_lost_range);
    volume.SaveInode(file);
  }
}

Status MakeSupersededError(const Mirror& mirror, uint64_t epoch) {
  return MakeError(ErrorCode::kConflict, "another `rowan mirror` has taken over (epoch {}, not {})", mirror.epoch,
                   epoch);
}

// Keeps the staged content of a round that has gone back, unless a loss may have left it different from the source's.
void KeepPassedVersion(const OperationContext& context, const Mirror& mirror, MirrorRound& round) {
  if (round.source_version >= mirror.source_version || round.passed_snapshot || round.min_finish_version ||
      !mirror.lost_offsets.empty() || !mirror.lost_ranges.empty()) {
    return;
  }
  round.passed_source_version = round.source_version;
  if (context.feature_version < kFeatureVersion6) {
    round.passed_snapshot = SnapshotLiveRecords(context);
    return;
  }
  // With a visible snapshot, the new one would get that one's unfinished marks instead of the staged ones.
  BackupState& backup = context.volume.header.backup;
  const Version visible_snapshot = std::exchange(backup.visible_snapshot, Version());
  round.passed_snapshot = SnapshotLiveRecords(context);
  backup.visible_snapshot = visible_snapshot;
  std::set<Version>& versions = backup.passed_snapshots;
  std::erase_if(versions, [&](Version version) { return !context.volume.map.history().HasSnapshot(version); });
  versions.insert(round.passed_snapshot);
}

void ReleasePassedVersion(LiveVolume& volume, const MirrorRound& round) {
  if (round.passed_snapshot) volume.map.history().RemoveSnapshotReference(round.passed_snapshot);
}

Status BeginRound(const OperationContext& context, Mirror& mirror, uint64_t epoch, const BeginMirrorRound& step) {
  std::optional<MirrorRound>& round = mirror.round;
  if (epoch != mirror.epoch + 1) {
    const bool is_retry = epoch == mirror.epoch && round && round->session == step.session;
    return is_retry ? Status() : MakeSupersededError(mirror, epoch);
  }
  if (context.feature_version >= kFeatureVersion6 && context.volume.header.backup.revert) {
    return MakeError(ErrorCode::kConflict, "the mirror is still undoing the changes of its previous round");
  }
  if (VolumeHeader& header = context.volume.header;
      context.feature_version >= kFeatureVersion6 && !header.backup.first_tracked_version) {
    header.backup.first_tracked_version = header.version + 1;
  }
  if (round && step.staged_version == round->source_version && step.source_version > step.staged_version) {
    KeepPassedVersion(context, mirror, *round);
    round->staged_version = std::exchange(round->source_version, step.source_version);
    round->source_time = step.source_time;
    round->cursor.clear();
  }
  if (round ? step.source_version != round->source_version
            : step.source_version < mirror.source_version && !step.goes_back) {
    return MakeError(ErrorCode::kConflict, "the mirror has version {} of its source, and cannot go on with version {}",
                     round ? round->source_version : mirror.source_version, step.source_version);
  }
  if (!round) {
    BeginStaging(context);
    round = {step.source_version, step.source_time};
    if (step.goes_back) ReplaceImportMarks(context.volume, step.unfinished_imports);
  }
  round->min_finish_version = std::max(round->min_finish_version, step.min_finish_version);
  round->session = step.session;
  round->last_page_number = 0;
  mirror.epoch = epoch;
  return {};
}

Key MakeSettingsKey(const LiveVolume& volume) { return volume.MakeKey(VolumeTable::kRecoveryCommands, uint64_t{1}); }

void SaveMirroredSettings(LiveVolume& volume, const FinishMirrorRound& step) {
  DeleteMirroredSettings(volume);
  if (step.settings) {
    volume.store().Put(MakeSettingsKey(volume), EncodeToString(*step.settings));
  } else {
    volume.store().Put(volume.MakeKey(VolumeTable::kRecoveryCommands), EncodeToString(step.recovery_commands));
  }
}

Result<std::vector<std::string>> FinishRound(const OperationContext& context, Mirror& mirror, MirrorRound round,
                                             const FinishMirrorRound& step) {
  LiveVolume& volume = context.volume;
  if (volume.header.hold) {
    return MakeError(ErrorCode::kVolumeHeld, "volume is held for a snapshot");
  }
  if (round.source_version < round.min_finish_version) {
    return MakeError(ErrorCode::kConflict, "the round has data of version {}, so it cannot finish with version {}",
                     round.min_finish_version, round.source_version);
  }
  if (round.source_version < mirror.source_version ||
      (step.discards_changes && round.source_version != mirror.source_version)) {
    return MakeError(ErrorCode::kConflict, "the mirror shows version {}, so a round cannot finish with version {}",
                     mirror.source_version, round.source_version);
  }
  const std::set<InodeId> recovered_files(step.recovered_files.begin(), step.recovered_files.end());
  ROWAN_RETURN_IF_ERROR(KeepVersionBeforeLoss(context, mirror, round, recovered_files));
  UpdateLostFiles(context, mirror, recovered_files);
  UpdateLostRanges(context, mirror, step.recovered_ranges);
  mirror.source_version = round.source_version;
  mirror.source_time = round.source_time;
  mirror.has_all_inode_fields = step.has_all_inode_fields;
  mirror.round.reset();
  // Otherwise a process that has seen the round unfinished could begin it again, from the previous version.
  ++mirror.epoch;
  volume.header.usage.quota_bytes = step.quota_bytes;
  volume.header.last_inode = std::max(volume.header.last_inode, step.last_inode);
  if (step.discards_changes) {
    // Only a revert gives its content back to an unlinked file that the round has linked, and that a host may have
    // open.
    BeginDiscardingStagedChanges(context);
  } else {
    ReplaceImportMarks(volume, step.unfinished_imports);
    PublishStagedChanges(context);
  }
  if (context.feature_version >= kFeatureVersion5) {
    volume.header.transactions.last_mirrored_version = volume.header.version;
  }
  if (step.is_last_round || (step.settings && context.feature_version >= kFeatureVersion6)) {
    SaveMirroredSettings(volume, step);
  }
  std::vector<std::string> skipped_names = UpdateMirroredSnapshots(context, round, step);
  ReleasePassedVersion(volume, round);
  return skipped_names;
}

}  // namespace

Result<std::vector<std::string>> ApplyMirrorStep(const OperationContext& context, uint64_t epoch,
                                                 const MirrorStep& step) {
  std::optional<Mirror>& mirror = context.volume.header.backup.mirror;
  if (!mirror || mirror->is_promoted) {
    return Status{ErrorCode::kNotPermitted,
                  mirror ? "the mirror has been promoted, and is never overwritten" : "the volume is not a mirror"};
  }
  if (const auto* begin = std::get_if<BeginMirrorRound>(&step)) {
    ROWAN_RETURN_IF_ERROR(BeginRound(context, *mirror, epoch, *begin));
  } else if (!mirror->round && epoch + 1 == mirror->epoch) {
    // The round of this epoch has finished, so the step is a duplicate.
  } else if (!mirror->round || epoch != mirror->epoch) {
    return MakeSupersededError(*mirror, epoch);
  } else if (const auto* changes = std::get_if<ApplyMirrorChanges>(&step)) {
    ROWAN_RETURN_IF_ERROR(ApplyChanges(context, *mirror->round, *changes));
  } else if (const auto* checkpoint = std::get_if<SaveMirrorCursor>(&step)) {
    ROWAN_RETURN_IF_ERROR(SaveCursor(*mirror->round, checkpoint->cursor));
  } else if (const auto* loss = std::get_if<MarkLostData>(&step)) {
    ROWAN_RETURN_IF_ERROR(RecordLostData(context.volume, *mirror, *loss));
  } else if (const auto* range = std::get_if<MarkLostRange>(&step)) {
    ROWAN_RETURN_IF_ERROR(RecordLostRange(context, *mirror, *mirror->round, *range));
  } else {
    return FinishRound(context, *mirror, *mirror->round, std::get<FinishMirrorRound>(step));
  }
  return std::vector<std::string>();
}

MirrorRound* FindMirrorRound(LiveVolume& volume, SessionId session) {
  std::optional<Mirror>& mirror = volume.header.backup.mirror;
  return mirror && mirror->round && mirror->round->session == session ? &*mirror->round : nullptr;
}

OperationResult ApplyMirrorWrite(const OperationContext& context, MirrorRound& round, const WriteData& write) {
  LiveVolume& volume = context.volume;
  const Extent extent{write.offset, write.payload.range};
  const ByteRange range{write.offset, extent.source.length};
  ROWAN_RETURN_IF_ERROR(ValidatePayload(volume, write.payload));
  ROWAN_RETURN_IF_ERROR(ValidateRange(range));
  Cached<Inode>& file = LoadOrCreateInode(context, write.inode);
  ExtentEditor(volume, file.value).ReplaceRange(range, {&extent, 1}, write.payload.object_size);
  file->attributes.size = std::max(file->attributes.size, extent.GetEndOffset());
  volume.SaveInode(file);
  round.copied_bytes += range.length;
  return MutationResult{.range = range};
}

Status PromoteMirror(const OperationContext& context) {
  std::optional<Mirror>& mirror = context.volume.header.backup.mirror;
  LiveVolume& volume = context.volume;
  if (BackupState& backup = volume.header.backup; backup.is_demoted || (backup.revert && backup.revert->is_demotion)) {
    if (backup.revert) return MakeError(ErrorCode::kBusy, "a demotion or a resync of the volume is in progress");
    backup.is_demoted = false;
    return {};
  }
  if (!mirror) {
    return MakeError(ErrorCode::kInvalidArgument, "the volume is not a mirror");
  }
  if (!mirror->source_version) {
    return MakeError(ErrorCode::kConflict, "the mirror has no complete version of its source yet");
  }
  if (!mirror->is_promoted && context.feature_version >= kFeatureVersion3) {
    const std::string name(kPromotionSnapshotName);
    std::ignore = DeleteNamedSnapshot(volume, {.name = name});
    AddNamedSnapshot(context, {.name = name, .creation_time = context.time, .source_version = mirror->source_version});
    volume.header.last_inode = volume.header.last_inode + kSkippedInodeCount;
    mirror->first_own_inode = volume.header.last_inode + 1;
  }
  mirror->is_promoted = true;
  if (const std::optional<MirrorRound> round = std::exchange(mirror->round, std::nullopt)) {
    ReleasePassedVersion(volume, *round);
    BeginDiscardingStagedChanges(context);
  }
  return {};
}

void RestoreLostRanges(const OperationContext& context, const RecordKey& key, const Chunk& chunk) {
  std::optional<Mirror>& mirror = context.volume.header.backup.mirror;
  if (!mirror || context.feature_version < kFeatureVersion4) return;
  for (const ChunkExtent& extent : chunk.extents) {
    if (extent.generation != kLostObjectGeneration) continue;
    const ByteRange range{key.index * kChunkBytes + extent.offset, extent.length};
    const auto contains_range = [&](const FileRange& lost) {
      return lost.inode == key.inode && lost.range.offset <= range.offset &&
             range.offset + range.length <= lost.range.offset + lost.range.length;
    };
    std::vector<FileRange>& ranges = mirror->lost_ranges;
    if (std::ranges::any_of(ranges, contains_range)) continue;
    // One lost range can span several chunks.
    const FileRange previous_part{key.inode, {range.offset - extent.object_offset, extent.object_offset}};
    if (!ranges.empty() && ranges.back() == previous_part) {
      ranges.back().range.length += range.length;
    } else {
      ranges.push_back({key.inode, range});
    }
  }
}

void LoadMirroredSettings(LiveVolume& volume, BackupStatus& status) {
  status.settings = LoadStored<MirroredSettings>(volume.store(), MakeSettingsKey(volume));
  auto commands = LoadStored<std::vector<std::string>>(volume.store(), volume.MakeKey(VolumeTable::kRecoveryCommands));
  status.has_recovery_commands = commands.has_value();
  if (commands) status.recovery_commands = *std::move(commands);
}

void DeleteMirroredSettings(LiveVolume& volume) {
  volume.store().Delete(volume.MakeKey(VolumeTable::kRecoveryCommands));
  volume.store().Delete(MakeSettingsKey(volume));
}

}  // namespace rowan::volume
