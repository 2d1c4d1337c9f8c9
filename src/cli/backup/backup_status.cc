#include "cli/backup/backup_status.h"

#include <nlohmann/json.hpp>

#include "rpc/schema/snapshot_names.h"

namespace rowan {

std::string DescribeSchedule(const BackupStatus& status) {
  return fmt::format("every {} s, keeping {}", ConvertToSeconds(status.snapshot_interval), status.snapshot_keep_count);
}

std::string DescribeMirrorSnapshots(const std::string& volume_name, const std::vector<SnapshotInfo>& snapshots) {
  const auto oldest = std::ranges::find_if(
      snapshots, [](const SnapshotInfo& snapshot) { return snapshot.name.starts_with(kMirrorSnapshotPrefix); });
  if (oldest == snapshots.end()) return "";
  return fmt::format(
      "\nA hidden snapshot keeps the data of {} for a mirror. Update that mirror to free it, or give the mirror up "
      "with "
      "`rowan mirror {} --detach`.",
      FormatTime(oldest->creation_time), volume_name);
}

void AddBackupStatus(const BackupStatus& status, WallTime now, Json& json, Table& table) {
  json.update({{"reverting", status.is_reverting}, {"demoted", status.is_demoted}, {"mirror", nullptr}});
  if (status.is_demoted) table.push_back({"Demoted", "read-only"});
  if (status.snapshot_keep_count > 0) {
    table.push_back({"Schedule", DescribeSchedule(status)});
  }
  if (status.is_reverting) {
    table.push_back({"Revert", "in progress"});
  }
  if (!status.mirror || status.mirror->is_promoted) {
    return;
  }
  const MirrorStatus& mirror = *status.mirror;
  const double lag_seconds = ConvertToSeconds(mirror.GetLag(now));
  json["mirror"] = {{"source_version", mirror.source_version.value()},
                    {"lag_seconds", lag_seconds},
                    {"next_source_version", mirror.round_version.value()},
                    {"copied_bytes", mirror.round_copied_bytes}};
  table.push_back({"Mirror", mirror.source_version
                                 ? fmt::format("read-only; version {} of the source, from {} ({:.0f} s ago)",
                                               mirror.source_version, FormatTime(mirror.source_time), lag_seconds)
                                 : "read-only; empty until the first copy is complete"});
  if (mirror.round_version) {
    table.push_back({"Receiving", fmt::format("version {}; {} so far", mirror.round_version,
                                              FormatSize(mirror.round_copied_bytes))});
  }
}

}  // namespace rowan
