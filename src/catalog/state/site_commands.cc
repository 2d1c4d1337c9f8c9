// The command that limits a site to some channels.
#include "catalog/state/catalog_commands.h"
#include "cluster/grant_rules.h"
#include "cluster/topology_change.h"
#include "rpc/schema/site_channels.h"

namespace rowan {

Result<NodeId> ValidateSiteChannels(const Topology& topology, const std::string& name,
                                    const std::vector<std::string>& channels) {
  const NodeInfo* site = FindNodeByName(topology, name);
  if (site == nullptr) return MakeError(ErrorCode::kNotFound, "there is no node named {:?}", name);
  if (site->kind != NodeKind::kSite) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a site, and only sites carry channels", name);
  }
  if (channels.empty() || channels.size() > kMaxSiteChannelCount) {
    return MakeError(ErrorCode::kInvalidArgument, "a site has 1 to {} channel names or patterns, not {}",
                     kMaxSiteChannelCount, channels.size());
  }
  for (const std::string& pattern : channels) {
    ROWAN_RETURN_IF_ERROR(ValidateGrant({.scope = GrantScope::kChannel, .target_name = pattern}));
  }
  return site->id;
}

Status ApplyCommand(ApplyContext& context, const SetSiteChannelsCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const NodeId site,
                         ValidateSiteChannels(context.state.topology, command.name, command.channels));
  const bool is_limited = std::ranges::count(command.channels, kAnyGrantTarget) == 0;
  context.topology_change = {.site_channels = {{site, is_limited ? command.channels : std::vector<std::string>()}}};
  return {};
}

}  // namespace rowan
