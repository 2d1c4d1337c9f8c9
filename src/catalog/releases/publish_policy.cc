#include "catalog/releases/publish_policy.h"

#include <algorithm>

namespace rowan {
namespace {

// The volumes of the channel's latest publish, even if that is unfinished. Empty for a new or a deleted channel.
std::set<std::string> ListChannelVolumes(const CatalogState& state, const std::string& channel_name) {
  std::set<std::string> names;
  for (auto entry = state.pending_publishes.rbegin(); entry != state.pending_publishes.rend(); ++entry) {
    if (entry->second.channel != channel_name || entry->second.is_candidate || entry->second.base_number) continue;
    for (const SnapshotSource& source : entry->second.sources) names.insert(source.volume.name);
    return names;
  }
  const auto channel = state.channels.find(channel_name);
  if (channel == state.channels.end() || channel->second.releases.empty()) return names;
  const Release& release = *channel->second.FindLatestRelease();
  if (release.number <= channel->second.last_deleted_number) return names;
  for (const ReleasedVolume& volume : release.volumes) names.insert(volume.name);
  return names;
}

// Follows rollbacks back from release `number`, as far as their releases still exist.
ReleaseNumber FindOriginalRelease(const ChannelRecord& channel, ReleaseNumber number) {
  for (;;) {
    const auto found = channel.releases.find(number);
    if (found == channel.releases.end() || !found->second.rollback_source) return number;
    number = found->second.rollback_source;
  }
}

}  // namespace

Status ResolveRequest(const CatalogState& state, PublishReleaseRequest& request) {
  request.refuses_uncommitted_changes &=
      request.only_paths.empty() && state.topology.HasFeatureVersion(kFeatureVersion6);
  if (!request.only_paths.empty()) {
    if (request.sources.empty() && request.dropped_volumes.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument,
                     "--only keeps the volumes of the current release, so it takes no VOLUME and no --drop");
  }
  std::set<std::string> expected_names = ListChannelVolumes(state, request.channel);
  const std::set<std::string> dropped_names = std::exchange(request.dropped_volumes, {});
  for (const std::string& name : dropped_names) {
    if (std::ranges::count(request.sources, name, &PublishSource::volume_name) > 0) {
      return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is both published and dropped", name);
    }
    // A command with a list may be repeated. If `name` is misspelled there, the release lacks a volume.
    if (expected_names.erase(name) == 0 && request.sources.empty()) {
      return MakeError(ErrorCode::kNotFound, "channel {:?} has no volume {:?} to drop", request.channel, name);
    }
  }
  if (request.sources.empty()) {
    if (expected_names.empty() && !dropped_names.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "channel {:?} would have no volume; see `rowan release delete`",
                       request.channel);
    }
    // The log entry's default would be the volumes of a deleted channel's last release.
    if (const auto channel = state.channels.find(request.channel);
        expected_names.empty() && channel != state.channels.end() && !channel->second.releases.empty()) {
      expected_names.insert(request.channel);
    }
    for (const std::string& name : expected_names) request.sources.push_back({.volume_name = name});
    return {};
  }
  for (const PublishSource& source : request.sources) expected_names.erase(source.volume_name);
  if (expected_names.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "the new release of channel {:?} would lack {}; name every volume of the channel, or pass --drop {}",
                   request.channel, fmt::join(expected_names, ", "), fmt::join(expected_names, " --drop "));
}

std::map<VolumeId, std::vector<Version>> ListReleasedSnapshots(const CatalogState& state) {
  std::map<VolumeId, std::vector<Version>> snapshots;
  for (const auto& [name, channel] : state.channels) {
    for (const auto& [number, record] : std::views::reverse(channel.releases)) {
      if (record.is_candidate || number <= channel.last_deleted_number) continue;
      for (const ReleasedVolume& volume : record.release.volumes) {
        snapshots[volume.view.volume].push_back(volume.view.snapshot);
      }
      // One that is being staged may still be cancelled, and may have dropped a volume.
      if (record.state != ReleaseState::kStaging) break;
    }
  }
  return snapshots;
}

Status ResolveRequest(const CatalogState& state, RollBackReleaseRequest& request) {
  const auto found = state.channels.find(request.channel);
  if (request.number) {
    // A deleted channel's releases remain until the last host has left them.
    if (found == state.channels.end() || request.number > found->second.last_deleted_number) return {};
    return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} has been retired by the channel's deletion",
                     request.number, request.channel);
  }
  if (found == state.channels.end() || !found->second.GetCurrentNumber()) {
    return MakeError(ErrorCode::kNotFound, "channel {:?} does not exist or has no current release", request.channel);
  }
  const ChannelRecord& channel = found->second;
  const ReleaseNumber original = FindOriginalRelease(channel, channel.GetCurrentNumber());
  auto next = channel.releases.lower_bound(original);
  while (next != channel.releases.begin() && std::prev(next)->second.is_candidate) --next;
  if (next == channel.releases.begin() || std::prev(next)->first <= channel.last_deleted_number) {
    return MakeError(ErrorCode::kNotFound, "channel {:?} has the content of release {}, and no release before that one",
                     request.channel, original);
  }
  const ReleaseNumber number = std::prev(next)->first;
  // A retired release may have been a rollback, which replaced the content of the releases before it.
  if (!channel.releases.contains(original)) {
    return MakeError(ErrorCode::kNotFound,
                     "channel {:?} has the content of release {}, which has been retired; to return to release {}, "
                     "pass its number",
                     request.channel, original, number);
  }
  // Only the activation's record proves that the missing numbers were never current.
  if (number + 1 != original && channel.releases.at(original).previous_number != number) {
    return MakeError(
        ErrorCode::kNotFound,
        "the release before release {} of channel {:?} has been retired, or is unknown; to return to release {}, pass "
        "its number",
        original, request.channel, number);
  }
  request.number = number;
  return {};
}

}  // namespace rowan
