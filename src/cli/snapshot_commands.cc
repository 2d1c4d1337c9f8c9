#include <nlohmann/json.hpp>

#include "catalog/names.h"
#include "cli/admin_session.h"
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

  void Declare(Command& command) { command.AddParameter("VOLUME", volume_name, "The volume"); }
};

Status RunList(const GlobalOptions& options, const ListArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, session->FindVolume(arguments.volume_name));
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, session->AskVolume(volume, ListSnapshotsQuery{}));
  Json json = Json::array();
  Table table{{"NAME", "VERSION", "CREATED"}};
  for (const SnapshotInfo& snapshot : snapshots) {
    if (snapshot.name.find('/') != std::string::npos) continue;  // Belongs to a release.
    json.push_back(ConvertToJson(volume, snapshot));
    table.push_back({snapshot.name, std::to_string(snapshot.version.value()), FormatTime(snapshot.creation_time)});
  }
  PrintResult(options, json, FormatTable(table));
  return {};
}

struct DeleteArguments {
  SnapshotArguments snapshot;
  bool is_confirmed = false;

  void Declare(Command& command) {
    snapshot.Declare(command);
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
  }
};

Status RunDelete(const GlobalOptions& options, const DeleteArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string name, arguments.snapshot.GetSnapshotName());
  if (name.empty()) return MakeError(ErrorCode::kInvalidArgument, "the snapshot's NAME is required");
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, session->FindVolume(arguments.snapshot.reference.volume_name));
  // A wrong name is reported before the confirmation.
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, session->AskVolume(volume, ListSnapshotsQuery{}));
  if (std::ranges::find(snapshots, name, &SnapshotInfo::name) == snapshots.end()) {
    return MakeError(ErrorCode::kNotFound, "volume {:?} has no snapshot {:?}", volume.name, name);
  }
  ROWAN_RETURN_IF_ERROR(
      ConfirmAction(fmt::format("Delete snapshot {}@{} permanently?", volume.name, name), arguments.is_confirmed));
  ROWAN_RETURN_IF_ERROR(
      session->CallShard(DeleteSnapshotRequest{volume.group, volume.id, name, session->CreateRequestId()}));
  PrintResult(options, {{"volume", volume.name}, {"name", name}},
              fmt::format("Deleted snapshot {}@{}.", volume.name, name));
  return {};
}

}  // namespace

void AddSnapshotCommands(Command& root) {
  Command& group = root.AddGroup("snapshot", "Manage snapshots of a volume");
  group.AddCommand("create", "Create a snapshot; its default name is the time", RunCreate);
  group.AddCommand("list", "List a volume's snapshots, oldest first", RunList);
  group.AddCommand("delete", "Delete a snapshot", RunDelete);
}

}  // namespace rowan
