#include "cli/volumes/volume_space.h"

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/common/user_names.h"
#include "payload/storage_classes.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

// Covers an election.
constexpr Duration kSpaceTimeout = 3s;

struct UsageArguments {
  std::vector<std::string> names;
  bool lists_classes = false;

  void Declare(Command& command) {
    command.AddParameter("[NAME]", names, "The volumes (default: all file volumes)");
    command.AddFlag("--classes", lists_classes, "Show only the space in each storage class, also of block volumes");
  }
};

Result<std::map<std::string, VolumeInfo>> SelectVolumes(AdminClient& admin, const UsageArguments& arguments) {
  const std::vector<std::string>& names = arguments.names;
  std::map<std::string, VolumeInfo> volumes;
  for (const std::string& name : names) {
    ROWAN_ASSIGN_OR_RETURN(volumes[name], admin.FindVolume(name));
    if (volumes[name].is_block && !arguments.lists_classes) {
      return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, which has no users", name);
    }
  }
  if (names.empty()) {
    ROWAN_ASSIGN_OR_RETURN(const auto overviews, admin.CallCatalog(ListVolumesRequest{}));
    for (const VolumeOverview& overview : overviews) {
      if (!overview.info.is_block || arguments.lists_classes) {
        volumes[overview.info.name] = overview.info;
      }
    }
  }
  return volumes;
}

Status AddUserUsage(AdminClient& admin, const VolumeInfo& volume, std::map<uint32_t, UserUsage>& users) {
  ProgressLine progress;
  uint64_t inode_count = 0;
  for (ScanUserUsageRequest request{volume.group, volume.id, kRootInode}; request.first_inode;) {
    ROWAN_ASSIGN_OR_RETURN(const UserUsagePage page, admin.CallVolume(request));
    for (const auto& [user_id, usage] : page.users) {
      users[user_id].used_bytes += usage.used_bytes;
      users[user_id].inode_count += usage.inode_count;
      inode_count += usage.inode_count;
    }
    request.first_inode = page.next_inode;
    progress.Update(fmt::format("Scanning {}: {} inodes", volume.name, inode_count));
  }
  return {};
}

Status RunUsage(const GlobalOptions& options, const UsageArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto volumes, SelectVolumes(*admin, arguments));
  Json class_json = Json::array();
  Table class_table{{"VOLUME", "CLASS", "SIZE"}};
  for (const auto& [name, volume] : volumes) {
    if (!volume.cold_policy && !arguments.lists_classes) continue;
    ROWAN_ASSIGN_OR_RETURN(const ClassBytes class_bytes, MeasureClassBytes(*admin, volume));
    for (const auto& [class_name, byte_count] : class_bytes) {
      class_json.push_back({{"volume", name}, {"class", class_name}, {"bytes", byte_count}});
      class_table.push_back({name, class_name, FormatSize(byte_count)});
    }
  }
  if (arguments.lists_classes) {
    PrintResult(options, class_json, FormatTable(class_table));
    return {};
  }
  std::map<uint32_t, UserUsage> users;
  for (const auto& [name, volume] : volumes) {
    ROWAN_RETURN_IF_ERROR(AddUserUsage(*admin, volume, users));
  }
  std::vector<std::pair<uint32_t, UserUsage>> rows(users.begin(), users.end());
  std::ranges::sort(rows, std::greater(), [](const auto& row) { return std::pair(row.second.used_bytes, row.first); });
  Json json = Json::array();
  Table table{{"USER", "UID", "USED", "INODES"}};
  for (const auto& [user_id, usage] : rows) {
    const std::string name = GetUserName(user_id);
    json.push_back(
        {{"user", name}, {"user_id", user_id}, {"used_bytes", usage.used_bytes}, {"inode_count", usage.inode_count}});
    table.push_back({name, std::to_string(user_id), FormatSize(usage.used_bytes), std::to_string(usage.inode_count)});
  }
  PrintResult(options, json, FormatTable(table) + (class_json.empty() ? "" : "\n\n" + FormatTable(class_table)));
  return {};
}

}  // namespace

std::map<VolumeId, VolumeSpace> FetchVolumeSpaces(AdminClient& admin, const std::set<GroupId>& shards) {
  std::vector<Task<Result<ListVolumeSpaceRequest::Response>>> calls;
  calls.reserve(shards.size());
  for (const GroupId shard : shards) {
    calls.push_back(admin.CallGroup(shard, ListVolumeSpaceRequest{shard}, kSpaceTimeout));
  }
  std::map<VolumeId, VolumeSpace> spaces;
  for (const auto& response : admin.runtime().Run(RunAll(std::move(calls)))) {
    if (response.ok()) {
      spaces.insert(response->begin(), response->end());
    }
  }
  return spaces;
}

Result<ClassBytes> MeasureClassBytes(AdminClient& admin, const VolumeInfo& volume) {
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin.topology().feature_version, kFeatureVersion5, "a storage class"));
  ROWAN_ASSIGN_OR_RETURN(const auto spaces, admin.CallShard(ListVolumeSpaceRequest{volume.group}));
  const auto space = spaces.find(volume.id);
  if (space == spaces.end()) {
    return MakeError(ErrorCode::kUnavailable, "volume {:?} is moving between shards; repeat the command", volume.name);
  }
  ClassBytes class_bytes{{std::string(kDefaultClassName), space->second.object_bytes}};
  for (const auto& [id, byte_count] : space->second.cold_bytes) {
    if (FindPlacementGroup(admin.topology(), id) == nullptr) ROWAN_RETURN_IF_ERROR(admin.RefreshTopology());
    class_bytes.emplace_back(GetStorageClass(admin.topology(), id), byte_count);
    class_bytes.front().second -= byte_count;
  }
  return class_bytes;
}

std::optional<std::string> DescribeDeletedSnapshots(AdminClient& admin) {
  constexpr size_t kMaxNameCount = 10;
  auto volumes = admin.CallCatalog(ListVolumesRequest{});
  if (!volumes.ok()) return std::nullopt;
  std::set<GroupId> shards;
  for (const VolumeOverview& volume : *volumes) shards.insert(volume.info.group);
  std::map<VolumeId, VolumeSpace> spaces = FetchVolumeSpaces(admin, shards);
  std::ranges::sort(*volumes, std::greater(),
                    [&](const VolumeOverview& volume) { return spaces[volume.info.id].snapshot_bytes; });
  uint64_t total_count = 0;
  std::vector<std::string> names;
  bool is_gateway_available = true;
  for (const VolumeOverview& volume : *volumes) {
    const uint64_t count = spaces[volume.info.id].deleted_snapshot_count;
    total_count += count;
    if (count == 0 || names.size() >= kMaxNameCount || !is_gateway_available) continue;
    const auto snapshots = admin.RunVolumeQuery(volume.info, ListSnapshotsQuery{.lists_deleted = true});
    is_gateway_available = snapshots.ok();
    if (!snapshots.ok()) continue;
    for (const SnapshotInfo& snapshot : *snapshots) {
      if (names.size() < kMaxNameCount) names.push_back(fmt::format("{}@{}", volume.info.name, snapshot.name));
    }
  }
  if (total_count == 0) return std::nullopt;
  if (total_count > names.size()) names.push_back(fmt::format("{} not listed here", total_count - names.size()));
  return fmt::format(
      "deleted snapshots keep their space for a day ({}); to free it now, run `rowan snapshot purge VOLUME NAME`, or "
      "for all of them `rowan gc --purge-deleted-snapshots`",
      fmt::join(names, ", "));
}

std::string FormatQuota(uint64_t quota_bytes) { return quota_bytes > 0 ? FormatSize(quota_bytes) : "unlimited"; }

void AddUsageCommand(Command& volume_group) {
  volume_group.AddCommand("usage", "Show the space and inodes of each user, and the space in each storage class",
                          RunUsage);
}

}  // namespace rowan
