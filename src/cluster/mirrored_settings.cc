#include "cluster/mirrored_settings.h"

#include "cluster/grant_rules.h"
#include "cluster/grant_table.h"
#include "cluster/name_rules.h"

namespace rowan {
namespace {

// Whether some name matches both targets.
bool HaveCommonTarget(const Grant& pattern, const Grant& other) {
  if (!HasPattern(other)) return CoversTarget(pattern, GetTargetName(other));
  // The wildcards absorb the middle parts, so only the text before the first and after the last can conflict.
  const auto get_prefix = [](std::string_view target) { return target.substr(0, target.find('*')); };
  const auto get_suffix = [](std::string_view target) { return target.substr(target.rfind('*') + 1); };
  const std::string_view left = pattern.target_name;
  const std::string_view right = other.target_name;
  return (left.starts_with(get_prefix(right)) || right.starts_with(get_prefix(left))) &&
         (left.ends_with(get_suffix(right)) || right.ends_with(get_suffix(left)));
}

// A pattern comes after the grants that override it, without which it would give more rights than at the source.
void AddGrantWithOverrides(const std::vector<Grant>& grants, const Grant& grant, MirroredSettings& settings) {
  if (FindGrantForTarget(settings, grant) != nullptr) return;
  if (HasPattern(grant)) {
    for (const Grant& other : grants) {
      if (other.client_name == grant.client_name && other.scope == grant.scope && HasPrecedence(other, grant) &&
          HaveCommonTarget(grant, other)) {
        AddGrantWithOverrides(grants, other, settings);
      }
    }
  }
  settings.entries.emplace_back(grant);
}

void AddCoveringGrants(const std::vector<Grant>& grants, GrantScope scope, const std::string& name,
                       MirroredSettings& settings) {
  for (const Grant& grant : grants) {
    if (grant.scope == scope && CoversTarget(grant, name)) {
      AddGrantWithOverrides(grants, grant, settings);
    }
  }
}

// A grant with --publish is refused unless its client can already read every volume of the channel.
void AddPublisherVolumeGrants(const std::vector<Grant>& grants, const Release& release, MirroredSettings& settings) {
  for (const Grant& publisher : grants) {
    if (!publisher.may_publish || !CoversTarget(publisher, release.channel)) {
      continue;
    }
    for (const ReleasedVolume& volume : release.volumes) {
      const std::optional<Grant> grant = FindGrant(grants, publisher.client_name, GrantScope::kVolume, volume.name);
      if (grant && !IsPathGrant(*grant)) {
        AddGrantWithOverrides(grants, *grant, settings);
      }
    }
  }
}

// Whether a grant of the channel would be refused after the release, which has a volume that its client cannot read.
bool HasRestrictedPublisher(const std::vector<Grant>& grants, const Release& release) {
  return std::ranges::any_of(grants, [&](const Grant& grant) {
    return grant.may_publish && CoversTarget(grant, release.channel) &&
           std::ranges::any_of(release.volumes, [&](const ReleasedVolume& volume) {
             return !CheckMayPublishVolume(grants, grant.client_name, volume.name).ok();
           });
  });
}

}  // namespace

MirroredRelease MakeMirroredRelease(const Release& release, uint32_t retention_count) {
  MirroredRelease mirrored{.channel = release.channel, .retention_count = retention_count};
  for (const ReleasedVolume& volume : release.volumes) {
    mirrored.snapshots[volume.name] = volume.view.snapshot;
    mirrored.volume_ids[volume.name] = volume.view.volume;
  }
  return mirrored;
}

// A snapshot name has at most 64 characters.
std::string MakeMirroredReleaseName(std::string_view channel, Version version) {
  return fmt::format("release-{:.34}-v{}", channel, version);
}

MirroredSettings SelectMirroredSettings(const VolumeInfo& volume, const std::vector<Grant>& grants,
                                        const std::vector<ChannelOverview>& channels) {
  MirroredSettings settings;
  AddCoveringGrants(grants, GrantScope::kVolume, volume.name, settings);
  // A path grant for an earlier volume of that name has no effect, and must gain none at a promotion.
  std::erase_if(settings.entries, [&](const MirroredSetting& setting) {
    const auto& grant = std::get<Grant>(setting);
    return IsPathGrant(grant) && grant.tree_volume != volume.id;
  });
  const auto is_volume = [&](const ReleasedVolume& released) { return released.view.volume == volume.id; };
  for (const ChannelOverview& channel : channels) {
    for (const ReleaseOverview& overview : channel.releases) {
      if (overview.release.number == channel.current && std::ranges::any_of(overview.release.volumes, is_volume)) {
        if (HasRestrictedPublisher(grants, overview.release)) {
          AddCoveringGrants(grants, GrantScope::kChannel, channel.name, settings);
        }
        settings.entries.emplace_back(MakeMirroredRelease(overview.release, channel.retention_count));
        AddPublisherVolumeGrants(grants, overview.release, settings);
        AddCoveringGrants(grants, GrantScope::kChannel, channel.name, settings);
      }
    }
  }
  return settings;
}

void AddUserQuotas(const UserQuotaPage& page, MirroredSettings& settings) {
  for (const auto& [user_id, quota] : page.users) {
    if (!quota.is_default) settings.entries.emplace_back(MirroredQuota{user_id, quota.quota_bytes});
  }
  // The default comes after the settings that override it.
  if (!page.next_user_id && page.default_quota_bytes > 0) {
    settings.entries.emplace_back(MirroredQuota{std::nullopt, page.default_quota_bytes});
  }
}

Status ValidateSettings(const MirroredSettings& settings) {
  for (const Grant& grant : ListEntries<Grant>(settings)) {
    ROWAN_RETURN_IF_ERROR(ValidateName("client", grant.client_name));
    if (IsPathGrant(grant)) ROWAN_RETURN_IF_ERROR(ValidateGrant(grant));
    std::string example_name = GetTargetName(grant);
    std::ranges::replace(example_name, '*', 'x');
    ROWAN_RETURN_IF_ERROR(ValidateName(GetScopeName(grant.scope), example_name));
  }
  for (const MirroredRelease& release : ListEntries<MirroredRelease>(settings)) {
    ROWAN_RETURN_IF_ERROR(ValidateName("channel", release.channel));
    // Its command would publish the live volumes.
    if (release.snapshots.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "the release of channel {:?} has no volume", release.channel);
    }
    for (const auto& [volume_name, version] : release.snapshots) {
      ROWAN_RETURN_IF_ERROR(ValidateName("volume", volume_name));
    }
  }
  return {};
}

bool IsNewer(const MirroredSettings& settings, const MirroredSettings& other) {
  if (settings.source_cluster != other.source_cluster) return false;
  const bool is_read_later = settings.read_time > other.read_time;
  if (!settings.catalog_index || !other.catalog_index || settings.catalog_index == other.catalog_index) {
    return is_read_later;
  }
  // A restored catalog repeats indexes, and a clock can be wrong. So two of the three orders decide.
  const bool has_higher_index = settings.catalog_index > other.catalog_index;
  return has_higher_index == is_read_later ? is_read_later : settings.catalog_time > other.catalog_time;
}

bool MayBeNewer(const MirroredSettings& settings, const MirroredSettings& other) {
  if (IsNewer(settings, other)) return true;
  if (settings.source_cluster != other.source_cluster || !settings.catalog_index || !other.catalog_index ||
      settings.catalog_index == other.catalog_index) {
    return false;
  }
  return settings.read_time > other.read_time || settings.catalog_time > other.catalog_time;
}

std::set<std::string> ListReleasedChannels(const MirroredSettings& settings) {
  std::set<std::string> channels;
  for (const MirroredRelease& release : ListEntries<MirroredRelease>(settings)) channels.insert(release.channel);
  return channels;
}

const Grant* FindGrantForTarget(const MirroredSettings& settings, const Grant& grant) {
  for (const MirroredSetting& setting : settings.entries) {
    if (const auto* other = std::get_if<Grant>(&setting); other != nullptr && HaveSameTarget(*other, grant)) {
      return other;
    }
  }
  return nullptr;
}

}  // namespace rowan
