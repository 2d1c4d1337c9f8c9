#include <nlohmann/json.hpp>

#include "admin/affected_files.h"
#include "admin/clone_sources.h"
#include "admin/object_checker.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "payload/storage_classes.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/catalog.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/map_check.h"

namespace rowan {
namespace {

constexpr size_t kMaxCheckAttemptCount = 10;

struct FsckArguments {
  std::vector<std::string> volume_names;
  bool is_quick = false;
  bool repairs_totals = false;

  void Declare(Command& command) {
    command.AddParameter("[VOLUME]", volume_names, "The volumes to check (default: all)");
    command.AddFlag("--quick", is_quick, "Check that the copies exist, without verifying their checksums");
    command.AddFlag("--repair-totals", repairs_totals,
                    "Count the directories of a volume again if their totals are wrong");
  }
};

Result<std::vector<VolumeInfo>> SelectVolumes(AdminClient& admin, const std::vector<std::string>& names) {
  std::vector<VolumeInfo> volumes;
  for (const std::string& name : names) {
    ROWAN_ASSIGN_OR_RETURN(volumes.emplace_back(), admin.FindVolume(name));
  }
  if (!names.empty()) return volumes;
  ROWAN_ASSIGN_OR_RETURN(const auto overviews, admin.CallCatalog(ListVolumesRequest{.includes_deleted = true}));
  for (const VolumeOverview& overview : overviews) volumes.push_back(overview.info);
  return volumes;
}

Json ConvertToJson(const VolumeCheckReport& report) {
  return {{"object_count", report.object_count},
          {"object_bytes", report.object_bytes},
          {"class_bytes", report.class_bytes},
          {"stored_count", report.stored_count},
          {"stored_bytes", report.stored_bytes},
          {"lost_object_count", report.lost_object_count},
          {"unreachable_object_count", report.unreachable_object_count},
          {"under_replicated_object_count", report.under_replicated_object_count},
          {"damaged_copy_count", report.damaged_copy_count}};
}

struct FsckReport {
  VolumeCheckReport total;
  Json volumes = Json::array();
  Table table{{"VOLUME", "OBJECTS", "SIZE", "LOST", "UNREACHABLE", "UNDER-REPLICATED", "DAMAGED COPIES"}};
  std::vector<std::string> affected_files;
  std::vector<std::string> problems;
  Status first_failure;

  void AddVolume(const std::string& name, const VolumeCheckReport& report) {
    total.object_count += report.object_count;
    total.object_bytes += report.object_bytes;
    for (const auto& [class_name, byte_count] : report.class_bytes) total.class_bytes[class_name] += byte_count;
    total.stored_count += report.stored_count;
    total.stored_bytes += report.stored_bytes;
    total.lost_object_count += report.lost_object_count;
    total.unreachable_object_count += report.unreachable_object_count;
    total.under_replicated_object_count += report.under_replicated_object_count;
    total.damaged_copy_count += report.damaged_copy_count;
    volumes.push_back({{"name", name}});
    volumes.back().update(ConvertToJson(report));
    table.push_back({name, std::to_string(report.object_count), FormatSize(report.object_bytes),
                     std::to_string(report.lost_object_count), std::to_string(report.unreachable_object_count),
                     std::to_string(report.under_replicated_object_count), std::to_string(report.damaged_copy_count)});
  }

  Status GetVerdict() const {
    if (total.lost_object_count > 0) {
      return MakeError(ErrorCode::kCorrupt, "{} objects have no intact copy; restore the affected files from a backup",
                       total.lost_object_count);
    }
    if (total.unreachable_object_count > 0) {
      return MakeError(ErrorCode::kUnavailable,
                       "{} objects have no intact copy on the stores that answered; start the others and check again",
                       total.unreachable_object_count);
    }
    return first_failure;
  }

  void Print(const GlobalOptions& options) const {
    Json json = ConvertToJson(total);
    json.update({{"affected_files", affected_files}, {"problems", problems}, {"volumes", volumes}});
    std::vector<std::string> lines{FormatTable(table)};
    if (total.class_bytes.size() > total.class_bytes.count(std::string(kDefaultClassName))) {
      for (const auto& [name, byte_count] : total.class_bytes) {
        lines.push_back(fmt::format("Checked {} in class {}.", FormatSize(byte_count), name));
      }
    }
    for (const std::string& path : affected_files) lines.push_back(fmt::format("Lost data in {:?}", path));
    lines.insert(lines.end(), problems.begin(), problems.end());
    if (GetVerdict().ok()) {
      lines.emplace_back(total.under_replicated_object_count > 0
                             ? "No data is lost. The stores restore missing copies by themselves; see `rowan status`."
                             : "No data is lost, and every object has all its copies.");
    }
    PrintResult(options, json, fmt::to_string(fmt::join(lines, "\n")));
  }
};

// Fails with kCorrupt if records of the volume are missing, and adds the affected files to `report.problems`.
Status CheckMap(AdminClient& admin, const VolumeInfo& volume, bool repairs_totals, FsckReport& report) {
  const CheckVolumeMapRequest request{.group = volume.group,
                                      .volume = volume.id,
                                      .check_id = admin.runtime().GetRandom() | 1,
                                      .repairs_totals = repairs_totals};
  std::optional<MapSummary> summary;
  while (!summary) {
    ROWAN_ASSIGN_OR_RETURN(summary, admin.CallVolume(request));
  }
  for (const std::string& file : summary->damaged_files) {
    report.problems.push_back(fmt::format("In volume {:?}, {}", volume.name, file));
  }
  if (summary->defect_count == 0) {
    if (summary->has_wrong_directory_totals && repairs_totals) {
      report.problems.push_back(
          fmt::format("The directory totals of volume {:?} were wrong, and are being counted again", volume.name));
    } else if (summary->has_wrong_directory_totals && summary->damaged_files.empty()) {
      return MakeError(
          ErrorCode::kCorrupt,
          "the totals of its directories differ from its files, which are intact; run `rowan fsck --repair-totals`");
    }
    if (summary->damaged_files.empty()) return {};
    return MakeError(ErrorCode::kCorrupt, "files lack their data; restore them from a backup");
  }
  return MakeError(ErrorCode::kCorrupt, "its map lacks records; see \"A map lacks records\" in the runbooks");
}

// Starts again if `volume` leaves its shard, because only that shard can tell a lost object from a collected one.
Result<VolumeCheckReport> CheckObjects(AdminClient& admin, ObjectChecker& checker, VolumeInfo volume) {
  ProgressLine progress_line;
  const auto show_progress = [&](const VolumeCheckReport& partial) {
    progress_line.Update(fmt::format("Checking {}: {} objects, {}", volume.name, partial.object_count,
                                     FormatSize(partial.object_bytes)));
  };
  for (size_t attempt_count = 1;; ++attempt_count) {
    Result<VolumeCheckReport> result = checker.CheckVolume(volume, show_progress);
    if (result.code() != ErrorCode::kVolumeMoved || attempt_count == kMaxCheckAttemptCount) return result;
    // This call waits for the end of a cutover.
    ROWAN_RETURN_IF_ERROR(admin.CallVolume(ListVolumeObjectsRequest{volume.group, volume.id}));
    ROWAN_ASSIGN_OR_RETURN(const auto location, admin.CallCatalog(LocateVolumeRequest{volume.id}));
    if (!location) return result;
    volume.group = *location;
  }
}

// It does not fail the check, because no data is lost, and nothing can tell whether a promoted volume lacks anything.
void ReportIncompleteMirror(AdminClient& admin, const VolumeInfo& volume, FsckReport& report) {
  if (!admin.topology().HasFeatureVersion(kFeatureVersion6)) return;
  const Result<BackupStatus> status = admin.CallVolume(GetBackupStatusRequest{volume.group, volume.id});
  const MirrorStatus mirror = status.ok() ? status->mirror.value_or(MirrorStatus()) : MirrorStatus();
  if (!mirror.source_version || mirror.has_all_inode_fields) return;
  report.problems.push_back(fmt::format(
      "Volume {:?} was mirrored before feature version 6, and may lack directory quotas and the earlier names of hard "
      "links; {}",
      volume.name,
      mirror.is_promoted ? "set those quotas again, and link again each file that a path grant refuses"
                         : "run `rowan mirror` once its source has that version too"));
}

// `readers` are the selected volumes that may use the objects of `volume`: itself, and its clones of any generation.
void CheckVolume(AdminClient& admin, ObjectChecker& checker, const VolumeInfo& volume,
                 const std::vector<VolumeInfo>& readers, bool repairs_totals, FsckReport& report) {
  const Status map_status = CheckMap(admin, volume, repairs_totals, report);
  const Result<VolumeCheckReport> result = CheckObjects(admin, checker, volume);
  if (const Status status = result.ok() ? map_status : result.status(); !status.ok()) {
    // A volume may be purged during the check.
    const auto location = admin.CallCatalog(LocateVolumeRequest{volume.id});
    if (location.ok() && !*location) return;
    const Status failure = MakeError(status.code, "volume {:?} {}: {}", volume.name,
                                     status.code == ErrorCode::kCorrupt ? "is damaged" : "was not checked", status);
    report.problems.push_back(failure.message);
    if (report.first_failure.ok()) report.first_failure = failure;
    if (!result.ok()) return;
  }
  report.AddVolume(volume.name, *result);
  ReportIncompleteMirror(admin, volume, report);
  if (result->lost_objects.empty()) return;
  for (const VolumeInfo& reader : readers) {
    const Status status = ListAffectedFiles(admin, reader, result->lost_objects, report.affected_files);
    if (!status.ok()) report.problems.push_back(fmt::format("cannot list the files of {:?}: {}", reader.name, status));
  }
}

Status RunFsck(const GlobalOptions& options, const FsckArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(std::vector<VolumeInfo> volumes, SelectVolumes(*admin, arguments.volume_names));
  ROWAN_ASSIGN_OR_RETURN(const std::vector<CloneOverview> clones, ListClones(*admin));
  std::map<VolumeId, std::vector<VolumeInfo>> readers;
  for (const VolumeInfo& volume : volumes) readers[volume.id] = {volume};
  for (const VolumeInfo& volume : std::vector(volumes)) {
    for (CloneOverview& ancestor : ListAncestors(clones, volume.id)) {
      if (!ancestor.is_source_active) ancestor.source.name += " (deleted)";
      if (!readers.contains(ancestor.source.id)) volumes.push_back(ancestor.source);
      readers[ancestor.source.id].push_back(volume);
    }
  }
  ObjectChecker checker(*admin, /*verifies_checksums=*/!arguments.is_quick);
  FsckReport report;
  for (const VolumeInfo& volume : volumes) {
    CheckVolume(*admin, checker, volume, readers[volume.id], arguments.repairs_totals, report);
  }
  for (const auto& [name, failure] : checker.store_failures()) {
    report.problems.push_back(fmt::format("{} did not answer: {}", name, failure));
  }
  std::ranges::sort(report.affected_files);
  report.Print(options);
  return report.GetVerdict();
}

}  // namespace

void AddFsckCommand(Command& root) {
  root.AddCommand("fsck", "Check that the stores have intact copies of all data", RunFsck);
}

}  // namespace rowan
