#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/backup/backup_status.h"
#include "cli/backup/obsolete_settings.h"
#include "cli/commands.h"
#include "cli/volumes/snapshot_arguments.h"
#include "cluster/grant_rules.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/release_admin.h"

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

Status RunRevert(const GlobalOptions& options, const RevertArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string name, arguments.snapshot.GetSnapshotName());
  if (name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "SNAPSHOT is required; `rowan snapshot list {}` has the names",
                     arguments.snapshot.reference.volume_name);
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.snapshot.reference.volume_name));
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

enum class SnapshotState : uint8_t { kAbsent, kFinished, kUnfinished };

// `reference` is VOLUME@SNAPSHOT, and names the copy of a release of `channel`. Any other snapshot may have that name:
// one that was taken of the mirror, or one of a volume that is no mirror.
Result<SnapshotState> GetSnapshotState(AdminClient& admin, const std::string& channel, const std::string& reference) {
  const std::pair<std::string, std::string> names = absl::StrSplit(reference, '@');
  const Result<VolumeInfo> volume = admin.FindVolume(names.first);
  if (volume.code() == ErrorCode::kNotFound) return SnapshotState::kAbsent;
  ROWAN_RETURN_IF_ERROR(volume);
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(*volume, ListSnapshotsQuery()));
  const auto snapshot = std::ranges::find(snapshots, names.second, &SnapshotInfo::name);
  if (snapshot == snapshots.end()) return SnapshotState::kAbsent;
  ROWAN_ASSIGN_OR_RETURN(BackupStatus status, admin.CallVolume(GetBackupStatusRequest{volume->group, volume->id}));
  const Version source_version = ParseMirroredReleaseVersion(channel, names.second);
  // For its last version, a promoted mirror lists the snapshot of the promotion.
  const bool is_unlisted =
      status.mirror && status.mirror->is_promoted && status.mirror->source_version == source_version;
  if (!is_unlisted && status.copied_versions[source_version] != snapshot->version) return SnapshotState::kAbsent;
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
  ViewReader reader(*pool, {volume->id, snapshot->version});
  ROWAN_ASSIGN_OR_RETURN(const UnfinishedPage page, admin.runtime().Run(reader.RunQuery(ListUnfinishedQuery())));
  return page.files.empty() ? SnapshotState::kFinished : SnapshotState::kUnfinished;
}

// Turns the commands of a channel into shell comments if this cluster lacks one of its snapshots, because another of
// its volumes was not mirrored, or not up to that release. Gives a publish or a grant the options that it needs here.
Status AdaptRecoveryCommands(AdminClient& admin, std::vector<std::string>& commands) {
  std::map<std::string, std::string> missing_snapshots;  // By channel.
  for (std::string& command : commands) {
    if (!IsValidRecoveryCommand(command)) {
      command = fmt::format("# Not a recovery command: {:?}", command);
      continue;
    }
    const std::vector<std::string> words = absl::StrSplit(command, ' ');
    // The source had this grant, whatever its client may read of this cluster's own last release.
    if (const std::optional<Grant> grant = ParseGrantCommand(command); grant && grant->may_publish) {
      ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest()));
      const auto is_covered = [&](const ChannelOverview& channel) {
        return channel.current && CoversTarget(*grant, channel.name);
      };
      if (std::ranges::any_of(channels, is_covered)) command += " --force";
    }
    if (words[1] != "release") continue;
    const std::string& channel = words[3];
    bool has_unfinished_files = false;
    for (const std::string& word : words) {
      if (word.find('@') == std::string::npos) continue;
      ROWAN_ASSIGN_OR_RETURN(const SnapshotState state, GetSnapshotState(admin, channel, word));
      if (state == SnapshotState::kAbsent) missing_snapshots[channel] = word;
      has_unfinished_files |= state == SnapshotState::kUnfinished;
    }
    if (!has_unfinished_files && command.ends_with(kAllowUnfinishedSuffix)) {
      command.resize(command.size() - kAllowUnfinishedSuffix.size());
    }
    if (words[2] == "publish") {
      ROWAN_ASSIGN_OR_RETURN(const std::string options, FormatDropOptions(admin, channel, words));
      command += options;
    }
    if (missing_snapshots.contains(channel)) {
      command = fmt::format("# This cluster lacks {}: {}", missing_snapshots[channel], command);
    }
  }
  return {};
}

Result<bool> HasAllSnapshots(AdminClient& admin, const std::string& publish_command) {
  std::vector<std::string> commands{publish_command};
  ROWAN_RETURN_IF_ERROR(AdaptRecoveryCommands(admin, commands));
  return !commands.front().starts_with('#');
}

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
  std::vector<std::string>& commands = status.recovery_commands;
  std::vector<std::string> removals;
  const MirrorStatus mirror = status.mirror.value_or(MirrorStatus());
  NewerMirrors newer_mirrors;
  if (status.has_recovery_commands || !commands.empty()) {
    const bool is_repeated = previous.mirror && previous.mirror->is_promoted;
    ROWAN_ASSIGN_OR_RETURN(newer_mirrors, NewerMirrors::Fetch(*admin, volume.id, ExtractCommandOrigin(commands),
                                                              mirror.source_time, is_repeated));
  }
  if (status.has_recovery_commands) {
    ROWAN_ASSIGN_OR_RETURN(removals, ListRemovalCommands(*admin, volume, commands, newer_mirrors));
  }
  ROWAN_ASSIGN_OR_RETURN(std::vector<std::string> objections,
                         newer_mirrors.ListObjections(
                             commands, [&](const std::string& command) { return HasAllSnapshots(*admin, command); }));
  ROWAN_RETURN_IF_ERROR(AddObjectionsToReducedGrants(*admin, volume, commands, newer_mirrors, objections));
  ROWAN_RETURN_IF_ERROR(AdaptRecoveryCommands(*admin, commands));
  for (size_t index = 0; index < commands.size(); ++index) {
    if (!objections[index].empty() && !commands[index].starts_with('#')) {
      commands[index] = fmt::format("# {}: {}", objections[index], commands[index]);
    }
  }
  commands.insert(commands.begin(), removals.begin(), removals.end());
  std::string text = fmt::format("Volume {} is writable.", volume.name);
  if (status.mirror) {
    text += fmt::format(" It continues from version {} of its source, from {}.", mirror.source_version,
                        FormatTime(mirror.source_time));
  }
  if (!status.recovery_commands.empty()) {
    text += fmt::format("\nThese commands bring back its grants and channels:\n{}",
                        fmt::join(status.recovery_commands, "\n"));
  }
  PrintResult(options,
              {{"name", volume.name},
               {"source_version", mirror.source_version.value()},
               {"source_time", FormatTime(mirror.source_time)},
               {"recovery_commands", status.recovery_commands}},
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
