#include "volume/backup/shard_backups.h"

#include "volume/backup/mirror_snapshots.h"
#include "volume/backup/mirror_source.h"
#include "volume/backup/mirror_target.h"
#include "volume/backup/revert.h"
#include "volume/backup/snapshot_schedule.h"
#include "volume/branch/merge_size.h"
#include "volume/operations/snapshots.h"
#include "volume/shard/live_shard.h"

namespace rowan::volume {
namespace {

MirrorStatus MakeMirrorStatus(const Mirror& mirror) {
  MirrorRound round = mirror.round.value_or(MirrorRound());
  return {mirror.source_volume,
          mirror.is_promoted,
          mirror.source_version,
          mirror.source_time,
          mirror.epoch,
          round.source_version,
          std::move(round.cursor),
          round.copied_bytes,
          round.min_finish_version,
          round.staged_version,
          mirror.first_own_inode,
          mirror.lost_offsets,
          mirror.lost_ranges,
          mirror.has_all_inode_fields};
}

}  // namespace

Result<Empty> ApplyBackupCommand(const OperationContext& context, const SetSnapshotScheduleCommand& command) {
  return ConvertToResult(SetSnapshotSchedule(context, command.interval, command.keep_count));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const TakeScheduledSnapshotCommand& /*command*/) {
  return ConvertToResult(TakeScheduledSnapshot(context));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const PurgeSnapshotCommand& command) {
  return ConvertToResult(PurgeDeletedSnapshot(context.volume, command.name));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const RevertVolumeCommand& command) {
  return ConvertToResult(BeginRevert(context.volume, command.name, command.backup_name));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const AdvanceRevertCommand& command) {
  return ConvertToResult(AdvanceRevert(context, command.phase, command.record_count));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const PromoteMirrorCommand& /*command*/) {
  return ConvertToResult(PromoteMirror(context));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const DemoteVolumeCommand& /*command*/) {
  return ConvertToResult(BeginDemotion(context.volume));
}

Result<Empty> ApplyBackupCommand(const OperationContext& context, const ResyncVolumeCommand& command) {
  return ConvertToResult(BeginResync(context.volume, command.history, command.backup_name));
}

Result<std::vector<std::string>> ApplyBackupCommand(const OperationContext& context,
                                                    const UpdateMirrorCommand& command) {
  return ApplyMirrorStep(context, command.epoch, command.step);
}

size_t ShardBackups::TouchRecords(const AdvanceRevertCommand& command) {
  shard_.cache.Trim();
  const Result<LiveVolume*> volume = shard_.FindVolume(command.volume);
  return volume.ok() ? TouchRevertStep(**volume, command.record_count) : 0;
}

const BackupState* ShardBackups::FindState(VolumeId id) {
  const auto found = shard_.volumes.find(id);
  return found != shard_.volumes.end() ? &found->second.header.backup : nullptr;
}

Version ShardBackups::FindRevertTarget(const RevertVolumeCommand& command) {
  const Result<LiveVolume*> volume = shard_.FindVolume(command.volume);
  if (!volume.ok() || (*volume)->header.backup.revert || FindNamedSnapshot(**volume, command.backup_name)) {
    return Version();
  }
  return FindNamedSnapshot(**volume, command.name).value_or(NamedSnapshot()).version;
}

SizePage ShardBackups::MeasureRevert(VolumeId id, Version target, const std::string& cursor) {
  const Result<LiveVolume*> volume = shard_.FindVolume(id);
  return volume.ok() ? MeasureRestoredRecords(**volume, target, cursor) : SizePage();
}

Result<BackupStatus> ShardBackups::AnswerRequest(const GetBackupStatusRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  const BackupState& state = volume->header.backup;
  const SnapshotSchedule schedule = state.schedule.value_or(SnapshotSchedule());
  BackupStatus status{volume->GetVisibleVersion(), schedule.interval, schedule.keep_count, state.revert.has_value()};
  if (state.mirror) {
    status.mirror = MakeMirrorStatus(*state.mirror);
    LoadMirroredSettings(*volume, status);
    status.snapshot_sources = LoadSnapshotSources(*volume);
    status.copied_versions = LoadLocalVersions(*volume);
    std::ranges::copy(ListPassedSnapshots(*volume), std::back_inserter(status.composite_snapshots));
  }
  if (const Version version = request.probed_version) {
    status.had_probed_version = version <= volume->header.version &&
                                !volume->header.version_history.WasSkipped(volume->store(), request.volume, version);
  }
  status.is_demoted = state.is_demoted;
  status.last_inode = volume->header.last_inode;
  for (const auto& [version, composite] : volume->header.map.history.composites) {
    status.composite_snapshots.push_back(version);
  }
  return status;
}

Result<std::map<VolumeId, MirrorStatus>> ShardBackups::AnswerRequest(const ListMirrorsRequest& /*request*/) {
  std::map<VolumeId, MirrorStatus> mirrors;
  for (const auto& [id, volume] : shard_.volumes) {
    if (const std::optional<Mirror>& mirror = volume.header.backup.mirror; mirror && !mirror->is_promoted) {
      mirrors[id] = MakeMirrorStatus(*mirror);
    }
  }
  return mirrors;
}

Result<MirrorPage> ShardBackups::AnswerRequest(const ReadMirrorPageRequest& request) {
  shard_.cache.Trim();
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  return ReadMirrorPage(volume->map, request, shard_.options.page_record_count);
}

}  // namespace rowan::volume
