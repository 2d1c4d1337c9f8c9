#include "cli/backup/obsolete_settings.h"

#include <set>

#include "cluster/grant_rules.h"
#include "cluster/grant_table.h"
#include "cluster/recovery_commands.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/user_quota.h"

namespace rowan {
namespace {

bool HasCommand(const std::vector<std::string>& commands, std::string_view prefix) {
  return std::ranges::any_of(commands, [&](const std::string& command) { return command.starts_with(prefix); });
}

std::string FormatGrantTarget(const Grant& grant) {
  return fmt::format("{} --{} '{}'", grant.client_name, GetScopeName(grant.scope), grant.target_name);
}

// Whether `replacement` would overwrite `grant` and lacks one of its rights.
bool ReducesGrant(const Grant& replacement, const Grant& grant) {
  return FormatGrantTarget(replacement) == FormatGrantTarget(grant) &&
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

Status AddRevocations(AdminClient& admin, const VolumeInfo& volume, const std::vector<std::string>& recovery_commands,
                      const NewerMirrors& newer_mirrors, std::vector<std::string>& commands) {
  const std::set<std::string> channels = ListRecoveredChannels(recovery_commands);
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
        !HasCommand(recovery_commands, "rowan access grant " + FormatGrantTarget(grant))) {
      ROWAN_ASSIGN_OR_RETURN(const bool is_shared, CoversLocalTarget(admin, grant, volume.id, channels, newer_mirrors));
      const bool is_overriding = std::ranges::any_of(kept_grants, [&](const Grant& other) {
        return other.client_name == grant.client_name && other.scope == grant.scope &&
               CoversTarget(other, grant.target_name);
      });
      const std::string command = "rowan access revoke " + FormatGrantTarget(grant);
      if (!is_shared && !is_overriding) {
        commands.push_back(command);
        continue;
      }
      // Its revocation would be refused, so it gets the rights that the source's pattern gives.
      std::optional<Grant> replacement =
          FindGrant(ListRecoveredGrants(recovery_commands), grant.client_name, grant.scope, grant.target_name);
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

Status AddQuotaRemovals(AdminClient& admin, const VolumeInfo& volume, const std::vector<std::string>& recovery_commands,
                        std::vector<std::string>& commands) {
  const auto add_removal = [&](std::string_view option) {
    const std::string prefix = fmt::format("rowan volume quota {} {} ", volume.name, option);
    if (!HasCommand(recovery_commands, prefix)) commands.push_back(prefix + "--remove");
  };
  for (std::optional<uint32_t> first_user_id = 0; first_user_id;) {
    ROWAN_ASSIGN_OR_RETURN(const UserQuotaPage page,
                           admin.CallVolume(ListUserQuotasRequest{volume.group, volume.id, *first_user_id}));
    // The default goes first, so that it never applies to a user whose setting has just been removed.
    if (*first_user_id == 0 && page.default_quota_bytes > 0) add_removal("--default-user");
    for (const auto& [user_id, quota] : page.users) {
      if (!quota.is_default) add_removal(fmt::format("--user {}", user_id));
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
Status AddChannelRemovals(AdminClient& admin, const VolumeInfo& volume,
                          const std::vector<std::string>& recovery_commands, std::vector<std::string>& commands) {
  const std::set<std::string> recovered_channels = ListRecoveredChannels(recovery_commands);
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

Status AddObjectionsToReducedGrants(AdminClient& admin, const VolumeInfo& volume,
                                    const std::vector<std::string>& recovery_commands,
                                    const NewerMirrors& newer_mirrors, std::vector<std::string>& objections) {
  const std::set<std::string> channels = ListRecoveredChannels(recovery_commands);
  const std::vector<Grant> grants = admin.topology().grants;
  for (size_t index = 0; index < recovery_commands.size(); ++index) {
    const std::optional<Grant> replacement = ParseGrantCommand(recovery_commands[index]);
    if (!replacement || !objections[index].empty()) continue;
    if (std::ranges::none_of(grants, [&](const Grant& grant) { return ReducesGrant(*replacement, grant); })) continue;
    ROWAN_ASSIGN_OR_RETURN(const bool is_shared,
                           CoversLocalTarget(admin, *replacement, volume.id, channels, newer_mirrors));
    if (is_shared) objections[index] = "This would reduce a grant which also applies to others in this cluster";
  }
  return {};
}

Result<std::string> FormatDropOptions(AdminClient& admin, const std::string& channel_name,
                                      const std::vector<std::string>& sources) {
  ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest()));
  const auto channel = std::ranges::find(channels, channel_name, &ChannelOverview::name);
  std::string options;
  if (channel == channels.end()) return options;
  for (const std::string& name : ListChannelVolumes(*channel)) {
    const auto is_source = [&](const std::string& source) { return source.starts_with(name + "@"); };
    if (std::ranges::none_of(sources, is_source)) options += " --drop " + name;
  }
  return options;
}

Result<std::vector<std::string>> ListRemovalCommands(AdminClient& admin, const VolumeInfo& volume,
                                                     const std::vector<std::string>& recovery_commands,
                                                     const NewerMirrors& newer_mirrors) {
  std::vector<std::string> commands;
  ROWAN_RETURN_IF_ERROR(AddRevocations(admin, volume, recovery_commands, newer_mirrors, commands));
  ROWAN_RETURN_IF_ERROR(AddChannelRemovals(admin, volume, recovery_commands, commands));
  if (!volume.is_block) {
    ROWAN_RETURN_IF_ERROR(AddQuotaRemovals(admin, volume, recovery_commands, commands));
  }
  return commands;
}

}  // namespace rowan
