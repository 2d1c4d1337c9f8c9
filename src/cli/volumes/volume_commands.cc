#include <absl/strings/numbers.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/clone_sources.h"
#include "cli/access/audit_command.h"
#include "cli/backup/backup_status.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/volume_reference.h"
#include "cli/volumes/quota_command.h"
#include "cli/volumes/recall_command.h"
#include "cli/volumes/volume_space.h"
#include "monitor/space_json.h"
#include "payload/storage_classes.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/clone.h"
#include "rpc/schema/granted_volumes.h"
#include "rpc/schema/mirror.h"
#include "rpc/schema/move_space.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/storage_class.h"

namespace rowan {

// Outside the unnamed namespace, so that Command::AddParameter finds it.
static Status ParseValue(std::string_view text, Redundancy& value) {
  for (const Redundancy redundancy : {Redundancy::kAuto, Redundancy::kCopies}) {
    value = redundancy;
    if (text == GetRedundancyName(redundancy)) return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "unknown redundancy {:?}: expected auto or copies", text);
}

namespace {

constexpr char kRedundancyHelp[] = "auto (erasure coding from 5 failure domains on) or copies (always 3 copies)";

std::string GetTypeName(const VolumeInfo& volume) { return volume.is_block ? "block" : "file"; }

bool HasColdClass(const VolumeInfo& volume) { return volume.cold_policy && !volume.cold_policy->storage_class.empty(); }

// Such as "hdd after 30d".
std::string DescribeColdPolicy(const ColdPolicy& policy) {
  const Duration age = policy.min_age;
  const auto [unit, suffix] = age >= 24h  ? std::pair<Duration, char>(24h, 'd')
                              : age >= 1h ? std::pair<Duration, char>(1h, 'h')
                                          : std::pair<Duration, char>(1s, 's');
  return fmt::format("{} after {:g}{}", policy.storage_class, ConvertToSeconds(age) / ConvertToSeconds(unit), suffix);
}

Json ConvertToJson(const VolumeInfo& volume) {
  Json json{{"name", volume.name},
            {"id", fmt::format("{:016x}", volume.id)},
            {"type", GetTypeName(volume)},
            {"shard", GetGroupName(volume.group)},
            {"redundancy", GetRedundancyName(volume.redundancy)}};
  if (HasColdClass(volume)) {
    json["cold_class"] = volume.cold_policy->storage_class;
    json["cold_after_seconds"] = ConvertToSeconds(volume.cold_policy->min_age);
  }
  return json;
}

bool IsDeleted(const VolumeOverview& volume) { return volume.deletion_time != WallTime(); }

std::optional<uint64_t> GetBytes(const std::optional<ByteSize>& size) {
  return size ? std::optional(size->bytes) : std::nullopt;
}

struct CreateArguments {
  std::string name;
  std::optional<ByteSize> block_size;
  ByteSize quota;
  std::optional<Redundancy> redundancy;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The new volume");
    command.AddParameter("--block SIZE", block_size, "Create a block volume of this size instead of a file volume");
    command.AddParameter("--quota SIZE", quota, "The most data that the volume may hold (default: unlimited)");
    command.AddParameter("--redundancy MODE", redundancy, fmt::format("{}; default auto", kRedundancyHelp));
  }
};

Status RunCreate(const GlobalOptions& options, const CreateArguments& arguments) {
  if (GetBytes(arguments.block_size) == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "--block: size 0 is invalid for a block volume");
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const CreateVolumeRequest request{.request_id = admin->CreateRequestId(),
                                    .name = arguments.name,
                                    .block_size_bytes = GetBytes(arguments.block_size).value_or(0),
                                    .quota_bytes = arguments.quota.bytes,
                                    .root_user_id = geteuid(),
                                    .root_group_id = getegid(),
                                    .redundancy = arguments.redundancy};
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->CallCatalog(request));
  PrintResult(options, ConvertToJson(volume), fmt::format("Created {} volume {}.", GetTypeName(volume), volume.name));
  return {};
}

struct CloneArguments {
  VolumeReference source;
  std::string name;
  std::optional<std::string> release;

  void Declare(Command& command) {
    command.AddParameter("SOURCE", source, "VOLUME as it is now, or VOLUME@SNAPSHOT");
    command.AddParameter("NAME", name, "The new volume");
    command.AddParameter("--release CHANNEL[:NUMBER]", release,
                         "Clone SOURCE as it is in that release (default: the current one)");
  }
};

Status RunClone(const GlobalOptions& options, const CloneArguments& arguments) {
  CloneVolumeRequest request{.name = arguments.name,
                             .source_name = arguments.source.volume_name,
                             .snapshot_name = arguments.source.snapshot_name};
  if (const std::optional<std::string>& release = arguments.release) {
    const size_t colon_index = release->find(':');
    request.channel_name = release->substr(0, colon_index);
    uint64_t number = 0;
    if (request.channel_name.empty() ||
        (colon_index != std::string::npos &&
         (!absl::SimpleAtoi(release->substr(colon_index + 1), &number) || number == 0))) {
      return MakeError(ErrorCode::kInvalidArgument, "--release: {:?} is not CHANNEL or CHANNEL:NUMBER", *release);
    }
    request.release_number = ReleaseNumber(number);
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin->topology().feature_version, kFeatureVersion5, "`volume clone`"));
  request.request_id = admin->CreateRequestId();
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->CallCatalog(request));
  PrintResult(options, ConvertToJson(volume),
              fmt::format("Created {} volume {} as a clone of {}.", GetTypeName(volume), volume.name,
                          arguments.source.ToString()));
  return {};
}

struct ListArguments {
  bool lists_deleted = false;

  void Declare(Command& command) {
    command.AddFlag("--deleted", lists_deleted, "List the deleted volumes that can still be restored, and no others");
  }
};

// The columns SIZE, USED, QUOTA and SNAPSHOTS.
std::vector<std::string> FormatSpace(const std::optional<VolumeSpace>& space) {
  if (!space) {
    return {"unknown", "unknown", "unknown", "unknown"};
  }
  return {space->block_size_bytes > 0 ? FormatSize(space->block_size_bytes) : "-", FormatSize(space->used_bytes),
          FormatQuota(space->quota_bytes), FormatSize(space->snapshot_bytes)};
}

Status RunList(const GlobalOptions& options, const ListArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(auto volumes, admin->CallCatalog(ListVolumesRequest{arguments.lists_deleted}));
  std::erase_if(volumes, [&](const VolumeOverview& volume) { return IsDeleted(volume) != arguments.lists_deleted; });
  std::set<GroupId> shards;
  for (const VolumeOverview& volume : volumes) {
    shards.insert(volume.info.group);
  }
  const std::map<VolumeId, VolumeSpace> spaces = FetchVolumeSpaces(*admin, shards);
  Json json = Json::array();
  Table table{{"NAME", "TYPE", "SHARD", "CREATED", "SIZE", "USED", "QUOTA", "SNAPSHOTS",
               arguments.lists_deleted ? "DELETED" : ""}};
  for (const VolumeOverview& volume : volumes) {
    const auto found = spaces.find(volume.info.id);
    const auto space = found != spaces.end() ? std::optional(found->second) : std::nullopt;
    const std::string deletion_time = arguments.lists_deleted ? FormatTime(volume.deletion_time) : "";
    Json& entry = json.emplace_back(ConvertToJson(volume.info));
    entry["creation_time"] = FormatTime(volume.creation_time);
    if (!deletion_time.empty()) entry["deletion_time"] = deletion_time;
    entry.update(ConvertSpaceToJson(space));
    table.push_back({volume.info.name, GetTypeName(volume.info), GetGroupName(volume.info.group),
                     FormatTime(volume.creation_time)});
    std::ranges::copy(FormatSpace(space), std::back_inserter(table.back()));
    table.back().push_back(deletion_time);
  }
  PrintResult(options, json, FormatTable(table));
  return {};
}

struct ShowArguments {
  std::string name;

  void Declare(Command& command) { command.AddParameter("NAME", name, "The volume"); }
};

Status RunShow(const GlobalOptions& options, const ShowArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
  ROWAN_ASSIGN_OR_RETURN(const VolumeUsage usage, admin->RunVolumeQuery(volume, GetUsageQuery{}));
  Json json = ConvertToJson(volume);
  Table table{{"Name", volume.name},
              {"Type", GetTypeName(volume)},
              {"Shard", GetGroupName(volume.group)},
              {"Redundancy", std::string(GetRedundancyName(volume.redundancy))}};
  if (HasColdClass(volume)) table.push_back({"Cold class", DescribeColdPolicy(*volume.cold_policy)});
  if (volume.cold_policy) {
    ROWAN_ASSIGN_OR_RETURN(const ClassBytes class_bytes, MeasureClassBytes(*admin, volume));
    for (const auto& [name, byte_count] : class_bytes) {
      json["class_bytes"][name] = byte_count;
      table.push_back({"In class " + name, FormatSize(byte_count)});
    }
  }
  ROWAN_ASSIGN_OR_RETURN(const std::vector<CloneOverview> clones, ListClones(*admin));
  if (const auto clone = std::ranges::find(clones, volume.id, &CloneOverview::clone); clone != clones.end()) {
    json["clone_of"] = {{"name", clone->source.name}, {"deleted", !clone->is_source_active}};
    table.push_back({"Clone of", clone->source.name + (clone->is_source_active ? "" : " (deleted)")});
  }
  if (volume.is_block) {
    ROWAN_ASSIGN_OR_RETURN(const Attributes device, admin->RunVolumeQuery(volume, GetAttributesQuery{kRootInode}));
    json["size_bytes"] = device.size;
    table.push_back({"Size", FormatSize(device.size)});
  }
  json.update({{"used_bytes", usage.used_bytes},
               {"quota_bytes", usage.quota_bytes},
               {"inode_count", usage.inode_count},
               {"snapshot_count", usage.snapshot_count},
               {"session_count", usage.session_count}});
  table.insert(table.end(), {{"Used", FormatSize(usage.used_bytes)},
                             {"Quota", FormatQuota(usage.quota_bytes)},
                             {"Inodes", std::to_string(usage.inode_count)},
                             {"Snapshots", std::to_string(usage.snapshot_count)},
                             {"Sessions", std::to_string(usage.session_count)}});
  if (const auto spaces = FetchVolumeSpaces(*admin, {volume.group}); spaces.contains(volume.id)) {
    json["snapshot_bytes"] = spaces.at(volume.id).snapshot_bytes;
    table.push_back({"Snapshot space", FormatSize(spaces.at(volume.id).snapshot_bytes)});
    if (!volume.is_block) {
      const std::string mode = spaces.at(volume.id).requires_transactions ? "required" : "optional";
      json["transactions"] = mode;
      table.push_back({"Transactions", mode});
    }
  }
  ROWAN_ASSIGN_OR_RETURN(const auto backup, admin->CallVolume(GetBackupStatusRequest{volume.group, volume.id}));
  AddBackupStatus(backup, admin->runtime().GetWallTime(), json, table);
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin->RunVolumeQuery(volume, ListSnapshotsQuery()));
  PrintResult(options, json, FormatTable(table) + DescribeMirrorSnapshots(volume.name, snapshots));
  return {};
}

struct ResizeArguments {
  std::string name;
  std::optional<ByteSize> size;
  std::optional<ByteSize> block_size;
  std::optional<ByteSize> quota;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The volume");
    command.AddParameter("[SIZE]", size, "Short for --block on a block volume, and for --quota on a file volume");
    command.AddParameter("--block SIZE", block_size, "The new size of a block volume; it can only grow");
    command.AddParameter("--quota SIZE", quota, "The new quota; 0 is unlimited");
  }
};

Status RunResize(const GlobalOptions& options, const ResizeArguments& arguments) {
  if (arguments.size.has_value() == (arguments.block_size || arguments.quota)) {
    return MakeError(ErrorCode::kInvalidArgument, "pass either SIZE, or one or both of --block and --quota");
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
  ResizeShardVolumeRequest request{volume.group, volume.id, GetBytes(arguments.block_size), GetBytes(arguments.quota),
                                   admin->CreateRequestId()};
  if (arguments.size) (volume.is_block ? request.block_size_bytes : request.quota_bytes) = arguments.size->bytes;
  ROWAN_RETURN_IF_ERROR(admin->CallVolume(request));
  std::vector<std::string> changes;
  if (request.block_size_bytes) changes.push_back("a size of " + FormatSize(*request.block_size_bytes));
  if (request.quota_bytes) {
    changes.push_back(*request.quota_bytes > 0 ? "a quota of " + FormatSize(*request.quota_bytes) : "no quota");
  }
  PrintResult(options, ConvertToJson(volume),
              fmt::format("Volume {} now has {}.", volume.name, fmt::join(changes, " and ")));
  return {};
}

struct SetArguments {
  std::string name;
  std::optional<Redundancy> redundancy;
  std::optional<std::string> transaction_mode;
  std::optional<std::string> cold_class;
  std::optional<Duration> cold_age;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The volume");
    command.AddParameter("--redundancy MODE", redundancy, kRedundancyHelp);
    command.AddParameter("--transactions MODE", transaction_mode, "required (refuse every other change) or optional");
    command.AddParameter("--cold-class CLASS", cold_class, "The storage class to which old data moves, or none");
    command.AddParameter("--cold-after DURATION", cold_age, "The age at which data moves (default 30d); 0 is at once");
  }
};

Result<VolumeInfo> SetColdPolicy(AdminClient& admin, const SetArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin.topology().feature_version, kFeatureVersion5, "--cold-class"));
  SetColdPolicyRequest request{admin.CreateRequestId(), arguments.name, arguments.cold_class, arguments.cold_age};
  if (request.storage_class) ROWAN_RETURN_IF_ERROR(ValidateName("storage class", *request.storage_class));
  if (request.storage_class == kDefaultClassName) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "--cold-class: {:?} is the class of new data; pass none to stop moving data, and run `rowan volume "
        "recall {}` to bring it back",
        kDefaultClassName, arguments.name);
  }
  if (request.storage_class == kNoClassName) request.storage_class->clear();
  return admin.CallCatalog(request);
}

Status SetTransactionMode(AdminClient& admin, const VolumeInfo& volume, bool are_required) {
  if (volume.is_block) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, which has no transactions", volume.name);
  }
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin.topology().feature_version, kFeatureVersion5, "--transactions"));
  return admin.CallVolume(SetTransactionModeRequest{volume.group, volume.id, are_required, admin.CreateRequestId()})
      .status();
}

Status RunSet(const GlobalOptions& options, const SetArguments& arguments) {
  const std::optional<std::string>& mode = arguments.transaction_mode;
  const bool sets_cold_policy = arguments.cold_class || arguments.cold_age;
  if (!arguments.redundancy && !mode && !sets_cold_policy) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "pass --redundancy auto|copies, --transactions required|optional or --cold-class CLASS");
  }
  if (mode && mode != "required" && mode != "optional") {
    return MakeError(ErrorCode::kInvalidArgument, "--transactions: {:?} is neither required nor optional", *mode);
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(VolumeInfo volume, admin->FindVolume(arguments.name));
  std::vector<std::string> lines;
  if (sets_cold_policy) {
    ROWAN_ASSIGN_OR_RETURN(volume, SetColdPolicy(*admin, arguments));
    lines.push_back(HasColdClass(volume)
                        ? fmt::format("The data of volume {} moves to class {}.", volume.name,
                                      DescribeColdPolicy(*volume.cold_policy))
                        : fmt::format("No further data of volume {0} moves. `rowan volume recall {0}` brings back what "
                                      "has moved.",
                                      volume.name));
  }
  if (mode) {
    ROWAN_RETURN_IF_ERROR(SetTransactionMode(*admin, volume, mode == "required"));
    lines.push_back(fmt::format("Transactions are {} on volume {}.", *mode, volume.name));
  }
  if (arguments.redundancy) {
    const SetRedundancyRequest request{admin->CreateRequestId(), arguments.name, *arguments.redundancy};
    ROWAN_ASSIGN_OR_RETURN(volume, admin->CallCatalog(request));
    lines.push_back(fmt::format("Volume {} has the redundancy {}. Its existing data is converted in the background.",
                                volume.name, GetRedundancyName(volume.redundancy)));
  }
  Json json = ConvertToJson(volume);
  if (mode) json["transactions"] = *mode;
  PrintResult(options, json, fmt::to_string(fmt::join(lines, "\n")));
  return {};
}

struct MoveArguments {
  std::string name;
  std::string shard_name;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The volume");
    command.AddParameter("SHARD", shard_name, "A shard that `rowan status` lists, such as shard-3");
  }
};

// Returns at once if `volume` is not moving.
Status WaitForMoveCancellation(AdminClient& admin, const VolumeInfo& volume) {
  ProgressLine progress;
  for (;; admin.runtime().Run(admin.runtime().Sleep(100ms))) {
    ROWAN_ASSIGN_OR_RETURN(const GroupId planned, admin.CallCatalog(GetMoveTargetRequest{volume.name}));
    ROWAN_ASSIGN_OR_RETURN(const VolumeInfo current, admin.FindVolume(volume.name));
    if (current.group != volume.group) {
      progress.Update("");
      return MakeError(ErrorCode::kConflict, "the move of volume {:?} to {} has completed; repeat the command",
                       volume.name, GetGroupName(current.group));
    }
    if (planned == volume.group) break;
    progress.Update(fmt::format("Cancelling the move of {} to {}", volume.name, GetGroupName(planned)));
  }
  progress.Update("");
  return {};
}

Status RunMove(const GlobalOptions& options, const MoveArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const std::vector<GroupId> shards = admin->ListShards();
  const auto target = std::ranges::find(shards, arguments.shard_name, GetGroupName);
  if (target == shards.end()) return MakeError(ErrorCode::kNotFound, "shard {:?} does not exist", arguments.shard_name);
  // A move waits for its target without a limit, and blocks publishes. Any query shows that the shard has a leader.
  if (const Status status = admin->CallShard(ListMirrorsRequest{*target}).status(); IsRetryable(status.code)) {
    return MakeError(status.code, "no move to {} has been started: {}", arguments.shard_name, status);
  }
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo initial, admin->FindVolume(arguments.name));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(MoveVolumeRequest{admin->CreateRequestId(), arguments.name, *target}));
  if (initial.group == *target) {
    ROWAN_RETURN_IF_ERROR(WaitForMoveCancellation(*admin, initial));
  }
  ProgressLine progress;
  for (const TimePoint start_time = admin->runtime().Now();; admin->runtime().Run(admin->runtime().Sleep(100ms))) {
    ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
    if (volume.group == *target) {
      progress.Update("");
      PrintResult(options, ConvertToJson(volume),
                  fmt::format("Volume {} is on {}.", volume.name, arguments.shard_name));
      return {};
    }
    if (const Result<GroupId> planned = admin->CallCatalog(GetMoveTargetRequest{arguments.name});
        planned.ok() && *planned == volume.group) {
      progress.Update("");
      return MakeError(ErrorCode::kNoSpace,
                       "the move is cancelled, and volume {:?} stays on {}: its map does not fit on the disks of {}, "
                       "unless another command has cancelled it; free space there, or choose another shard",
                       volume.name, GetGroupName(volume.group), arguments.shard_name);
    }
    progress.Update(fmt::format("Copying the map of {} to {}: {:.0f} s", volume.name, arguments.shard_name,
                                ConvertToSeconds(admin->runtime().Now() - start_time)));
  }
}

struct DeleteArguments {
  std::string name;
  bool is_confirmed = false;
  bool is_forced = false;
  bool is_permanent = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The volume");
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
    command.AddFlag("--force", is_forced, "Delete it even if it is mounted");
    command.AddFlag("--purge", is_permanent, "Free its space now instead of after a day; it cannot be restored");
  }
};

Status CheckUnmounted(AdminClient& admin, const VolumeInfo& volume) {
  return admin.CheckUnmounted(fmt::format("volume {:?}", volume.name), [&]() -> Result<uint64_t> {
    ROWAN_ASSIGN_OR_RETURN(const VolumeUsage usage, admin.RunVolumeQuery(volume, GetUsageQuery{}));
    return usage.session_count;
  });
}

// A volume whose shard is down keeps its name without ever becoming usable. Returns false if `name` has none.
Result<bool> CancelCreation(AdminClient& admin, const std::string& name) {
  ROWAN_ASSIGN_OR_RETURN(const auto volumes, admin.CallCatalog(ListVolumesRequest{.includes_creating = true}));
  const auto volume = std::ranges::find(volumes, name, [](const VolumeOverview& entry) { return entry.info.name; });
  // The list also has a volume whose creation has just finished.
  if (volume == volumes.end() || admin.FindVolume(name).code() != ErrorCode::kNotFound) return false;
  ROWAN_RETURN_IF_ERROR(
      admin.CallCatalog(DeleteVolumeRequest{admin.CreateRequestId(), name, /*is_permanent=*/false, volume->info.id}));
  return true;
}

Status RunDelete(const GlobalOptions& options, const DeleteArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const Result<VolumeInfo> volume = admin->FindVolume(arguments.name);
  if (volume.code() == ErrorCode::kNotFound) {
    ROWAN_ASSIGN_OR_RETURN(const bool is_cancelled, CancelCreation(*admin, arguments.name));
    if (is_cancelled) {
      PrintResult(options, {{"name", arguments.name}, {"restorable", false}},
                  fmt::format("Cancelled the creation of volume {}.", arguments.name));
      return {};
    }
  }
  if (arguments.is_permanent && volume.code() == ErrorCode::kNotFound) {
    return MakeError(ErrorCode::kNotFound, "{}; `rowan volume purge {}` purges a deleted volume", volume.status(),
                     arguments.name);
  }
  ROWAN_RETURN_IF_ERROR(volume);
  ROWAN_RETURN_IF_ERROR(ConfirmAction(fmt::format("Delete volume {} and its snapshots{}?", arguments.name,
                                                  arguments.is_permanent ? " permanently" : ""),
                                      arguments.is_confirmed));
  if (!arguments.is_forced) ROWAN_RETURN_IF_ERROR(CheckUnmounted(*admin, *volume));
  // Before feature version 4 the catalog does not compare the id, and the question may have taken long.
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo current, admin->FindVolume(arguments.name));
  if (current.id != volume->id) {
    return MakeError(ErrorCode::kConflict, "volume {:?} has been replaced since the command began", arguments.name);
  }
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(
      DeleteVolumeRequest{admin->CreateRequestId(), arguments.name, arguments.is_permanent, volume->id}));
  PrintResult(
      options, {{"name", arguments.name}, {"restorable", !arguments.is_permanent}},
      arguments.is_permanent
          ? fmt::format("Deleted volume {} permanently.", arguments.name)
          : fmt::format("Deleted volume {0}. For one day, `rowan volume restore {0}` undoes this.", arguments.name));
  return {};
}

struct PurgeArguments {
  std::string name;
  bool is_confirmed = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The deleted volume; a live volume of that name is never affected");
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
  }
};

Status RunPurge(const GlobalOptions& options, const PurgeArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(auto volumes, admin->CallCatalog(ListVolumesRequest{.includes_deleted = true}));
  std::erase_if(volumes,
                [&](const VolumeOverview& volume) { return volume.info.name != arguments.name || !IsDeleted(volume); });
  if (volumes.empty()) return MakeError(ErrorCode::kNotFound, "there is no deleted volume named {:?}", arguments.name);
  ROWAN_RETURN_IF_ERROR(
      ConfirmAction(fmt::format("Purge every deleted volume named {}?", arguments.name), arguments.is_confirmed));
  for (const VolumeOverview& volume : volumes) {
    ROWAN_RETURN_IF_ERROR(admin->CallCatalog(PurgeVolumeRequest{volume.info.id, volume.deletion_time}));
  }
  PrintResult(options, {{"name", arguments.name}, {"purged_count", volumes.size()}},
              fmt::format("Purged every deleted volume named {}.", arguments.name));
  return {};
}

struct RestoreArguments {
  std::string name;
  std::string new_name;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The deleted volume");
    command.AddParameter("[NEW_NAME]", new_name, "Its name from now on, if NAME has been reused");
  }
};

Status RunRestore(const GlobalOptions& options, const RestoreArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  // While the volume is deleted, a name that a host has cached leads to an error. It must have expired before it could
  // lead to the volume again, because another volume may take that name.
  if (!arguments.new_name.empty() && arguments.new_name != arguments.name) {
    admin->runtime().Run(admin->runtime().Sleep(kVolumeNameTimeout * 5 / 4));
  }
  const RestoreVolumeRequest request{admin->CreateRequestId(), arguments.name, arguments.new_name};
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->CallCatalog(request));
  PrintResult(options, ConvertToJson(volume), fmt::format("Restored volume {}.", volume.name));
  return {};
}

}  // namespace

void AddVolumeCommands(Command& root) {
  Command& group = root.AddGroup("volume", "Manage volumes");
  group.AddCommand("create", "Create a file or block volume", RunCreate);
  group.AddCommand("clone", "Create a writable copy of a volume, snapshot or release that shares its data", RunClone);
  group.AddCommand("list", "List the volumes, with their space and quotas", RunList);
  group.AddCommand("show", "Show a volume's size and usage", RunShow);
  AddUsageCommand(group);
  AddQuotaCommand(group);
  AddAuditCommand(group);
  group.AddCommand("resize", "Grow a block volume, or change a quota", RunResize);
  group.AddCommand("set", "Change how a volume's data is protected or where it is kept", RunSet);
  AddRecallCommand(group);
  group.AddCommand("move", "Move a volume to another shard while it serves", RunMove);
  group.AddCommand("delete", "Delete a volume that is neither mounted nor released", RunDelete);
  group.AddCommand("purge", "Free the space of a deleted volume now", RunPurge);
  group.AddCommand("restore", "Restore a volume that was deleted within the last day", RunRestore);
}

}  // namespace rowan
