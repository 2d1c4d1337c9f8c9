#include "cli/backup/obsolete_settings.h"

#include <set>

#include "cluster/grant_rules.h"
#include "cluster/grant_table.h"
#include "cluster/mirrored_settings.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/user_quota.h"

namespace rowan {
namespace {

// Whether `replacement` would overwrite `grant` and lacks one of its rights.
bool ReducesGrant(const Grant& replacement, const Grant& grant) {
  return HaveSameTarget(replacement, grant) &&
         ((grant.is_writable && !replacement.is_writable) || (replacement.squashes_root && !grant.squashes_root) ||
          (grant.may_snapshot && !replacement.may_snapshot) || (grant.may_publish && !replacement.may_publish));
}

// Whether `grant` covers a volume whose grants do not follow the source of `promoted_volume`, or a channel other than
// `recovered_channels`.
Result<bool> CoversLocalTarget(AdminClient& admin, const Grant& grant, VolumeId promoted_volume,
                               const std::set<std::string>& recovered_channels, const NewerMirrors& newer_mirrors) {
  if (grant.scope == GrantScope::kChannel) {
    ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest()));
    return std::ranges::any_of(channels, [&](const ChannelOverview& channel) {
      return CoversTarget(grant, channel.name) && !recovered_channels.contains(channel.name);
    });
  }
  ROWAN_ASSIGN_OR_RETURN(const auto overviews, admin.CallCatalog(ListVolumesRequest()));
  for (const VolumeOverview& overview : overviews) {
    const VolumeInfo& volume = overview.info;
    if (volume.id == promoted_volume || !CoversTarget(grant, volume.name)) continue;
    const Result<BackupStatus> status = admin.CallVolume(GetBackupStatusRequest{volume.group, volume.id});
    if (!status.ok() || !newer_mirrors.DecidesGrant(*status, grant)) return true;
  }
  return false;
}

Status AddRevocations(AdminClient& admin, const VolumeInfo& volume, const MirroredSettings& settings,
                      const NewerMirrors& newer_mirrors, std::vector<std::string>& commands) {
  const std::set<std::string> channels = ListReleasedChannels(settings);
  std::vector<Grant> grants = admin.topology().grants;
  // The widest come first, because a grant cannot be revoked while a pattern covers its target.
  std::ranges::sort(grants, [](const Grant& left, const Grant& right) { return HasPrecedence(right, left); });
  std::vector<Grant> kept_grants;
  for (const Grant& grant : grants) {
    const auto is_covered = [&](const std::string& name) { return CoversTarget(grant, name); };
    const bool applies =
        grant.scope == GrantScope::kVolume ? is_covered(volume.name) : std::ranges::any_of(channels, is_covered);
    // Each cluster has its own mirror grants.
    if (applies && !grant.may_mirror && !newer_mirrors.HasGrant(grant) &&
        FindGrantForTarget(settings, grant) == nullptr) {
      ROWAN_ASSIGN_OR_RETURN(const bool is_shared, CoversLocalTarget(admin, grant, volume.id, channels, newer_mirrors));
      const bool is_overriding = std::ranges::any_of(kept_grants, [&](const Grant& other) {
        return other.client_name == grant.client_name && other.scope == grant.scope &&
               CoversTarget(other, GetTargetName(grant));
      });
      const std::string command = "rowan access revoke " + FormatGrantTarget(grant);
      if (!is_shared && !is_overriding) {
        commands.push_back(command);
        continue;
      }
      // Its revocation would be refused, so it gets the rights that the source's pattern gives.
      std::optional<Grant> replacement =
          FindGrant(ListEntries<Grant>(settings), grant.client_name, grant.scope, grant.target_name);
      if (!is_shared && replacement) {
        replacement->target_name = grant.target_name;
        if (DescribeRights(*replacement) != DescribeRights(grant)) commands.push_back(MakeGrantCommand(*replacement));
      } else {
        commands.push_back(fmt::format("# The source lacks this grant, which {}: {}",
                                       is_shared ? "also applies to others in this cluster" : "overrides a pattern",
                                       command));
      }
    }
    kept_grants.push_back(grant);
  }
  return {};
}

Status AddQuotaRemovals(AdminClient& admin, const VolumeInfo& volume, const MirroredSettings& settings,
                        std::vector<std::string>& commands) {
  std::set<std::optional<uint32_t>> recovered_users;
  for (const MirroredQuota& quota : ListEntries<MirroredQuota>(settings)) recovered_users.insert(quota.user_id);
  const auto add_removal = [&](std::optional<uint32_t> user_id) {
    if (!recovered_users.contains(user_id)) {
      commands.push_back(MakeQuotaCommandPrefix(volume.name, user_id) + " --remove");
    }
  };
  for (std::optional<uint32_t> first_user_id = 0; first_user_id;) {
    ROWAN_ASSIGN_OR_RETURN(const UserQuotaPage page,
                           admin.CallVolume(ListUserQuotasRequest{volume.group, volume.id, *first_user_id}));
    // The default goes first, so that it never applies to a user whose setting has just been removed.
    if (*first_user_id == 0 && page.default_quota_bytes > 0) add_removal(std::nullopt);
    for (const auto& [user_id, quota] : page.users) {
      if (!quota.is_default) add_removal(user_id);
    }
    first_user_id = page.next_user_id;
  }
  return {};
}

std::set<std::string> ListChannelVolumes(const ChannelOverview& channel) {
  std::set<std::string> names;
  if (!channel.current || channel.releases.empty()) return names;
  for (const ReleasedVolume& volume : channel.releases.back().release.volumes) names.insert(volume.name);
  return names;
}

// Only comments, because this cluster may have published the mirror in a channel of its own.
Status AddChannelRemovals(AdminClient& admin, const VolumeInfo& volume, const MirroredSettings& settings,
                          std::vector<std::string>& commands) {
  const std::set<std::string> recovered_channels = ListReleasedChannels(settings);
  ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest()));
  for (const ChannelOverview& channel : channels) {
    const std::set<std::string> names = ListChannelVolumes(channel);
    if (!names.contains(volume.name) || recovered_channels.contains(channel.name)) continue;
    commands.push_back(fmt::format(
        "# The source does not release {} in this channel: rowan release {}", volume.name,
        names.size() == 1 ? "delete " + channel.name : fmt::format("publish {} --drop {}", channel.name, volume.name)));
  }
  return {};
}

}  // namespace

Result<bool> ReducesSharedGrant(AdminClient& admin, const VolumeInfo& volume, const MirroredSettings& settings,
                                const NewerMirrors& newer_mirrors, const Grant& replacement) {
  const auto is_reduced = [&](const Grant& grant) { return ReducesGrant(replacement, grant); };
  if (std::ranges::none_of(admin.topology().grants, is_reduced)) return false;
  return CoversLocalTarget(admin, replacement, volume.id, ListReleasedChannels(settings), newer_mirrors);
}

std::string FormatDropOptions(const std::vector<ChannelOverview>& channels, const MirroredRelease& release) {
  const auto channel = std::ranges::find(channels, release.channel, &ChannelOverview::name);
  std::string options;
  if (channel == channels.end()) return options;
  for (const std::string& name : ListChannelVolumes(*channel)) {
    if (!release.snapshots.contains(name)) options += " --drop " + name;
  }
  return options;
}

Result<std::vector<std::string>> ListRemovalCommands(AdminClient& admin, const VolumeInfo& volume,
                                                     const MirroredSettings& settings,
                                                     const NewerMirrors& newer_mirrors) {
  std::vector<std::string> commands;
  ROWAN_RETURN_IF_ERROR(AddRevocations(admin, volume, settings, newer_mirrors, commands));
  ROWAN_RETURN_IF_ERROR(AddChannelRemovals(admin, volume, settings, commands));
  if (!volume.is_block) {
    ROWAN_RETURN_IF_ERROR(AddQuotaRemovals(admin, volume, settings, commands));
  }
  return commands;
}

}  // namespace rowan
