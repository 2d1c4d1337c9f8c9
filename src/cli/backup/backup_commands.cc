#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/backup/backup_status.h"
#include "cli/backup/recovery_plan.h"
#include "cli/commands.h"
#include "cli/volumes/snapshot_arguments.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 20ms;

Status DescribeVolumeError(const VolumeInfo& volume, const Status& error) {
  return error.ok() ? error : MakeError(error.code, "volume {:?}: {}", volume.name, error);
}

Result<BackupStatus> WaitForRevert(AdminClient& admin, const VolumeInfo& volume) {
  ProgressLine progress;
  PosixRuntime& runtime = admin.runtime();
  for (const TimePoint start_time = runtime.Now();; runtime.Run(runtime.Sleep(kPollInterval))) {
    Result<BackupStatus> status = admin.CallVolume(GetBackupStatusRequest{volume.group, volume.id});
    if (!status.ok()) {
      return MakeError(status.code(), "{}; the cluster completes the change by itself: see `rowan volume show {}`",
                       status.status(), volume.name);
    }
    if (!status->is_reverting) {
      return status;
    }
    progress.Update(fmt::format("Reverting {}: {:.0f} s", volume.name, ConvertToSeconds(runtime.Now() - start_time)));
  }
}

struct RevertArguments {
  SnapshotArguments snapshot;
  bool is_confirmed = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", snapshot.reference, "The volume, or NAME@SNAPSHOT");
    command.AddParameter("[SNAPSHOT]", snapshot.name, "The snapshot whose content the volume gets");
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
  }
};

// A path grant names its directory by the inode number. In a snapshot from before a forced resync, that number can
// belong to another directory.
Status CheckPathGrantsKeepDirectories(AdminClient& admin, const VolumeInfo& volume, const std::string& snapshot_name) {
  for (const Grant& grant : std::vector(admin.topology().grants)) {
    if (grant.tree_volume != volume.id) continue;
    ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(volume, ListSnapshotsQuery()));
    const auto snapshot = std::ranges::find(snapshots, snapshot_name, &SnapshotInfo::name);
    if (snapshot == snapshots.end()) return {};  // The shard reports it.
    ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
    ViewReader reader(*pool, {volume.id, snapshot->version});
    const GetAttributesQuery query{grant.tree_root};
    const Result<Attributes> past = admin.runtime().Run(reader.RunQuery(query));
    const Result<Attributes> live = past.ok() ? admin.RunVolumeQuery(volume, query) : past;
    if (live.code() == ErrorCode::kStale) continue;
    ROWAN_RETURN_IF_ERROR(live);
    if (past->creation_stamp != live->creation_stamp) {
      return MakeError(ErrorCode::kConflict,
                       "the grant of {} for {:?} would lead to another directory of snapshot {:?}; revoke it first",
                       grant.client_name, grant.target_name, snapshot_name);
    }
  }
  return {};
}

Status RunRevert(const GlobalOptions& options, const RevertArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string name, arguments.snapshot.GetSnapshotName());
  if (name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "SNAPSHOT is required; `rowan snapshot list {}` has the names",
                     arguments.snapshot.reference.volume_name);
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.snapshot.reference.volume_name));
  ROWAN_RETURN_IF_ERROR(CheckPathGrantsKeepDirectories(*admin, volume, name));
  ROWAN_RETURN_IF_ERROR(ConfirmAction(fmt::format("Revert all of volume {} to snapshot {}?{}", volume.name, name,
                                                  volume.is_block ? " Unmount any file system on it first." : ""),
                                      arguments.is_confirmed));
  const std::string backup_name = "before-revert-" + MakeDefaultSnapshotName(admin->runtime().GetWallTime());
  const RevertVolumeRequest request{volume.group, volume.id, name, backup_name, admin->CreateRequestId()};
  ROWAN_RETURN_IF_ERROR(DescribeVolumeError(volume, admin->CallVolume(request).status()));
  ROWAN_ASSIGN_OR_RETURN(const BackupStatus status, WaitForRevert(*admin, volume));
  PrintResult(options,
              {{"name", volume.name},
               {"snapshot", name},
               {"version", status.version.value()},
               {"backup_snapshot", backup_name}},
              fmt::format("Reverted {0} to snapshot {1}. Its previous content is the snapshot {0}@{2}.", volume.name,
                          name, backup_name));
  return {};
}

struct VolumeArguments {
  std::string name;

  void Declare(Command& command) { command.AddParameter("NAME", name, "The volume"); }
};

Status RunDemote(const GlobalOptions& options, const VolumeArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
  const DemoteVolumeRequest request{volume.group, volume.id, admin->CreateRequestId()};
  ROWAN_RETURN_IF_ERROR(DescribeVolumeError(volume, admin->CallVolume(request).status()));
  ROWAN_ASSIGN_OR_RETURN(const BackupStatus status, WaitForRevert(*admin, volume));
  PrintResult(options, {{"name", volume.name}, {"version", status.version.value()}},
              fmt::format("Volume {0} is read-only. `rowan volume promote {0}` undoes this.", volume.name));
  return {};
}

Status RunPromote(const GlobalOptions& options, const VolumeArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
  ROWAN_ASSIGN_OR_RETURN(const BackupStatus previous,
                         admin->CallVolume(GetBackupStatusRequest{volume.group, volume.id}));
  const PromoteMirrorRequest request{volume.group, volume.id, admin->CreateRequestId()};
  ROWAN_RETURN_IF_ERROR(DescribeVolumeError(volume, admin->CallVolume(request).status()));
  ROWAN_ASSIGN_OR_RETURN(BackupStatus status, WaitForRevert(*admin, volume));
  // Undoing a demotion is no failover: the source and the commands of an earlier promotion are obsolete.
  if (previous.is_demoted) status = {};
  const MirrorStatus mirror = status.mirror.value_or(MirrorStatus());
  const bool is_repeated = previous.mirror && previous.mirror->is_promoted;
  ROWAN_ASSIGN_OR_RETURN(const std::vector<std::string> commands, PlanRecovery(*admin, volume, status, is_repeated));
  std::string text = fmt::format("Volume {} is writable.", volume.name);
  if (status.mirror) {
    text += fmt::format(" It continues from version {} of its source, from {}.", mirror.source_version,
                        FormatTime(mirror.source_time));
  }
  if (!commands.empty()) {
    text += fmt::format("\nThese commands bring back its grants and channels:\n{}", fmt::join(commands, "\n"));
  }
  PrintResult(options,
              {{"name", volume.name},
               {"source_version", mirror.source_version.value()},
               {"source_time", FormatTime(mirror.source_time)},
               {"recovery_commands", commands}},
              text);
  return {};
}

struct ScheduleArguments {
  std::string volume_name;
  std::optional<Duration> interval;
  std::optional<uint32_t> keep_count;
  bool is_off = false;

  void Declare(Command& command) {
    command.AddParameter("VOLUME", volume_name, "The volume; without an option, its schedule is shown");
    command.AddParameter("--every DURATION", interval, "Such as 1h or 1d, counted from midnight UTC; at least 1s");
    command.AddParameter("--keep COUNT", keep_count, "How many scheduled snapshots to keep, from 1 to 4096");
    command.AddFlag("--off", is_off, "End the schedule; its snapshots stay");
  }
};

Status RunSchedule(const GlobalOptions& options, const ScheduleArguments& arguments) {
  if (arguments.interval.has_value() != arguments.keep_count.has_value() || (arguments.interval && arguments.is_off)) {
    return MakeError(ErrorCode::kInvalidArgument, "pass both --every and --keep, or only --off");
  }
  if (arguments.keep_count == 0U) {
    return MakeError(ErrorCode::kInvalidArgument, "--keep: the count must not be 0; --off ends the schedule");
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.volume_name));
  if (arguments.interval || arguments.is_off) {
    const SetSnapshotScheduleRequest request{volume.group, volume.id, arguments.interval.value_or(Duration()),
                                             arguments.keep_count.value_or(0), admin->CreateRequestId()};
    ROWAN_RETURN_IF_ERROR(DescribeVolumeError(volume, admin->CallVolume(request).status()));
  }
  ROWAN_ASSIGN_OR_RETURN(const auto status, admin->CallVolume(GetBackupStatusRequest{volume.group, volume.id}));
  PrintResult(options,
              {{"volume", volume.name},
               {"interval_seconds", ConvertToSeconds(status.snapshot_interval)},
               {"keep_count", status.snapshot_keep_count}},
              status.snapshot_keep_count > 0
                  ? fmt::format("Volume {} takes a snapshot {}.", volume.name, DescribeSchedule(status))
                  : fmt::format("Volume {} has no snapshot schedule.", volume.name));
  return {};
}

}  // namespace

void AddBackupCommands(Command& root) {
  Command& volume = root.AddGroup("volume", "");
  volume.AddCommand("revert", "Give a volume the content of a snapshot; what it replaces becomes another", RunRevert);
  volume.AddCommand(
      "promote", "Make a mirror or a demoted volume writable; `rowan mirror` can then no longer update it", RunPromote);
  volume.AddCommand("demote", "Save a volume's buffered writes and make it read-only, before its mirror takes over",
                    RunDemote);
  root.AddGroup("snapshot", "").AddCommand("schedule", "Have the cluster take and expire snapshots", RunSchedule);
}

}  // namespace rowan
