#include "admin/mirror/recovery_commands.h"

#include <fnmatch.h>

namespace rowan {
namespace {

// Only the target can contain a character that a shell would expand.
void AddGrantCommands(const std::vector<Grant>& grants, GrantScope scope, const std::string& name,
                      std::vector<std::string>& commands) {
  for (const Grant& grant : grants) {
    if (grant.scope == scope && fnmatch(grant.target_name.c_str(), name.c_str(), 0) == 0) {
      commands.push_back(fmt::format("rowan access grant {} --{} '{}'{}{}", grant.client_name,
                                     scope == GrantScope::kVolume ? "volume" : "channel", grant.target_name,
                                     grant.is_writable ? " --write" : "", grant.squashes_root ? " --root-squash" : ""));
    }
  }
}

std::string MakePublishCommand(const Release& release) {
  std::string command = "rowan release publish " + release.channel;
  for (const ReleasedVolume& volume : release.volumes) {
    command += fmt::format(" {}@{}", volume.name, MakeMirroredReleaseName(release.channel, volume.view.snapshot));
  }
  return command;
}

}  // namespace

// A snapshot name has at most 64 characters.
std::string MakeMirroredReleaseName(std::string_view channel, Version version) {
  return fmt::format("release-{:.34}-v{}", channel, version);
}

std::vector<std::string> ListRecoveryCommands(const VolumeInfo& volume, const std::vector<Grant>& grants,
                                              const std::vector<ChannelOverview>& channels) {
  std::vector<std::string> commands;
  AddGrantCommands(grants, GrantScope::kVolume, volume.name, commands);
  const auto is_volume = [&](const ReleasedVolume& released) { return released.view.volume == volume.id; };
  for (const ChannelOverview& channel : channels) {
    for (const ReleaseOverview& overview : channel.releases) {
      if (overview.release.number == channel.current && std::ranges::any_of(overview.release.volumes, is_volume)) {
        commands.push_back(MakePublishCommand(overview.release));
        commands.push_back(fmt::format("rowan release retain {} {}", channel.name, channel.retention_count));
        AddGrantCommands(grants, GrantScope::kChannel, channel.name, commands);
      }
    }
  }
  return commands;
}

}  // namespace rowan
