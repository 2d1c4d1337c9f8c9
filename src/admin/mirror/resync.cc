#include "admin/mirror/resync.h"

#include <fmt/chrono.h>

#include "admin/mirror/volume_mirror.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 20ms;

class Resync {
 public:
  Resync(MirrorLink& link, VolumeInfo source, ResyncOptions options)
      : link_(link), source_(std::move(source)), options_(options) {}

  Task<Result<std::optional<ResyncResult>>> Run() {
    ROWAN_CO_ASSIGN_OR_RETURN(target_, co_await link_.CallTarget(LookUpVolumeRequest{.name = source_.name}));
    ROWAN_CO_RETURN_IF_ERROR(co_await WaitForRevert());
    std::optional<ResyncResult> result;
    if (const auto& mirror = target_status_.mirror;
        !mirror || mirror->is_promoted || mirror->source_volume != source_.id) {
      ROWAN_CO_ASSIGN_OR_RETURN(result, co_await ConvertTarget());
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await DeleteObsoleteSnapshots());
    co_return result;
  }

 private:
  Task<Result<ResyncResult>> ConvertTarget() {
    ROWAN_CO_ASSIGN_OR_RETURN(source_status_,
                              co_await link_.CallSource(GetBackupStatusRequest{source_.group, source_.id}));
    ROWAN_CO_RETURN_IF_ERROR(CheckAncestry());
    ROWAN_CO_ASSIGN_OR_RETURN(const CommonHistory history, co_await FindCommonHistory());
    ROWAN_CO_ASSIGN_OR_RETURN(const bool had_promoted_version, co_await HadPromotedVersion(history));
    ROWAN_CO_RETURN_IF_ERROR(CheckInodeNumbers(had_promoted_version));
    ROWAN_CO_RETURN_IF_ERROR(co_await link_.CallTarget(DemoteVolumeRequest{target_.group, target_.id, MakeId()}));
    ROWAN_CO_RETURN_IF_ERROR(co_await WaitForRevert());
    // The target may have created files until its demotion.
    ROWAN_CO_RETURN_IF_ERROR(CheckInodeNumbers(had_promoted_version));
    std::vector<Grant> revoked_grants;
    if (MayInodeNumbersCollide(had_promoted_version)) {
      ROWAN_CO_ASSIGN_OR_RETURN(revoked_grants, co_await RevokePathGrantsAfter(history.target_version));
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await CreateMirrorSnapshot(link_, source_, history.source_version));
    const std::string backup_name =
        fmt::format("before-resync-{:%Y-%m-%dT%H%M%SZ}-v{}", fmt::gmtime(link_.runtime().GetWallTime() / 1s),
                    target_status_.version);
    ROWAN_CO_RETURN_IF_ERROR(
        co_await link_.CallTarget(ResyncVolumeRequest{target_.group, target_.id, history, backup_name, MakeId()}));
    ROWAN_CO_RETURN_IF_ERROR(co_await WaitForRevert());
    ROWAN_CO_ASSIGN_OR_RETURN(const bool has_changes, co_await HasChangesSince(history.target_version, backup_name));
    if (!has_changes) ROWAN_CO_RETURN_IF_ERROR(co_await DeleteTargetSnapshot(backup_name));
    co_return ResyncResult{history.time, has_changes ? backup_name : "", std::move(revoked_grants)};
  }

  Status CheckAncestry() const {
    const std::optional<MirrorStatus>& promoted = source_status_.mirror;
    if (!promoted || !promoted->is_promoted || promoted->source_volume != target_.id) {
      return MakeError(ErrorCode::kNotPermitted, "--resync needs a source that was promoted from the volume in --to");
    }
    if (const std::optional<MirrorStatus>& other = target_status_.mirror;
        other && other->source_volume == source_.id && other->first_own_inode > promoted->first_own_inode) {
      return MakeError(ErrorCode::kNotPermitted,
                       "the volume in --to was promoted after this one, so the resync belongs in the other direction");
    }
    return {};
  }

  // False if the target may have been restored from a backup that is older than what the source got from it.
  Task<Result<bool>> HadPromotedVersion(CommonHistory history) {
    const Version version = source_status_.mirror.value_or(MirrorStatus()).source_version;
    if (history.target_version == version) co_return true;
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus status,
                              co_await link_.CallTarget(GetBackupStatusRequest{target_.group, target_.id, version}));
    co_return status.had_probed_version.value_or(false);
  }

  bool MayInodeNumbersCollide(bool had_promoted_version) const {
    return !had_promoted_version ||
           target_status_.last_inode >= source_status_.mirror.value_or(MirrorStatus()).first_own_inode;
  }

  Status CheckInodeNumbers(bool had_promoted_version) const {
    if (options_.is_forced || !MayInodeNumbersCollide(had_promoted_version)) return {};
    return MakeError(ErrorCode::kNotPermitted,
                     "{}both clusters may have given one inode number to different files, which a running mount would "
                     "confuse; end every mount of the volume in --to, and pass --force",
                     had_promoted_version ? "" : "the volume in --to may have been restored from a backup, so ");
  }

  // A path grant names its directory by the inode number, which is common to both volumes only up to `common_version`.
  Task<Result<std::vector<Grant>>> RevokePathGrantsAfter(Version common_version) {
    ROWAN_CO_RETURN_IF_ERROR(co_await link_.target.groups.RefreshTopology());
    std::vector<Grant> grants = link_.target.groups.topology().grants;
    std::erase_if(grants, [&](const Grant& grant) { return grant.tree_volume != target_.id; });
    ViewReader reader(link_.target.gateways, {target_.id, common_version});
    std::vector<Grant> revoked_grants;
    for (const Grant& grant : grants) {
      const Result<Attributes> directory = co_await reader.RunQuery(GetAttributesQuery{grant.tree_root});
      if (directory.ok()) continue;
      if (directory.code() != ErrorCode::kStale) co_return directory.status();
      ROWAN_CO_RETURN_IF_ERROR(
          co_await link_.CallTarget(RemoveGrantRequest{MakeId(), grant.client_name, grant.scope, grant.target_name}));
      revoked_grants.push_back(grant);
    }
    co_return revoked_grants;
  }

  Task<Result<CommonHistory>> FindCommonHistory() {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto source_snapshots,
                              co_await link_.QuerySource({source_.id}, ListSnapshotsQuery()));
    ROWAN_CO_ASSIGN_OR_RETURN(const auto target_snapshots, co_await ListTargetSnapshots());
    std::map<std::string, Version> source_versions;
    for (const SnapshotInfo& snapshot : source_snapshots) source_versions[snapshot.name] = snapshot.version;
    CommonHistory history{.source_volume = source_.id, .last_inode = source_status_.last_inode};
    for (const SnapshotInfo& snapshot : target_snapshots) {
      const auto copy = source_status_.copied_versions.find(snapshot.version);
      if (copy == source_status_.copied_versions.end()) continue;
      // The target will show this snapshot, so it must be a state that the volume has had.
      if (std::ranges::count(target_status_.composite_snapshots, snapshot.version) == 0) {
        history.source_version = copy->second;
        history.target_version = snapshot.version;
        history.time = snapshot.creation_time;
      }
      // The source has a release's snapshot under another name, and the target must find that version to copy it.
      // Other hidden names can be equal only by chance.
      const bool is_common = IsHiddenSnapshotName(snapshot.name) ? snapshot.name.starts_with(kReleaseSnapshotPrefix)
                                                                 : source_versions[snapshot.name] == copy->second;
      if (is_common) {
        history.snapshots[snapshot.name] = copy->second;
      }
    }
    if (history.source_version) co_return history;
    co_return MakeError(ErrorCode::kNotPermitted,
                        "the volumes have no snapshot in common; delete the one in --to for a complete new copy");
  }

  Task<Result<bool>> HasChangesSince(Version base, std::string snapshot_name) {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await ListTargetSnapshots());
    const auto snapshot = std::ranges::find(snapshots, snapshot_name, &SnapshotInfo::name);
    if (snapshot == snapshots.end()) {
      co_return MakeError(ErrorCode::kConflict, "another command has deleted the snapshot {:?}", snapshot_name);
    }
    ReadMirrorPageRequest request{target_.group, target_.id, base, snapshot->version};
    do {
      ROWAN_CO_ASSIGN_OR_RETURN(const MirrorPage page, co_await link_.CallTarget(request));
      // Every write also changes its inode. Data ranges alone come from compaction.
      if (page.changes.CountChanges() > 0) co_return true;
      request.cursor = page.next_cursor;
    } while (!request.cursor.empty());
    co_return false;
  }

  // Deletes what each side has kept for the mirror in the other direction.
  Task<Status> DeleteObsoleteSnapshots() {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await ListTargetSnapshots());
    for (const SnapshotInfo& snapshot : snapshots) {
      if (snapshot.name.starts_with(MakeMirrorSnapshotPrefix(options_.source_cluster))) {
        ROWAN_CO_RETURN_IF_ERROR(co_await DeleteTargetSnapshot(snapshot.name));
      }
    }
    const Result<Empty> result = co_await link_.CallSource(
        DeleteSnapshotRequest{source_.group, source_.id, std::string(kPromotionSnapshotName), MakeId()});
    co_return result.code() == ErrorCode::kNotFound ? Status() : result.status();
  }

  Task<Status> WaitForRevert() {
    while (true) {
      ROWAN_CO_ASSIGN_OR_RETURN(target_status_,
                                co_await link_.CallTarget(GetBackupStatusRequest{target_.group, target_.id}));
      if (!target_status_.is_reverting) co_return Status();
      co_await link_.runtime().Sleep(kPollInterval);
    }
  }

  Task<Result<std::vector<SnapshotInfo>>> ListTargetSnapshots() {
    ViewReader reader(link_.target.gateways, {target_.id});
    co_return co_await reader.RunQuery(ListSnapshotsQuery());
  }

  Task<Result<Empty>> DeleteTargetSnapshot(const std::string& name) {
    return link_.CallTarget(DeleteSnapshotRequest{target_.group, target_.id, name, MakeId()});
  }

  RequestId MakeId() { return MakeRequestId(link_.runtime()); }

  MirrorLink& link_;
  const VolumeInfo source_;
  const ResyncOptions options_;
  VolumeInfo target_;
  BackupStatus source_status_;
  BackupStatus target_status_;
};

}  // namespace

Task<Result<std::optional<ResyncResult>>> ResyncVolume(MirrorLink& link, VolumeInfo source, ResyncOptions options) {
  Resync resync(link, std::move(source), options);
  co_return co_await resync.Run();
}

}  // namespace rowan
