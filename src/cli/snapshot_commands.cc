#include <nlohmann/json.hpp>

#include "admin/admin_session.h"
#include "catalog/names.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/volume_reference.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

Json ConvertToJson(const VolumeInfo& volume, const SnapshotInfo& snapshot) {
  return {{"volume", volume.name},
          {"name", snapshot.name},
          {"version", snapshot.version.value()},
          {"creation_time", FormatTime(snapshot.creation_time)}};
}

// VOLUME NAME, or VOLUME@NAME.
struct SnapshotArguments {
  VolumeReference reference;
  std::string name;

  void Declare(Command& command) {
    command.AddParameter("VOLUME", reference, "The volume, or VOLUME@NAME");
    command.AddParameter("[NAME]", name, "The snapshot");
  }

  // Empty if neither form names a snapshot. A valid name has no '/', and so is not one of a release's snapshots.
  Result<std::string> GetSnapshotName() const {
    if (name.empty()) return reference.snapshot_name;
    if (!reference.snapshot_name.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "two snapshot names: {:?} and {:?}", reference.snapshot_name, name);
    }
    ROWAN_RETURN_IF_ERROR(ValidateName("snapshot", name));
    return name;
  }
};

std::string CreateDefaultName(WallTime now) {
  std::string name = FormatTime(now);
  std::erase(name, ':');
  return name.insert(name.size() - 1, fmt::format(".{:03}", now / 1ms % 1000));
}

Status RunCreate(const GlobalOptions& options, const SnapshotArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(std::string name, arguments.GetSnapshotName());
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, session->FindVolume(arguments.reference.volume_name));
  if (name.empty()) name = CreateDefaultName(session->runtime().GetWallTime());
  const CreateSnapshotRequest request{volume.group, volume.id, name, session->CreateRequestId()};
  ROWAN_ASSIGN_OR_RETURN(const SnapshotInfo snapshot, session->CallShard(request));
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
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, session->FindVolume(arguments.volume_name));
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, session->AskVolume(volume, ListSnapshotsQuery{arguments.lists_deleted}));
  Json json = Json::array();
  Table table{{"NAME", "VERSION", "CREATED", arguments.lists_deleted ? "DELETED" : ""}};
  for (const SnapshotInfo& snapshot : snapshots) {
    if (snapshot.name.find('/') != std::string::npos) continue;  // Belongs to a release.
    const std::string deletion_time = arguments.lists_deleted ? FormatTime(snapshot.deletion_time) : "";
    Json& entry = json.emplace_back(ConvertToJson(volume, snapshot));
    if (arguments.lists_deleted) entry["deletion_time"] = deletion_time;
    table.push_back(
        {snapshot.name, std::to_string(snapshot.version.value()), FormatTime(snapshot.creation_time), deletion_time});
  }
  PrintResult(options, json, FormatTable(table));
  return {};
}

// The request that deletes or restores the snapshot that `arguments` name.
Result<SetSnapshotDeletedRequest> PrepareChange(AdminSession& session, const SnapshotArguments& arguments,
                                                bool is_deletion) {
  ROWAN_ASSIGN_OR_RETURN(const std::string name, arguments.GetSnapshotName());
  if (name.empty()) return MakeError(ErrorCode::kInvalidArgument, "the snapshot's NAME is required");
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, session.FindVolume(arguments.reference.volume_name));
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, session.AskVolume(volume, ListSnapshotsQuery{!is_deletion}));
  if (std::ranges::find(snapshots, name, &SnapshotInfo::name) == snapshots.end()) {
    return MakeError(ErrorCode::kNotFound, "volume {:?} has no {}snapshot {:?}", volume.name,
                     is_deletion ? "" : "deleted ", name);
  }
  return SetSnapshotDeletedRequest{volume.group, volume.id, name, session.CreateRequestId(), is_deletion};
}

struct DeleteArguments {
  SnapshotArguments snapshot;
  bool is_confirmed = false;
  bool is_permanent = false;

  void Declare(Command& command) {
    snapshot.Declare(command);
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
    command.AddFlag("--purge", is_permanent, "Free its space now instead of after a day; it cannot be restored");
  }
};

Status RunDelete(const GlobalOptions& options, const DeleteArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto request, PrepareChange(*session, arguments.snapshot, /*is_deletion=*/true));
  const std::string& volume_name = arguments.snapshot.reference.volume_name;
  const std::string reference = fmt::format("{}@{}", volume_name, request.name);
  const bool is_permanent = arguments.is_permanent;
  ROWAN_RETURN_IF_ERROR(ConfirmAction(
      fmt::format("Delete snapshot {}{}?", reference, is_permanent ? " permanently" : ""), arguments.is_confirmed));
  ROWAN_RETURN_IF_ERROR(is_permanent ? session->CallShard(DeleteSnapshotRequest{request.group, request.volume,
                                                                                request.name, request.request_id})
                                     : session->CallShard(request));
  PrintResult(
      options, {{"volume", volume_name}, {"name", request.name}, {"restorable", !is_permanent}},
      is_permanent
          ? fmt::format("Deleted snapshot {} permanently.", reference)
          : fmt::format(
                "Deleted snapshot {0}. For one day, or until `rowan gc`, `rowan snapshot restore {0}` undoes this.",
                reference));
  return {};
}

Status RunRestore(const GlobalOptions& options, const SnapshotArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto request, PrepareChange(*session, arguments, /*is_deletion=*/false));
  ROWAN_RETURN_IF_ERROR(session->CallShard(request));
  const std::string& volume_name = arguments.reference.volume_name;
  PrintResult(options, {{"volume", volume_name}, {"name", request.name}},
              fmt::format("Restored snapshot {}@{}.", volume_name, request.name));
  return {};
}

}  // namespace

void AddSnapshotCommands(Command& root) {
  Command& group = root.AddGroup("snapshot", "Manage snapshots of a volume");
  group.AddCommand("create", "Create a snapshot; its default name is the time", RunCreate);
  group.AddCommand("list", "List a volume's snapshots, oldest first", RunList);
  group.AddCommand("delete", "Delete a snapshot; its mounts and exports continue", RunDelete);
  group.AddCommand("restore", "Restore a snapshot that was deleted within the last day", RunRestore);
}

}  // namespace rowan
