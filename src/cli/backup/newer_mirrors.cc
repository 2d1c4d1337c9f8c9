#include "cli/backup/newer_mirrors.h"

#include <set>

#include "cluster/grant_rules.h"
#include "cluster/mirrored_settings.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {

Result<NewerMirrors> NewerMirrors::Fetch(AdminClient& admin, VolumeId promoted_volume, MirroredSettings settings,
                                         bool is_repeated_promotion) {
  ROWAN_ASSIGN_OR_RETURN(const auto overviews, admin.CallCatalog(ListVolumesRequest()));
  NewerMirrors result;
  result.promoted_settings_ = std::move(settings);
  result.is_repeated_promotion_ = is_repeated_promotion;
  std::set<GroupId> silent_shards;
  for (const VolumeOverview& overview : overviews) {
    const VolumeInfo& volume = overview.info;
    if (volume.id == promoted_volume) continue;
    if (!silent_shards.contains(volume.group)) {
      const Result<BackupStatus> status = admin.CallVolume(GetBackupStatusRequest{volume.group, volume.id});
      Result<MirroredSettings> other = status.ok() ? GetMirroredSettings(*status) : status.status();
      if (other.ok() && MayBeNewer(*other, result.promoted_settings_)) {
        const bool is_order_unknown = MayBeNewer(result.promoted_settings_, *other);
        result.mirrors_.push_back({volume.name, /*has_answered=*/true, *std::move(other), is_order_unknown});
      }
      if (!IsRetryable(status.code())) continue;
      silent_shards.insert(volume.group);
    }
    result.mirrors_.push_back({volume.name});
  }
  return result;
}

bool NewerMirrors::DecidesGrant(const BackupStatus& status, const Grant& grant) const {
  if (!status.mirror) return false;
  const Result<MirroredSettings> settings = GetMirroredSettings(status);
  if (!settings.ok()) return !status.mirror->is_promoted;
  if (settings->source_cluster != promoted_settings_.source_cluster) return false;
  if (!status.mirror->is_promoted || FindGrantForTarget(*settings, grant) != nullptr) return true;
  // If an earlier promotion has left `grant` although its settings lack it, it has been given in this cluster. But a
  // promotion is repeated when its commands have not been run.
  return is_repeated_promotion_ && IsNewer(*settings, promoted_settings_);
}

bool NewerMirrors::HasGrant(const Grant& grant) const {
  return std::ranges::any_of(
      mirrors_, [&](const Mirror& mirror) { return FindGrantForTarget(mirror.settings, grant) != nullptr; });
}

// A mirror has every grant that covers its volume or one of its channels.
std::string NewerMirrors::FindObjection(const Grant& grant) const {
  const auto is_covered = [&](const std::string& name) { return CoversTarget(grant, name); };
  for (const Mirror& mirror : mirrors_) {
    const bool applies = grant.scope == GrantScope::kVolume
                             ? is_covered(mirror.volume_name)
                             : std::ranges::any_of(ListReleasedChannels(mirror.settings), is_covered);
    const Grant* const newer = FindGrantForTarget(mirror.settings, grant);
    if (applies && (newer == nullptr || !HaveEqualEncodings(*newer, grant))) return mirror.DescribeObjection();
  }
  return {};
}

// An older release is still needed if this cluster lacks a snapshot of the newer one.
Result<std::string> NewerMirrors::FindObjection(const MirroredRelease& release, const ReleaseCheck& can_publish) const {
  for (const Mirror& mirror : mirrors_) {
    for (const MirroredRelease& newer : ListEntries<MirroredRelease>(mirror.settings)) {
      if (newer.channel != release.channel || newer.snapshots == release.snapshots) continue;
      ROWAN_ASSIGN_OR_RETURN(const bool is_complete, can_publish(newer));
      if (is_complete) return mirror.DescribeObjection();
    }
  }
  return std::string();
}

std::string NewerMirrors::Mirror::DescribeObjection() const {
  if (is_order_unknown) return fmt::format("A clock was wrong, so the mirror {} may have newer settings", volume_name);
  return has_answered ? fmt::format("The mirror {} has newer settings", volume_name)
                      : fmt::format("The settings of {} are unknown, because its shard does not answer", volume_name);
}

}  // namespace rowan
