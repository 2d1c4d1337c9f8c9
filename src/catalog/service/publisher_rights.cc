#include "catalog/service/publisher_rights.h"

#include "cluster/grant_table.h"

namespace rowan {

Status CheckMayPublish(const CatalogState& state, const std::string& client_name, const std::string& channel) {
  if (channel.empty()) {
    return MakeError(ErrorCode::kPermissionDenied, "pass CHANNEL: only an administrator may list all channels");
  }
  const std::optional<Grant> grant = FindGrant(state.topology.grants, client_name, GrantScope::kChannel, channel);
  if (grant && grant->may_publish) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "client {:?} has no publish grant for channel {:?}; ask an administrator", client_name, channel);
}

Status AuthorizeSources(const CatalogState& state, const std::string& client_name, PublishReleaseRequest& request) {
  // The other volumes of a partial release stay as they are.
  for (const PublishPath& path : request.only_paths) {
    ROWAN_RETURN_IF_ERROR(CheckMayPublishVolume(state.topology.grants, client_name, path.volume_name));
  }
  if (request.sources.empty() && request.only_paths.empty()) {
    request.sources.push_back({.volume_name = request.channel});
  }
  for (const PublishSource& source : request.sources) {
    ROWAN_RETURN_IF_ERROR(CheckMayPublishVolume(state.topology.grants, client_name, source.volume_name));
  }
  return {};
}

Status AuthorizeRelease(const CatalogState& state, const std::string& client_name, const ReleaseKey& key) {
  const auto channel = state.channels.find(key.channel);
  if (channel == state.channels.end() || !channel->second.releases.contains(key.number)) {
    return MakeError(ErrorCode::kNotFound, "channel {:?} has no release {}", key.channel, key.number);
  }
  for (const ReleasedVolume& volume : channel->second.releases.at(key.number).release.volumes) {
    ROWAN_RETURN_IF_ERROR(CheckMayPublishVolume(state.topology.grants, client_name, volume.name));
  }
  return {};
}

Status AuthorizeDrops(const CatalogState& state, const std::string& client_name, const PublishReleaseRequest& request) {
  for (const std::string& volume_name : request.dropped_volumes) {
    ROWAN_RETURN_IF_ERROR(CheckMayPublishVolume(state.topology.grants, client_name, volume_name));
  }
  return {};
}

Status AuthorizeCancellation(const CatalogState& state, const std::string& client_name, const std::string& channel) {
  for (const auto& [index, publish] : state.pending_publishes) {
    if (publish.channel != channel) continue;
    for (const SnapshotSource& source : publish.sources) {
      ROWAN_RETURN_IF_ERROR(CheckMayPublishVolume(state.topology.grants, client_name, source.volume.name));
    }
  }
  const auto found = state.channels.find(channel);
  if (found == state.channels.end()) return {};
  for (const auto& [number, record] : found->second.releases) {
    if (record.state == ReleaseState::kStaging || (record.is_candidate && !found->second.IsObsolete(number))) {
      ROWAN_RETURN_IF_ERROR(AuthorizeRelease(state, client_name, {channel, number}));
    }
  }
  return {};
}

}  // namespace rowan
