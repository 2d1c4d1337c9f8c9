#include "cli/backup/recovery_plan.h"

#include "cli/backup/obsolete_settings.h"
#include "cluster/grant_rules.h"
#include "cluster/mirrored_settings.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/release_admin.h"

namespace rowan {
namespace {

// This cluster's copy of a release.
struct ReleaseCopy {
  std::string missing_snapshot;  // VOLUME@SNAPSHOT; empty if the copy is complete.
  bool has_unfinished_files = false;
};

// The snapshot `name`, if it is the copy of the source's `source_version`. Any other snapshot may have that name: one
// that was taken of the mirror, or one of a volume that is no mirror of `source_volume`. That is VolumeId() in the
// settings of an earlier feature version.
Result<std::optional<View>> FindCopy(AdminClient& admin, const std::string& volume_name, const std::string& name,
                                     VolumeId source_volume, Version source_version) {
  const Result<VolumeInfo> volume = admin.FindVolume(volume_name);
  if (volume.code() == ErrorCode::kNotFound) return std::optional<View>();
  ROWAN_RETURN_IF_ERROR(volume);
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(*volume, ListSnapshotsQuery()));
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotInfo::name);
  if (snapshot == snapshots.end()) return std::optional<View>();
  ROWAN_ASSIGN_OR_RETURN(BackupStatus status, admin.CallVolume(GetBackupStatusRequest{volume->group, volume->id}));
  if (source_volume && (!status.mirror || status.mirror->source_volume != source_volume)) return std::optional<View>();
  // A leader of release 0.4 lists only one copy of each version.
  const bool is_copy =
      status.snapshot_sources[name] == source_version || status.copied_versions[source_version] == snapshot->version;
  return is_copy ? std::optional(View{volume->id, snapshot->version}) : std::nullopt;
}

Result<ReleaseCopy> InspectCopy(AdminClient& admin, const MirroredRelease& release) {
  ReleaseCopy copy;
  for (const auto& [volume_name, version] : release.snapshots) {
    const std::string name = MakeMirroredReleaseName(release.channel, version);
    const auto id = release.volume_ids.find(volume_name);
    const VolumeId source_volume = id != release.volume_ids.end() ? id->second : VolumeId();
    ROWAN_ASSIGN_OR_RETURN(const std::optional<View> view, FindCopy(admin, volume_name, name, source_volume, version));
    if (!view) {
      copy.missing_snapshot = fmt::format("{}@{}", volume_name, name);
      continue;
    }
    ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
    ViewReader reader(*pool, *view);
    ROWAN_ASSIGN_OR_RETURN(const UnfinishedPage page, admin.runtime().Run(reader.RunQuery(ListUnfinishedQuery())));
    copy.has_unfinished_files |= !page.files.empty();
  }
  return copy;
}

class RecoveryPlan {
 public:
  RecoveryPlan(AdminClient& admin, const VolumeInfo& volume, const MirroredSettings& settings,
               const NewerMirrors& newer_mirrors)
      : admin_(admin), volume_(volume), settings_(settings), newer_mirrors_(newer_mirrors) {}

  Result<std::vector<std::string>> ListCommands() {
    ROWAN_ASSIGN_OR_RETURN(channels_, admin_.CallCatalog(ListChannelsRequest()));
    ROWAN_ASSIGN_OR_RETURN(commands_, ListRemovalCommands(admin_, volume_, settings_, newer_mirrors_));
    for (const MirroredSetting& setting : settings_.entries) {
      ROWAN_RETURN_IF_ERROR(std::visit([this](const auto& entry) { return this->AddCommands(entry); }, setting));
    }
    return std::move(commands_);
  }

 private:
  void AddCommand(const std::string& objection, const std::string& command) {
    commands_.push_back(objection.empty() ? command : fmt::format("# {}: {}", objection, command));
  }

  Status AddCommands(const Grant& grant) {
    std::string objection = newer_mirrors_.FindObjection(grant);
    if (objection.empty()) {
      ROWAN_ASSIGN_OR_RETURN(const bool is_harmful,
                             ReducesSharedGrant(admin_, volume_, settings_, newer_mirrors_, grant));
      if (is_harmful) objection = "This would reduce a grant which also applies to others in this cluster";
    }
    // The source had this grant, whatever its client may read of this cluster's own last release.
    const bool needs_force = grant.may_publish && std::ranges::any_of(channels_, [&](const ChannelOverview& channel) {
                               return channel.current && CoversTarget(grant, channel.name);
                             });
    AddCommand(objection, MakeGrantCommand(grant) + (needs_force ? " --force" : ""));
    return {};
  }

  // The source has released these very snapshots, with any unfinished files that they contain.
  Status AddCommands(const MirroredRelease& release) {
    const auto can_publish = [this](const MirroredRelease& newer) -> Result<bool> {
      ROWAN_ASSIGN_OR_RETURN(const ReleaseCopy copy, InspectCopy(admin_, newer));
      return copy.missing_snapshot.empty();
    };
    ROWAN_ASSIGN_OR_RETURN(const ReleaseCopy copy, InspectCopy(admin_, release));
    ROWAN_ASSIGN_OR_RETURN(const std::string objection, copy.missing_snapshot.empty()
                                                            ? newer_mirrors_.FindObjection(release, can_publish)
                                                            : "This cluster lacks " + copy.missing_snapshot);
    AddCommand(objection,
               MakePublishCommand(release, copy.has_unfinished_files) + FormatDropOptions(channels_, release));
    AddCommand(objection, MakeRetainCommand(release));
    return {};
  }

  Status AddCommands(const MirroredQuota& quota) {
    commands_.push_back(fmt::format("{} {}", MakeQuotaCommandPrefix(volume_.name, quota.user_id), quota.quota_bytes));
    return {};
  }

  AdminClient& admin_;
  const VolumeInfo& volume_;
  const MirroredSettings& settings_;
  const NewerMirrors& newer_mirrors_;
  std::vector<ChannelOverview> channels_;
  std::vector<std::string> commands_;
};

}  // namespace

Result<std::vector<std::string>> PlanRecovery(AdminClient& admin, const VolumeInfo& volume, const BackupStatus& status,
                                              bool is_repeated_promotion) {
  const Result<MirroredSettings> settings = GetMirroredSettings(status);
  if (settings.code() == ErrorCode::kNotFound) return std::vector<std::string>();
  if (!settings.ok()) {
    std::vector<std::string> comments{
        fmt::format("# Check the saved settings, and apply them by hand: {}", settings.status())};
    for (const std::string& command :
         status.settings ? ConvertToRecoveryCommands(volume.name, *status.settings) : status.recovery_commands) {
      comments.push_back(fmt::format("# {:?}", command));
    }
    return comments;
  }
  ROWAN_ASSIGN_OR_RETURN(const NewerMirrors newer_mirrors,
                         NewerMirrors::Fetch(admin, volume.id, *settings, is_repeated_promotion));
  return RecoveryPlan(admin, volume, *settings, newer_mirrors).ListCommands();
}

}  // namespace rowan
