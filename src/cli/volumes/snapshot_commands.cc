#include <nlohmann/json.hpp>

#include "admin/delegable_client.h"
#include "cli/backup/backup_status.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/volumes/snapshot_arguments.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {
namespace {

Json ConvertToJson(const VolumeInfo& volume, const SnapshotInfo& snapshot) {
  return {{"volume", volume.name},
          {"name", snapshot.name},
          {"version", snapshot.version.value()},
          {"creation_time", FormatTime(snapshot.creation_time)}};
}

Status RunCreate(const GlobalOptions& options, const SnapshotArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(std::string name, arguments.GetSnapshotName());
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.reference.volume_name));
  if (name.empty()) name = MakeDefaultSnapshotName(admin->runtime().GetWallTime());
  const CreateSnapshotRequest request{volume.group, volume.id, name, admin->CreateRequestId()};
  ROWAN_ASSIGN_OR_RETURN(const SnapshotInfo snapshot, CallDelegable(*admin, request));
  PrintResult(options, ConvertToJson(volume, snapshot), fmt::format("Created snapshot {}@{}.", volume.name, name));
  return {};
}

struct ListArguments {
  std::string volume_name;
  bool lists_deleted = false;

  void Declare(Command& command) {
    command.AddParameter("VOLUME", volume_name, "The volume");
    command.AddFlag("--deleted", lists_deleted, "List the deleted snapshots that can still be restored");
  }
};

Status RunList(const GlobalOptions& options, const ListArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.volume_name));
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots,
                         admin->RunVolumeQuery(volume, ListSnapshotsQuery{arguments.lists_deleted}));
  Json json = Json::array();
  Table table{{"NAME", "VERSION", "CREATED", arguments.lists_deleted ? "DELETED" : ""}};
  for (const SnapshotInfo& snapshot : snapshots) {
    if (IsHiddenSnapshotName(snapshot.name)) continue;
    const std::string deletion_time = arguments.lists_deleted ? FormatTime(snapshot.deletion_time) : "";
    Json& entry = json.emplace_back(ConvertToJson(volume, snapshot));
    if (arguments.lists_deleted) entry["deletion_time"] = deletion_time;
    table.push_back(
        {snapshot.name, std::to_string(snapshot.version.value()), FormatTime(snapshot.creation_time), deletion_time});
  }
  PrintResult(options, json, FormatTable(table) + DescribeMirrorSnapshots(volume.name, snapshots));
  return {};
}

// A name can belong to one live and one deleted snapshot of a volume.
struct NamedSnapshots {
  VolumeInfo volume;
  std::string name;
  std::optional<SnapshotInfo> live;
  std::optional<SnapshotInfo> deleted;

  std::string GetReference() const { return fmt::format("{}@{}", volume.name, name); }
};

Result<NamedSnapshots> FindSnapshots(AdminClient& admin, const SnapshotArguments& arguments) {
  NamedSnapshots found;
  ROWAN_ASSIGN_OR_RETURN(found.name, arguments.GetSnapshotName());
  if (found.name.empty()) return MakeError(ErrorCode::kInvalidArgument, "the snapshot's NAME is required");
  ROWAN_ASSIGN_OR_RETURN(found.volume, admin.FindVolume(arguments.reference.volume_name));
  for (const bool is_deleted : {false, true}) {
    ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(found.volume, ListSnapshotsQuery{is_deleted}));
    const auto snapshot = std::ranges::find(snapshots, found.name, &SnapshotInfo::name);
    if (snapshot != snapshots.end()) (is_deleted ? found.deleted : found.live) = *snapshot;
  }
  return found;
}

// Asks `question`, and then checks that the name has not passed to another snapshot or volume meanwhile.
Status ConfirmChange(AdminClient& admin, const SnapshotArguments& arguments, const NamedSnapshots& expected,
                     const std::string& question, bool is_confirmed) {
  ROWAN_RETURN_IF_ERROR(ConfirmAction(question, is_confirmed));
  ROWAN_ASSIGN_OR_RETURN(const NamedSnapshots actual, FindSnapshots(admin, arguments));
  const auto get_identity = [](const NamedSnapshots& snapshots) {
    return std::tuple(snapshots.volume.id, snapshots.live.value_or(SnapshotInfo()).version,
                      snapshots.deleted.value_or(SnapshotInfo()).version);
  };
  if (get_identity(actual) == get_identity(expected)) return {};
  return MakeError(ErrorCode::kConflict, "snapshot {} has changed since the command began", expected.GetReference());
}

Status SetDeleted(AdminClient& admin, const NamedSnapshots& snapshots, bool is_deleted) {
  const VolumeInfo& volume = snapshots.volume;
  const SetSnapshotDeletedRequest request{volume.group, volume.id, snapshots.name, admin.CreateRequestId(), is_deleted};
  return CallDelegable(admin, request).status();
}

Status PurgeLiveSnapshot(AdminClient& admin, const NamedSnapshots& snapshots) {
  const VolumeInfo& volume = snapshots.volume;
  const RequestId request_id = admin.CreateRequestId();
  return admin.CallVolume(DeleteSnapshotRequest{volume.group, volume.id, snapshots.name, request_id}).status();
}

struct DeleteArguments {
  SnapshotArguments snapshot;
  bool is_confirmed = false;
  bool is_permanent = false;
  bool is_forced = false;

  void Declare(Command& command) {
    snapshot.Declare(command);
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
    command.AddFlag("--purge", is_permanent, "Free its space now instead of after a day; it cannot be restored");
    command.AddFlag("--force", is_forced, "Purge the live snapshot even if a deleted one has the same name");
  }
};

Status RunDelete(const GlobalOptions& options, const DeleteArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin,
                         arguments.is_permanent ? AdminClient::Open(options) : OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const NamedSnapshots snapshots, FindSnapshots(*admin, arguments.snapshot));
  const std::string reference = snapshots.GetReference();
  const bool is_permanent = arguments.is_permanent;
  if (!snapshots.live) {
    return MakeError(ErrorCode::kNotFound, "volume {:?} has no snapshot {:?}{}", snapshots.volume.name, snapshots.name,
                     is_permanent && snapshots.deleted ? "; `rowan snapshot purge` purges the deleted one" : "");
  }
  if (is_permanent && snapshots.deleted && !arguments.is_forced) {
    return MakeError(ErrorCode::kConflict,
                     "{:?} names both a live and a deleted snapshot; --force purges the live one, and `rowan snapshot "
                     "purge` the deleted one",
                     reference);
  }
  ROWAN_RETURN_IF_ERROR(ConfirmChange(
      *admin, arguments.snapshot, snapshots,
      fmt::format("Delete snapshot {}{}?", reference, is_permanent ? " permanently" : ""), arguments.is_confirmed));
  ROWAN_RETURN_IF_ERROR(is_permanent ? PurgeLiveSnapshot(*admin, snapshots)
                                     : SetDeleted(*admin, snapshots, /*is_deleted=*/true));
  std::string text = fmt::format("Deleted snapshot {} permanently.", reference);
  if (!is_permanent) {
    text = fmt::format(
        "Deleted snapshot {0}. For one day, `rowan snapshot restore {0}` undoes this.{1}", reference,
        snapshots.deleted
            ? " The earlier deleted snapshot of that name was renamed; `rowan snapshot list --deleted` shows it."
            : "");
  }
  PrintResult(options, {{"volume", snapshots.volume.name}, {"name", snapshots.name}, {"restorable", !is_permanent}},
              text);
  return {};
}

Result<NamedSnapshots> FindDeletedSnapshot(AdminClient& admin, const SnapshotArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(NamedSnapshots snapshots, FindSnapshots(admin, arguments));
  if (snapshots.deleted) return snapshots;
  return MakeError(ErrorCode::kNotFound, "volume {:?} has no deleted snapshot {:?}", snapshots.volume.name,
                   snapshots.name);
}

struct PurgeArguments {
  SnapshotArguments snapshot;
  bool is_confirmed = false;

  void Declare(Command& command) {
    snapshot.Declare(command);
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
  }
};

Status RunPurge(const GlobalOptions& options, const PurgeArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const NamedSnapshots snapshots, FindDeletedSnapshot(*admin, arguments.snapshot));
  const std::string reference = snapshots.GetReference();
  ROWAN_RETURN_IF_ERROR(ConfirmChange(*admin, arguments.snapshot, snapshots,
                                      fmt::format("Purge the deleted snapshot {}?", reference),
                                      arguments.is_confirmed));
  const VolumeInfo& volume = snapshots.volume;
  ROWAN_RETURN_IF_ERROR(
      admin->CallVolume(PurgeSnapshotRequest{volume.group, volume.id, snapshots.name, admin->CreateRequestId()}));
  PrintResult(options, {{"volume", volume.name}, {"name", snapshots.name}},
              fmt::format("Purged the deleted snapshot {}.", reference));
  return {};
}

Status RunRestore(const GlobalOptions& options, const SnapshotArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const NamedSnapshots snapshots, FindDeletedSnapshot(*admin, arguments));
  ROWAN_RETURN_IF_ERROR(SetDeleted(*admin, snapshots, /*is_deleted=*/false));
  PrintResult(options, {{"volume", snapshots.volume.name}, {"name", snapshots.name}},
              fmt::format("Restored snapshot {}.", snapshots.GetReference()));
  return {};
}

}  // namespace

void AddSnapshotCommands(Command& root) {
  Command& group = root.AddGroup("snapshot", "Manage snapshots of a volume");
  group.AddCommand("create", "Create a snapshot; its default name is the time", RunCreate);
  group.AddCommand("list", "List a volume's snapshots, oldest first", RunList);
  group.AddCommand("delete", "Delete a snapshot; its mounts and exports continue", RunDelete);
  group.AddCommand("purge", "Free the space of a deleted snapshot now", RunPurge);
  group.AddCommand("restore", "Restore a snapshot that was deleted within the last day", RunRestore);
}

}  // namespace rowan
