#include "admin/mirror/volume_mirror.h"

#include <absl/strings/str_split.h>

#include "admin/mirror/round_copier.h"
#include "cluster/mirrored_settings.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {
namespace {

// The snapshots of the source that have one version.
struct SourceVersion {
  WallTime time = WallTime::max();
  std::vector<MirroredSnapshot> mirrored_snapshots;
  std::vector<std::string> hidden_names;  // Those of this mirror.
  // See BackupStatus::composite_snapshots. The mirror passes it, and copies it afterwards if its release is current or
  // it has a name that users see.
  bool is_composite = false;
  bool has_listed_name = false;
};

std::string GetMirroredName(const SnapshotInfo& snapshot) {
  const std::vector<std::string> parts = absl::StrSplit(snapshot.name, '/');
  return parts.size() == 1 ? snapshot.name : MakeMirroredReleaseName(parts[1], snapshot.version);
}

Task<Result<MirroredSettings>> ReadCatalog(ClusterAccess& cluster, VolumeInfo volume) {
  const GetMirroredSettingsRequest request{volume.id};
  if (cluster.is_client) {
    if (cluster.gateways.feature_version() >= kFeatureVersion5) {
      co_return co_await cluster.gateways.Call(MirrorClientRequest<GetMirroredSettingsRequest>{request});
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const auto commands,
                              co_await cluster.gateways.Call(ListRecoveryCommandsRequest{volume.id}));
    co_return ParseRecoveryCommands(commands);
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await cluster.groups.RefreshTopology());
  if (cluster.groups.topology().HasFeatureVersion(kFeatureVersion5)) {
    co_return co_await cluster.groups.CallGroup(kCatalogGroup, request);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const auto channels,
                            co_await cluster.groups.CallGroup(kCatalogGroup, ListChannelsRequest()));
  co_return SelectMirroredSettings(volume, cluster.groups.topology().grants, channels);
}

// The releases of `volume` that are or were current, oldest first in each channel. Empty for a client's grant, which
// shows only the current ones, through ReadCatalog.
Task<Result<std::vector<MirroredRelease>>> ListActiveReleases(ClusterAccess& cluster, VolumeInfo volume) {
  std::vector<MirroredRelease> releases;
  if (cluster.is_client) co_return releases;
  ROWAN_CO_ASSIGN_OR_RETURN(const auto channels,
                            co_await cluster.groups.CallGroup(kCatalogGroup, ListChannelsRequest()));
  const auto is_volume = [&](const ReleasedVolume& released) { return released.view.volume == volume.id; };
  for (const ChannelOverview& channel : channels) {
    for (const ReleaseOverview& overview : channel.releases) {
      if (overview.state == ReleaseState::kActive && !overview.is_candidate &&
          std::ranges::any_of(overview.release.volumes, is_volume)) {
        releases.push_back(MakeMirroredRelease(overview.release, channel.retention_count));
      }
    }
  }
  co_return releases;
}

class MirrorUpdate {
 public:
  MirrorUpdate(MirrorLink& link, MirrorProgress& progress)
      : link_(link), progress_(progress), hidden_prefix_(MakeMirrorSnapshotPrefix(link.target_id)) {}

  Task<Result<MirrorResult>> Run(VolumeId source_volume, std::string target_name) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ReadSourceCatalog(source_volume));
    ROWAN_CO_ASSIGN_OR_RETURN(target_, co_await FindOrCreateTarget(std::move(target_name)));
    ROWAN_CO_RETURN_IF_ERROR(co_await ReadMirrorStatus());
    const VolumeClientOptions options{.volume_name = target_.name, .host_name = "mirror", .is_writer = false};
    ROWAN_CO_ASSIGN_OR_RETURN(writer_, co_await VolumeClient::Open(link_.target.gateways, options));
    Status status = co_await CopyVersions();
    while (!status.ok() && unreadable_range_) {
      status = co_await PassLostData(*std::exchange(unreadable_range_, std::nullopt), status);
      if (status.ok()) status = co_await CopyVersions();
    }
    // A client that cannot be closed expires.
    std::ignore = co_await writer_->Close();
    if (status.code == ErrorCode::kReadOnly) {
      // The client no longer belongs to a round, which a promotion would explain.
      ROWAN_CO_RETURN_IF_ERROR(co_await ReadMirrorStatus());
      co_return MakeError(ErrorCode::kConflict, "the session has expired, or another `rowan mirror` has taken over");
    }
    ROWAN_CO_RETURN_IF_ERROR(status);
    std::set<InodeId> lost_files;
    for (const auto& [inode, offset] : status_.lost_offsets) lost_files.insert(inode);
    for (const FileRange& lost : status_.lost_ranges) lost_files.insert(lost.inode);
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<std::string> missing_releases, co_await ListMissingReleases());
    co_return MirrorResult{status_.source_version, std::move(skipped_snapshots_), lost_files.size(),
                           std::move(missing_releases)};
  }

 private:
  // The snapshots of the source's current releases that the last round could not create, by name.
  std::map<std::string, Version> ListSkippedReleases() const {
    std::map<std::string, Version> versions;
    for (const MirroredRelease& release : ListEntries<MirroredRelease>(settings_)) {
      const auto snapshot = release.snapshots.find(source_.name);
      if (snapshot == release.snapshots.end()) continue;
      std::string name = MakeMirroredReleaseName(release.channel, snapshot->second);
      if (std::ranges::count(skipped_snapshots_, name) > 0) versions[std::move(name)] = snapshot->second;
    }
    return versions;
  }

  // Likewise, those for which the mirror goes back.
  std::map<std::string, Version> ListSnapshotsToGoBackFor() const {
    std::map<std::string, Version> versions = ListSkippedReleases();
    for (const auto& [version, snapshots] : versions_) {
      if (!snapshots.is_composite || !snapshots.has_listed_name) continue;
      for (const MirroredSnapshot& snapshot : snapshots.mirrored_snapshots) {
        if (std::ranges::count(skipped_snapshots_, snapshot.name) > 0) versions[snapshot.name] = version;
      }
    }
    return versions;
  }

  Task<Result<std::vector<std::string>>> ListMissingReleases() {
    std::vector<std::string> names;
    for (const auto& [name, version] : ListSkippedReleases()) names.push_back(name);
    if (names.empty()) co_return names;
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus status,
                              co_await link_.CallSource(GetBackupStatusRequest{source_.group, source_.id}));
    if (!status.is_demoted) names.clear();
    co_return names;
  }

  // The channels are read before the last round's snapshot is taken, so that the mirror gets their releases.
  Task<Status> ReadSourceCatalog(VolumeId source_volume) {
    ROWAN_CO_ASSIGN_OR_RETURN(source_, co_await link_.CallSource(LookUpVolumeRequest{source_volume}));
    const WallTime read_time = link_.runtime().GetWallTime();
    const auto read_catalog = [volume = source_](ClusterAccess& cluster) { return ReadCatalog(cluster, volume); };
    ROWAN_CO_ASSIGN_OR_RETURN(settings_, co_await link_.source.Call(link_.runtime(), read_catalog));
    const auto get_feature_version = [](ClusterAccess& cluster) -> Task<Result<FeatureVersion>> {
      co_return cluster.gateways.feature_version();
    };
    ROWAN_CO_ASSIGN_OR_RETURN(source_feature_version_,
                              co_await link_.source.Call(link_.runtime(), get_feature_version));
    settings_.source_cluster = link_.source_id;
    settings_.read_time = read_time;
    for (std::optional<uint32_t> user_id = 0; user_id;) {
      ROWAN_CO_ASSIGN_OR_RETURN(const UserQuotaPage page,
                                co_await link_.CallSource(ListUserQuotasRequest{source_.group, source_.id, *user_id}));
      AddUserQuotas(page, settings_);
      user_id = page.next_user_id;
    }
    co_return Status();
  }

  Task<Result<VolumeInfo>> FindOrCreateTarget(std::string name) {
    Result<VolumeInfo> target = co_await link_.CallTarget(LookUpVolumeRequest{.name = name});
    if (target.code() == ErrorCode::kNotFound) {
      ROWAN_CO_ASSIGN_OR_RETURN(const Attributes root,
                                co_await link_.QuerySource({source_.id}, GetAttributesQuery{kRootInode}));
      target = co_await link_.CallTarget(CreateVolumeRequest{.request_id = MakeRequestId(link_.runtime()),
                                                             .name = name,
                                                             .block_size_bytes = source_.is_block ? root.size : 0,
                                                             .mirror_source = source_.id});
    }
    ROWAN_CO_RETURN_IF_ERROR(target);
    if (!link_.target.is_client) ROWAN_CO_RETURN_IF_ERROR(co_await link_.target.groups.RefreshTopology());
    co_return target;
  }

  // Waits for the revert of FinishMirrorRound::discards_changes.
  Task<Result<BackupStatus>> ReadTargetStatus() {
    for (Backoff backoff(link_.runtime(), 5ms, 200ms);; co_await backoff.Wait()) {
      ROWAN_CO_ASSIGN_OR_RETURN(BackupStatus status,
                                co_await link_.CallTarget(GetBackupStatusRequest{target_.group, target_.id}));
      if (!status.is_reverting || !status.mirror || status.mirror->is_promoted) co_return status;
    }
  }

  Task<Status> ReadMirrorStatus() {
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus status, co_await ReadTargetStatus());
    if (!status.mirror || status.mirror->source_volume != source_.id) {
      co_return MakeError(ErrorCode::kNotPermitted,
                          "the target cluster already has a volume {:?}, which is not a mirror of this one",
                          target_.name);
    }
    if (status.mirror->is_promoted) {
      co_return MakeError(ErrorCode::kNotPermitted,
                          "the mirror has been promoted, and only `rowan mirror --resync` overwrites it");
    }
    status_ = *status.mirror;
    co_return Status();
  }

  Task<Status> CopyVersions() {
    if (writer_->volume().id != target_.id) {
      co_return MakeError(ErrorCode::kConflict, "volume {:?} of the target cluster has been replaced", target_.name);
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await ListSourceVersions());
    if (IsRoundBehind()) ROWAN_CO_RETURN_IF_ERROR(co_await ReturnFromPassedVersion(/*is_last=*/false));
    // The hidden snapshots of an interrupted update come first, so that repeated failures do not accumulate them.
    Version interrupted_version = status_.round_version;
    for (const auto& [version, snapshots] : versions_) {
      if (version > status_.source_version && !snapshots.hidden_names.empty()) {
        interrupted_version = std::max(interrupted_version, version);
      }
    }
    if (interrupted_version) {
      ROWAN_CO_RETURN_IF_ERROR(co_await CopyVersionsUpTo(interrupted_version, /*is_last=*/false));
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const SnapshotInfo live, co_await CreateMirrorSnapshot(link_, source_, Version()));
    ROWAN_CO_RETURN_IF_ERROR(co_await ListSourceVersions());
    ROWAN_CO_RETURN_IF_ERROR(co_await CopyVersionsUpTo(live.version, /*is_last=*/true));
    co_return co_await CopyPassedReleases();
  }

  // A current release can have a version that the mirror has passed without a copy, as after a failback.
  Task<Status> CopyPassedReleases() {
    for (const auto& [name, version] : ListSnapshotsToGoBackFor()) {
      // The target would not keep the copy: see KeepPassedVersion.
      if (writer_->feature_version() < kFeatureVersion5 || !status_.lost_offsets.empty() ||
          !status_.lost_ranges.empty()) {
        break;
      }
      ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus target,
                                co_await link_.CallTarget(GetBackupStatusRequest{target_.group, target_.id}));
      if (version >= status_.source_version || target.snapshot_sources.contains(name) ||
          target.copied_versions.contains(version)) {
        continue;
      }
      // It is a new one, because a superseded process may yet delete those that it has listed.
      const Result<SnapshotInfo> hidden = co_await CreateMirrorSnapshot(link_, source_, version);
      if (hidden.code() == ErrorCode::kStale && co_await IsAbsentFromSource(version)) continue;
      ROWAN_CO_RETURN_IF_ERROR(hidden);
      versions_[version].hidden_names.push_back(hidden->name);
      status_.round_version = version;
      ROWAN_CO_RETURN_IF_ERROR(co_await ReturnFromPassedVersion(/*is_last=*/true));
    }
    co_return Status();
  }

  bool IsRoundBehind() const { return status_.round_version && status_.round_version < status_.source_version; }

  // Stages `round_version`, and then the version that the mirror shows. Requires IsRoundBehind().
  Task<Status> ReturnFromPassedVersion(bool is_last) {
    const Version passed_version = status_.round_version;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunRound(passed_version, /*is_last=*/false));
    // What the source has lost of that version must be copied again from this one.
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus target,
                              co_await link_.CallTarget(GetBackupStatusRequest{target_.group, target_.id}));
    const MirrorStatus staged = target.mirror.value_or(MirrorStatus());
    status_.lost_offsets = staged.lost_offsets;
    status_.lost_ranges = staged.lost_ranges;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunRound(status_.source_version, is_last));
    // After a loss the round goes on, and may still need it.
    if (status_.round_version) co_return Status();
    co_return co_await DeleteHiddenSnapshotsIfPassed(passed_version);
  }

  // Lets the unfinished round go on if only its data version lacks `lost`, because the live file has been restored or
  // deleted. The round then takes its data from a new snapshot, and shows no version before that one. The differences
  // up to there replace every byte in which that snapshot differs from the version that was being copied.
  Task<Status> PassLostData(FileRange lost, Status failure) {
    const Version data_version = std::max(status_.round_version, status_.round_min_finish_version);
    // An outage must not make the mirror skip snapshots, so only the stores' own answers count as a loss.
    if (!IsDataLost(failure) || !(co_await link_.ReadSourceIfLinked({source_.id}, lost.inode, lost.range)).ok()) {
      co_return MakeError(failure.code, "{}; if `rowan fsck {}` lists lost files, restore or delete them", failure,
                          source_.name);
    }
    // A repair may have succeeded meanwhile.
    if (!IsDataLost((co_await link_.ReadSourceIfLinked({source_.id, data_version}, lost.inode, lost.range)).status())) {
      co_return failure;
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const SnapshotInfo live, co_await CreateMirrorSnapshot(link_, source_, Version()));
    status_.round_min_finish_version = live.version;
    ROWAN_CO_RETURN_IF_ERROR(co_await BeginRound(status_.round_version));
    co_return co_await ReadMirrorStatus();
  }

  Task<Status> ListSourceVersions() {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await link_.QuerySource({source_.id}, ListSnapshotsQuery()));
    versions_.clear();
    // The recovery commands publish these names, so no user's snapshot may take one.
    std::set<std::string> release_names;
    for (const SnapshotInfo& snapshot : snapshots) {
      if (snapshot.name.starts_with(kReleaseSnapshotPrefix)) release_names.insert(GetMirroredName(snapshot));
    }
    for (const SnapshotInfo& snapshot : snapshots) {
      if (snapshot.name.starts_with(hidden_prefix_)) {
        versions_[snapshot.version].hidden_names.push_back(snapshot.name);
      } else if (!IsHiddenSnapshotName(snapshot.name) || snapshot.name.starts_with(kReleaseSnapshotPrefix)) {
        const std::string name = release_names.contains(snapshot.name)
                                     ? fmt::format("{:.36}-user-v{}", snapshot.name, snapshot.version)
                                     : GetMirroredName(snapshot);
        versions_[snapshot.version].mirrored_snapshots.push_back({name, snapshot.version, snapshot.creation_time});
        versions_[snapshot.version].has_listed_name |= !IsHiddenSnapshotName(snapshot.name);
      } else {
        continue;
      }
      WallTime& time = versions_[snapshot.version].time;
      time = std::min(time, snapshot.creation_time);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus status,
                              co_await link_.CallSource(GetBackupStatusRequest{source_.group, source_.id}));
    for (const Version version : status.composite_snapshots) {
      if (const auto found = versions_.find(version); found != versions_.end()) found->second.is_composite = true;
    }
    co_return co_await CheckVersionsAreKept();
  }

  Task<Status> CheckVersionsAreKept() {
    for (const Version version : {status_.source_version, status_.round_version, status_.round_staged_version,
                                  status_.round_min_finish_version}) {
      if (!version || versions_.contains(version)) {
        continue;
      }
      const MirrorStatus previous = status_;
      ROWAN_CO_RETURN_IF_ERROR(co_await ReadMirrorStatus());
      if (status_.source_version != previous.source_version) {
        co_return MakeError(ErrorCode::kConflict, "another `rowan mirror` has taken over");
      }
      ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus source,
                                co_await link_.CallSource(GetBackupStatusRequest{source_.group, source_.id, version}));
      if (source.had_probed_version == true) {
        co_return MakeError(ErrorCode::kNotPermitted,
                            "the source no longer has version {}, because the mirror was detached; promote the mirror, "
                            "or delete it to copy the volume again",
                            version);
      }
      co_return MakeError(ErrorCode::kNotPermitted,
                          "the source lacks version {}{}; the mirror may have the only copy of the later work, so keep "
                          "it, and see \"Restoring a cluster\" in docs/runbooks.md",
                          version,
                          source.had_probed_version ? ", because it has been restored from an older backup"
                                                    : ", because the mirror was detached or the source was restored");
    }
    co_return Status();
  }

  Task<Status> CopyVersionsUpTo(Version last_version, bool is_last) {
    for (auto& [version, snapshots] : versions_) {
      const Version first_version = status_.round_version ? status_.round_version : status_.source_version + 1;
      if (version < first_version || version >= last_version || snapshots.is_composite) {
        continue;
      }
      if (snapshots.hidden_names.empty()) {
        const Result<SnapshotInfo> hidden = co_await CreateMirrorSnapshot(link_, source_, version);
        if (hidden.code() == ErrorCode::kStale && co_await IsAbsentFromSource(version)) {
          snapshots.mirrored_snapshots.clear();  // They have been deleted since the listing.
          continue;
        }
        ROWAN_CO_RETURN_IF_ERROR(hidden);
        snapshots.hidden_names.push_back(hidden->name);
      }
      ROWAN_CO_RETURN_IF_ERROR(co_await RunRound(version, /*is_last=*/false));
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await RunRound(last_version, is_last));
    // An earlier process may have ended between a round and its cleanup.
    for (const auto& [version, snapshots] : versions_) {
      ROWAN_CO_RETURN_IF_ERROR(co_await DeleteHiddenSnapshotsIfPassed(version));
    }
    co_return Status();
  }

  // kStale does not prove this, because a volume that is deleted and then restored gives the same error.
  Task<bool> IsAbsentFromSource(Version version) {
    const auto snapshots = co_await link_.QuerySource({source_.id}, ListSnapshotsQuery());
    co_return snapshots.ok() && std::ranges::count(*snapshots, version, &SnapshotInfo::version) == 0;
  }

  Task<Status> RunRound(Version version, bool is_last) {
    if (!versions_.contains(version)) {
      co_return MakeError(ErrorCode::kConflict, "another command has deleted the snapshot of version {}", version);
    }
    const Version base = status_.source_version;
    const bool sends_all_fields = std::min(source_feature_version_, writer_->feature_version()) >= kFeatureVersion6;
    const bool sends_all_inodes = !base && !status_.round_staged_version && status_.round_cursor.empty();
    const bool lacks_fields = !status_.has_all_inode_fields && !sends_all_inodes;
    ROWAN_CO_RETURN_IF_ERROR(co_await BeginRound(version));
    const RoundPlan plan{{source_.group, source_.id, status_.round_staged_version ? status_.round_staged_version : base,
                          version, status_.round_cursor},
                         std::max(version, status_.round_min_finish_version),
                         status_.epoch,
                         status_.lost_offsets,
                         status_.lost_ranges,
                         /*resends_extended_inodes=*/sends_all_fields && lacks_fields};
    // Lost data must be copied again, so that round returns through the source.
    const bool discards_changes = writer_->feature_version() >= kFeatureVersion6 && version == base &&
                                  status_.round_staged_version && !status_.round_min_finish_version &&
                                  status_.lost_offsets.empty() && status_.lost_ranges.empty();
    RoundOutcome outcome;
    if (!discards_changes) outcome = co_await CopyRound(link_, plan, *writer_, progress_);
    unreadable_range_ = outcome.unreadable_range;
    ROWAN_CO_RETURN_IF_ERROR(outcome.status);
    // An earlier release may have begun a round to a composite version.
    if (version < std::max(plan.data_version, base) || (version > base && versions_[version].is_composite)) {
      status_.round_staged_version = version;
      status_.round_cursor.clear();
      co_return Status();
    }
    UpdateMirrorRequest request{target_.group, target_.id, status_.epoch};
    ROWAN_CO_ASSIGN_OR_RETURN(FinishMirrorRound step, co_await MakeFinishStep(version, is_last));
    const bool has_all_inode_fields = sends_all_fields && !(discards_changes && lacks_fields);
    step.has_all_inode_fields = has_all_inode_fields;
    step.discards_changes = discards_changes;
    step.recovered_files = outcome.recovered_files;
    step.recovered_ranges = outcome.recovered_ranges;
    request.step = std::move(step);
    Result<std::vector<std::string>> skipped_snapshots = co_await link_.CallTarget(request);
    // A publish of the mirror holds it, for a bounded time.
    for (Backoff backoff(link_.runtime(), 5ms, 200ms); skipped_snapshots.code() == ErrorCode::kVolumeHeld;) {
      co_await backoff.Wait();
      skipped_snapshots = co_await link_.CallTarget(request);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(skipped_snapshots_, std::move(skipped_snapshots));
    status_ = {.source_version = version,
               .epoch = status_.epoch + 1,
               .lost_offsets = outcome.lost_offsets,
               .lost_ranges = outcome.lost_ranges,
               .has_all_inode_fields = has_all_inode_fields};
    if (discards_changes) ROWAN_CO_RETURN_IF_ERROR(co_await ReadTargetStatus());
    co_return co_await DeleteHiddenSnapshotsIfPassed(base);
  }

  Task<Status> BeginRound(Version version) {
    status_.round_version = version;
    BeginMirrorRound step{version,
                          versions_[version].time,
                          writer_->session(),
                          status_.round_min_finish_version,
                          status_.round_staged_version,
                          /*goes_back=*/IsRoundBehind()};
    if (step.goes_back) {
      ROWAN_CO_ASSIGN_OR_RETURN(step.unfinished_imports, co_await ListUnfinishedImports(version));
    }
    co_return (co_await link_.CallTarget(UpdateMirrorRequest{target_.group, target_.id, ++status_.epoch, step}))
        .status();
  }

  Task<Result<std::vector<UnfinishedFile>>> ListUnfinishedImports(Version version) {
    ROWAN_CO_ASSIGN_OR_RETURN(UnfinishedPage page,
                              co_await link_.QuerySource({source_.id, version}, ListUnfinishedQuery()));
    std::erase_if(page.files, [](const UnfinishedFile& file) { return static_cast<bool>(file.inode); });
    co_return std::move(page.files);
  }

  // `settings_`, but in place of a release that comes after `version`, the newest of that channel that the mirror has
  // by the end of that round: an earlier one that the source still lists, or else the one that the mirror has saved.
  Task<Result<MirroredSettings>> SelectSettingsForRound(Version version) {
    const auto get_version = [&](const MirroredRelease& release) {
      const auto found = release.snapshots.find(source_.name);
      return found != release.snapshots.end() ? found->second : Version();
    };
    const auto is_later = [&](const MirroredRelease& release) { return get_version(release) > version; };
    MirroredSettings settings = settings_;
    if (std::ranges::none_of(ListEntries<MirroredRelease>(settings), is_later)) co_return settings;
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus target, co_await ReadTargetStatus());
    std::map<std::string, MirroredRelease> copied_releases;  // By channel.
    for (const MirroredRelease& saved : ListEntries<MirroredRelease>(target.settings.value_or(MirroredSettings()))) {
      copied_releases[saved.channel] = saved;
    }
    const auto list_releases = [volume = source_](ClusterAccess& cluster) {
      return ListActiveReleases(cluster, volume);
    };
    ROWAN_CO_ASSIGN_OR_RETURN(const auto releases, co_await link_.source.Call(link_.runtime(), list_releases));
    // A rollback is a later release of an earlier snapshot, so only the list gives the order. A release that precedes
    // the saved one there, or whose channel no longer lists that, may be a held older one.
    std::set<std::string> unordered_channels;
    for (const auto& [channel, saved] : copied_releases) unordered_channels.insert(channel);
    for (const MirroredRelease& release : releases) {
      if (unordered_channels.contains(release.channel)) {
        if (release.snapshots != copied_releases.at(release.channel).snapshots) continue;
        unordered_channels.erase(release.channel);
      }
      const Version release_version = get_version(release);
      const bool is_copied = release_version == version || target.snapshot_sources.contains(MakeMirroredReleaseName(
                                                               release.channel, release_version));
      if (is_copied) copied_releases[release.channel] = release;
    }
    for (MirroredSetting& setting : settings.entries) {
      auto* const release = std::get_if<MirroredRelease>(&setting);
      if (release != nullptr && is_later(*release) && copied_releases.contains(release->channel)) {
        *release = copied_releases.at(release->channel);
      }
    }
    co_return settings;
  }

  Task<Result<FinishMirrorRound>> MakeFinishStep(Version version, bool is_last) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeUsage usage,
                              co_await link_.QuerySource({source_.id, version}, GetUsageQuery()));
    FinishMirrorRound step{.quota_bytes = usage.quota_bytes, .is_last_round = is_last};
    ROWAN_CO_ASSIGN_OR_RETURN(step.unfinished_imports, co_await ListUnfinishedImports(version));
    for (auto entry = is_last ? versions_.begin() : versions_.find(version); entry != versions_.upper_bound(version);
         ++entry) {
      std::ranges::copy(entry->second.mirrored_snapshots, std::back_inserter(step.snapshots));
    }
    if (writer_->feature_version() >= kFeatureVersion6) {
      // With each round, so that a promotion after an interrupted update has no settings older than its content.
      ROWAN_CO_ASSIGN_OR_RETURN(step.settings, co_await SelectSettingsForRound(version));
    } else if (is_last && writer_->feature_version() >= kFeatureVersion5) {
      for (MirroredSetting& setting : step.settings.emplace(settings_).entries) {
        if (auto* release = std::get_if<MirroredRelease>(&setting)) release->volume_ids.clear();
      }
    } else if (is_last) {
      step.recovery_commands = ConvertToRecoveryCommands(source_.name, settings_);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus status,
                              co_await link_.CallSource(GetBackupStatusRequest{source_.group, source_.id}));
    step.last_inode = status.last_inode;
    co_return step;
  }

  // Not even a concurrent process needs these, because a round that goes back creates another hidden snapshot.
  Task<Status> DeleteHiddenSnapshotsIfPassed(Version version) {
    const auto found = versions_.find(version);
    if (found == versions_.end() || version >= status_.source_version) {
      co_return Status();
    }
    for (const std::string& name : std::exchange(found->second.hidden_names, {})) {
      const Result<Empty> result = co_await link_.CallSource(
          DeleteSnapshotRequest{source_.group, source_.id, name, MakeRequestId(link_.runtime())});
      if (!result.ok() && result.code() != ErrorCode::kNotFound) {
        co_return result.status();
      }
    }
    co_return Status();
  }

  MirrorLink& link_;
  MirrorProgress& progress_;
  const std::string hidden_prefix_;
  VolumeInfo source_;
  VolumeInfo target_;
  FeatureVersion source_feature_version_{};
  MirrorStatus status_;
  std::map<Version, SourceVersion> versions_;
  MirroredSettings settings_;
  std::vector<std::string> skipped_snapshots_;
  std::optional<FileRange> unreadable_range_;  // Of the round that has just failed.
  std::unique_ptr<VolumeClient> writer_;
};

}  // namespace

std::string MakeMirrorSnapshotPrefix(ClusterId target_cluster) {
  return target_cluster ? fmt::format("{}{:016x}/", kMirrorSnapshotPrefix, target_cluster)
                        : std::string(kMirrorSnapshotPrefix);
}

Task<Result<SnapshotInfo>> CreateMirrorSnapshot(MirrorLink& link, const VolumeInfo& source, Version version) {
  return link.CallSource(CreateSnapshotRequest{
      .group = source.group,
      .volume = source.id,
      .name = fmt::format("{}{:016x}", MakeMirrorSnapshotPrefix(link.target_id), link.runtime().GetRandom()),
      .request_id = MakeRequestId(link.runtime()),
      .source_snapshot = version});
}

Task<Result<MirrorResult>> UpdateMirror(MirrorLink& link, VolumeId source_volume, std::string target_name,
                                        MirrorProgress& progress) {
  MirrorUpdate update(link, progress);
  co_return co_await update.Run(source_volume, std::move(target_name));
}

}  // namespace rowan
