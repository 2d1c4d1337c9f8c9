// A shard's reverts, scheduled snapshots and mirrors: their log entries, and the reads of their applied state.
#pragma once

#include "volume/backup/backup_commands.h"
#include "volume/map/size_page.h"

namespace rowan::volume {

struct LiveShard;
struct OperationContext;

// `context.volume` is the volume of the command.
Result<Empty> ApplyBackupCommand(const OperationContext& context, const SetSnapshotScheduleCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const TakeScheduledSnapshotCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const PurgeSnapshotCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const RevertVolumeCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const AdvanceRevertCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const PromoteMirrorCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const DemoteVolumeCommand& command);
Result<Empty> ApplyBackupCommand(const OperationContext& context, const ResyncVolumeCommand& command);
Result<std::vector<std::string>> ApplyBackupCommand(const OperationContext& context,
                                                    const UpdateMirrorCommand& command);

template <typename T>
concept BackupCommand =
    requires(const OperationContext& context, const T& command) { ApplyBackupCommand(context, command); };

// The conventions are those of ShardQueries.
class ShardBackups {
 public:
  explicit ShardBackups(LiveShard& shard) : shard_(shard) {}

  // Null if the shard does not serve the volume `id`. Reads only memory.
  const BackupState* FindState(VolumeId id);
  // The snapshot to which `command` would begin a revert. Version() if it would fail, or has applied before.
  Version FindRevertTarget(const RevertVolumeCommand& command);
  // As MeasureRestoredRecords. Empty if the shard does not serve the volume `id`.
  SizePage MeasureRevert(VolumeId id, Version target, const std::string& cursor);
  // As TouchRevertStep.
  size_t TouchRecords(const AdvanceRevertCommand& command);
  Result<BackupStatus> AnswerRequest(const GetBackupStatusRequest& request);
  Result<std::map<VolumeId, MirrorStatus>> AnswerRequest(const ListMirrorsRequest& request);
  Result<MirrorPage> AnswerRequest(const ReadMirrorPageRequest& request);

 private:
  LiveShard& shard_;
};

}  // namespace rowan::volume
