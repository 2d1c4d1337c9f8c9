// Commands that take a release from publish to retirement. Every attempt's snapshots are accounted for at all times: by
// a PendingPublish, a ReleaseRecord or a SnapshotCleanup.
#include <algorithm>
#include <ranges>

#include "catalog/state/catalog_commands.h"
#include "catalog/state/names.h"
#include "rpc/schema/composite_snapshot.h"
#include "rpc/schema/release_history.h"

namespace rowan {
namespace {

constexpr size_t kMaxChannels = 4096;
// Includes deleted channels, whose records keep their release numbers from repeating.
constexpr size_t kMaxChannelNames = 65536;
constexpr size_t kMaxVolumesPerRelease = 1024;
constexpr size_t kMaxReleasesPerChannel = 1024;
constexpr size_t kMaxPendingPublishes = 256;
constexpr size_t kMaxSnapshotCleanups = 4096;
constexpr size_t kMaxHoldsPerRelease = 256;
constexpr size_t kMaxPartialPathBytes = 256 * kKiB;
constexpr uint32_t kMaxRetentionCount = 256;
constexpr Duration kMaxUnfinishedFileTimeout = 1h;

Result<ChannelRecord*> FindChannel(CatalogState& state, const std::string& name) {
  const auto found = state.channels.find(name);
  if (found == state.channels.end()) return MakeError(ErrorCode::kNotFound, "channel {:?} does not exist", name);
  return &found->second;
}

bool IsRollbackSource(const CatalogState& state, const std::string& channel_name, ReleaseNumber number) {
  return std::ranges::any_of(state.pending_publishes, [&](const auto& entry) {
    return entry.second.channel == channel_name && entry.second.rollback_source == number;
  });
}

// Follows every change of a channel: gives it a new version, and decides which staged releases are retiring.
// Candidates that can still be activated have a retention count of their own.
void UpdateChannel(ApplyContext& context, const std::string& name) {
  ChannelRecord& channel = context.state.channels.at(name);
  channel.version = context.index;
  uint32_t newer_count = 0;
  uint32_t newer_candidate_count = 0;
  for (auto& [number, record] : std::views::reverse(channel.releases)) {
    if (number > channel.last_activated_number && record.state == ReleaseState::kStaging) continue;
    const bool is_retained = record.is_candidate
                                 ? !channel.IsObsolete(number) && newer_candidate_count++ < channel.retention_count
                                 : newer_count++ < channel.retention_count && number > channel.last_deleted_number;
    if (is_retained || !record.holds.empty() || IsRollbackSource(context.state, name, number)) {
      record.state = ReleaseState::kActive;
    } else if (record.state != ReleaseState::kRetiring) {
      record.state = ReleaseState::kRetiring;
      record.retiring_version = channel.version;
    }
  }
}

Status CheckChannelCapacity(const CatalogState& state, const std::string& name) {
  const bool is_new_name = !state.channels.contains(name);
  size_t channel_count = is_new_name ? state.channels.size() : 0;
  if (state.topology.feature_version >= kFeatureVersion4) {
    if (is_new_name && state.channels.size() >= kMaxChannelNames) {
      return MakeError(ErrorCode::kTooLarge, "the cluster has used {} channel names; reuse that of a deleted channel",
                       kMaxChannelNames);
    }
    std::set<std::string_view> used_names;
    for (const auto& [index, publish] : state.pending_publishes) used_names.insert(publish.channel);
    for (const auto& [channel_name, channel] : state.channels) {
      if (!channel.releases.empty()) used_names.insert(channel_name);
    }
    channel_count = used_names.contains(name) ? 0 : used_names.size();
  }
  if (channel_count < kMaxChannels) return {};
  return MakeError(ErrorCode::kTooLarge, "a cluster has at most {} channels", kMaxChannels);
}

Status EnqueuePublish(ApplyContext& context, PendingPublish publish) {
  for (const SnapshotSource& source : publish.sources) {
    ROWAN_RETURN_IF_ERROR(CheckNotMoving(context.state, source.volume.id));
  }
  CatalogState& state = context.state;
  const auto channel = state.channels.find(publish.channel);
  ROWAN_RETURN_IF_ERROR(CheckChannelCapacity(state, publish.channel));
  if (channel != state.channels.end() && channel->second.releases.size() >= kMaxReleasesPerChannel) {
    return MakeError(ErrorCode::kBusy, "channel {:?} already has {} releases that are held, used or not staged",
                     publish.channel, kMaxReleasesPerChannel);
  }
  if (state.pending_publishes.size() >= kMaxPendingPublishes ||
      state.snapshot_cleanups.size() >= kMaxSnapshotCleanups) {
    return MakeError(ErrorCode::kBusy, "{} publishes and {} snapshot deletions are waiting; check `rowan status`",
                     state.pending_publishes.size(), state.snapshot_cleanups.size());
  }
  publish.publisher = context.entry.caller_name;
  publish.attempt = context.index;
  state.channels.try_emplace(publish.channel);
  state.pending_publishes[context.index] = publish;
  UpdateChannel(context, publish.channel);
  return {};
}

std::vector<PublishSource> GetDefaultSources(const CatalogState& state, const std::string& channel_name) {
  const auto channel = state.channels.find(channel_name);
  if (channel == state.channels.end() || channel->second.releases.empty()) return {{.volume_name = channel_name}};
  std::vector<PublishSource> sources;
  for (const ReleasedVolume& volume : channel->second.FindLatestRelease()->volumes) {
    sources.push_back({.volume_name = volume.name});
  }
  return sources;
}

Result<std::vector<SnapshotSource>> ResolveSources(const CatalogState& state, std::vector<PublishSource> sources) {
  if (sources.size() > kMaxVolumesPerRelease) {
    return MakeError(ErrorCode::kTooLarge, "a release has at most {} volumes, not {}", kMaxVolumesPerRelease,
                     sources.size());
  }
  std::ranges::sort(sources, {}, &PublishSource::volume_name);
  std::vector<SnapshotSource> resolved;
  for (const PublishSource& source : sources) {
    ROWAN_ASSIGN_OR_RETURN(VolumeInfo volume, FindActiveVolume(state, source.volume_name));
    if (!resolved.empty() && resolved.back().volume.id == volume.id) {
      return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is named twice", volume.name);
    }
    if (source.snapshot_name.size() > kMaxNameBytes) {
      return MakeError(ErrorCode::kNameTooLong, "a snapshot name has at most {} bytes, not {}", kMaxNameBytes,
                       source.snapshot_name.size());
    }
    resolved.push_back({std::move(volume), source.snapshot_name});
  }
  return resolved;
}

// Derives the sources of a partial publish from the release that is current now.
Status ResolvePartialSources(CatalogState& state, PendingPublish& publish) {
  const auto channel = state.channels.find(publish.channel);
  const ReleaseNumber number = channel != state.channels.end() ? channel->second.GetCurrentNumber() : ReleaseNumber();
  if (!number) {
    return MakeError(ErrorCode::kNotFound, "channel {:?} has no current release to which --only could add",
                     publish.channel);
  }
  const std::vector<ReleasedVolume>& volumes = channel->second.releases.at(number).release.volumes;
  std::vector<SnapshotSource> sources;
  sources.reserve(volumes.size());
  for (const ReleasedVolume& volume : volumes) {
    ROWAN_RETURN_IF_ERROR(CheckNotMoving(state, volume.view.volume));
    sources.push_back({.volume = state.volumes.at(volume.view.volume).info, .snapshot = volume.view.snapshot});
  }
  for (const auto& [volume_name, path] : publish.only_paths) {
    const auto volume = std::ranges::find(volumes, volume_name, &ReleasedVolume::name);
    if (volume == volumes.end()) {
      return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} does not have volume {:?}", number,
                       publish.channel, volume_name);
    }
    SnapshotSource& source = sources[volume - volumes.begin()];
    source.snapshot = Version();
    source.base_snapshot = volume->view.snapshot;
    source.paths.push_back(path);
  }
  publish.sources = std::move(sources);
  publish.base_number = number;
  return {};
}

Status ValidatePartialPaths(const PublishReleaseCommand& command) {
  size_t byte_count = 0;
  for (const PublishPath& path : command.only_paths) byte_count += path.path.size();
  if (command.only_paths.size() > kMaxPartialPaths || byte_count > kMaxPartialPathBytes) {
    return MakeError(ErrorCode::kTooLarge,
                     "--only takes at most {} paths of {} bytes in total, not {} of {}; name their directories",
                     kMaxPartialPaths, kMaxPartialPathBytes, command.only_paths.size(), byte_count);
  }
  return {};
}

void RemoveRelease(ApplyContext& context, const ReleaseKey& key) {
  const ReleaseRecord record = std::move(context.state.channels.at(key.channel).releases.extract(key.number).mapped());
  SnapshotCleanup& cleanup = context.state.snapshot_cleanups[record.attempt];
  cleanup.channel = key.channel;
  for (const ReleasedVolume& volume : record.release.volumes) cleanup.volumes.push_back(volume.view.volume);
  UpdateChannel(context, key.channel);
}

// In descending order.
std::vector<ReleaseNumber> ListStagingReleases(const ChannelRecord& channel) {
  std::vector<ReleaseNumber> numbers;
  for (const auto& [number, record] : std::views::reverse(channel.releases)) {
    if (record.state == ReleaseState::kStaging) numbers.push_back(number);
  }
  return numbers;
}

void MakeCurrent(ApplyContext& context, ReleaseRecord& record) {
  const Release& release = record.release;
  const ReleaseNumber previous_number =
      std::exchange(context.state.channels.at(release.channel).last_activated_number, release.number);
  if (context.state.topology.HasFeatureVersion(kFeatureVersion4)) record.previous_number = previous_number;
  record.is_candidate = false;
}

bool HasUnfinishedPublish(const CatalogState& state, const std::string& name) {
  return !ListStagingReleases(state.channels.at(name)).empty() ||
         std::ranges::any_of(state.pending_publishes, [&](const auto& entry) { return entry.second.channel == name; });
}

// A restore implies an election. A clock that has stepped back also adds an entry, so that no release precedes its own.
void RecordHistory(ChannelRecord& channel, const Release& release, Term leader_term) {
  auto& history = channel.history;
  if (history.empty() ? !leader_term
                      : leader_term == channel.history_term && release.creation_time >= history.rbegin()->second) {
    return;
  }
  history[release.number] = release.creation_time;
  channel.history_term = leader_term;
  if (history.size() > kMaxHistoryLength) history.erase(history.begin());
}

auto FindAttempt(CatalogState& state, AttemptId attempt) {
  return std::ranges::find(state.pending_publishes, attempt, [](const auto& entry) { return entry.second.attempt; });
}

}  // namespace

Result<ReleaseRecord*> FindRelease(CatalogState& state, const ReleaseKey& key) {
  ROWAN_ASSIGN_OR_RETURN(ChannelRecord* const channel, FindChannel(state, key.channel));
  if (const auto found = channel->releases.find(key.number); found != channel->releases.end()) return &found->second;
  return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} {}", key.number, key.channel,
                   key.number && key.number <= channel->last_number ? "has been retired" : "does not exist");
}

Status ApplyCommand(ApplyContext& context, const PublishReleaseCommand& command) {
  ROWAN_RETURN_IF_ERROR(ValidateName("channel", command.channel));
  if (command.unfinished_file_timeout < Duration() || command.unfinished_file_timeout > kMaxUnfinishedFileTimeout) {
    return MakeError(ErrorCode::kInvalidArgument, "the timeout for unfinished files must be 0 to {:g} s, not {:g} s",
                     ConvertToSeconds(kMaxUnfinishedFileTimeout), ConvertToSeconds(command.unfinished_file_timeout));
  }
  PendingPublish publish{.request_id = command.request_id,
                         .channel = command.channel,
                         .unfinished_file_timeout = command.unfinished_file_timeout,
                         .allows_unfinished_snapshots = command.allows_unfinished_snapshots,
                         .is_candidate = command.is_candidate,
                         .only_paths = command.only_paths,
                         .refuses_uncommitted_changes = command.refuses_uncommitted_changes};
  if (!command.only_paths.empty()) {
    ROWAN_RETURN_IF_ERROR(ValidatePartialPaths(command));
    ROWAN_RETURN_IF_ERROR(ResolvePartialSources(context.state, publish));
    return EnqueuePublish(context, std::move(publish));
  }
  Result<std::vector<SnapshotSource>> sources = ResolveSources(
      context.state, command.sources.empty() ? GetDefaultSources(context.state, command.channel) : command.sources);
  if (!sources.ok() && command.sources.empty()) {
    return MakeError(sources.code(), "{}; name the volumes of channel {:?}", sources.status(), command.channel);
  }
  ROWAN_ASSIGN_OR_RETURN(publish.sources, std::move(sources));
  return EnqueuePublish(context, std::move(publish));
}

Status ApplyCommand(ApplyContext& context, const RollBackReleaseCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const ChannelRecord* channel, FindChannel(context.state, command.channel));
  ReleaseNumber number = command.number;
  if (!number) {
    const auto current = channel->releases.find(channel->GetCurrentNumber());
    if (current == channel->releases.end() || current == channel->releases.begin()) {
      return MakeError(ErrorCode::kNotFound, "channel {:?} has no release before the current one", command.channel);
    }
    number = std::prev(current)->first;
  }
  ROWAN_ASSIGN_OR_RETURN(const ReleaseRecord* source, FindRelease(context.state, {command.channel, number}));
  if (source->is_candidate) {
    return MakeError(ErrorCode::kInvalidArgument, "release {} of channel {:?} is a candidate that was never activated",
                     number, command.channel);
  }
  PendingPublish publish{.request_id = command.request_id, .channel = command.channel, .rollback_source = number};
  for (const ReleasedVolume& volume : source->release.volumes) {
    publish.sources.push_back(
        {.volume = context.state.volumes.at(volume.view.volume).info, .snapshot = volume.view.snapshot});
  }
  return EnqueuePublish(context, std::move(publish));
}

Status ApplyCommand(ApplyContext& context, const AbandonAttemptCommand& command) {
  const auto found = FindAttempt(context.state, command.attempt);
  if (found == context.state.pending_publishes.end()) return MakeError(ErrorCode::kConflict);
  const PendingPublish publish = found->second;
  SnapshotCleanup& cleanup = context.state.snapshot_cleanups[command.attempt];
  cleanup = {.channel = publish.channel};
  for (const SnapshotSource& source : publish.sources) cleanup.volumes.push_back(source.volume.id);
  const Status error =
      command.error.ok() && publish.base_number ? ResolvePartialSources(context.state, found->second) : command.error;
  if (error.ok()) {
    found->second.attempt = context.index;
    return {};
  }
  context.RecordOutcome(publish.request_id, {error});
  context.state.pending_publishes.erase(found);
  UpdateChannel(context, publish.channel);
  return {};
}

Status ApplyCommand(ApplyContext& context, const FinishAttemptCommand& command) {
  const auto found = FindAttempt(context.state, command.attempt);
  if (found == context.state.pending_publishes.end() || found->second.sources.size() != command.snapshots.size()) {
    return MakeError(ErrorCode::kConflict);
  }
  // Once a partial release has its number, nothing but a later release can replace its base.
  if (const ChannelRecord& channel = context.state.channels.at(found->second.channel);
      found->second.base_number &&
      (found->second.base_number != channel.GetCurrentNumber() || channel.HasStagingRelease())) {
    return ApplyCommand(context, AbandonAttemptCommand{command.attempt});
  }
  const PendingPublish publish = std::move(context.state.pending_publishes.extract(found).mapped());
  ChannelRecord& channel = context.state.channels.at(publish.channel);
  Release release{.channel = publish.channel, .number = ++channel.last_number, .creation_time = context.entry.time};
  for (size_t index = 0; index < publish.sources.size(); ++index) {
    const VolumeInfo& volume = publish.sources[index].volume;
    release.volumes.push_back({volume.name, {volume.id, command.snapshots[index]}});
  }
  RecordHistory(channel, release, command.leader_term);
  channel.releases[channel.last_number] = {.release = std::move(release),
                                           .attempt = command.attempt,
                                           .publisher = publish.publisher,
                                           .rollback_source = publish.rollback_source,
                                           .is_candidate = publish.is_candidate,
                                           .base_number = publish.base_number};
  context.RecordOutcome(publish.request_id, {.release = {publish.channel, channel.last_number}});
  UpdateChannel(context, publish.channel);
  return {};
}

Status ApplyCommand(ApplyContext& context, const ActivateReleaseCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(ReleaseRecord* const record, FindRelease(context.state, command.release));
  if (record->state != ReleaseState::kStaging) return MakeError(ErrorCode::kConflict);
  record->state = ReleaseState::kActive;
  if (!record->is_candidate) MakeCurrent(context, *record);
  UpdateChannel(context, command.release.channel);
  return {};
}

Status ApplyCommand(ApplyContext& context, const FailReleaseCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const ReleaseRecord* record, FindRelease(context.state, command.release));
  if (record->state != ReleaseState::kStaging) return MakeError(ErrorCode::kConflict);
  for (auto& [request_id, outcome] : context.state.requests.outcomes) {
    if (outcome.release == command.release) outcome = {command.error};
  }
  RemoveRelease(context, command.release);
  return {};
}

Status ApplyCommand(ApplyContext& context, const ActivateCandidateCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(ReleaseRecord* const record, FindRelease(context.state, {command.channel, command.number}));
  const ChannelRecord& channel = context.state.channels.at(command.channel);
  if (command.number == channel.GetCurrentNumber()) return {};
  const auto make_error = [&](ErrorCode code, std::string_view reason) {
    return MakeError(code, "cannot activate release {} of channel {:?}: {}", command.number, command.channel, reason);
  };
  if (!record->is_candidate) {
    return make_error(ErrorCode::kInvalidArgument, "it is not a candidate; see `rowan release rollback`");
  }
  for (const auto& [number, other] : std::views::reverse(channel.releases)) {
    if (number < command.number || other.is_candidate) continue;
    return make_error(ErrorCode::kConflict, fmt::format("release {} has been published since", number));
  }
  if (channel.IsObsolete(command.number)) return make_error(ErrorCode::kConflict, "it has been withdrawn");
  if (record->state == ReleaseState::kStaging) return make_error(ErrorCode::kBusy, "the sites are still staging it");
  if (record->base_number && (record->base_number != channel.GetCurrentNumber() || channel.HasStagingRelease())) {
    return make_error(ErrorCode::kConflict,
                      fmt::format("it adds to release {}, which is no longer current", record->base_number));
  }
  MakeCurrent(context, *record);
  UpdateChannel(context, command.channel);
  return {};
}

Status ApplyCommand(ApplyContext& context, const RetireReleaseCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(const ReleaseRecord* record, FindRelease(context.state, command.release));
  if (record->state != ReleaseState::kRetiring || record->retiring_version != command.retiring_version) {
    return MakeError(ErrorCode::kConflict);
  }
  RemoveRelease(context, command.release);
  return {};
}

Status ApplyCommand(ApplyContext& context, const FinishCleanupCommand& command) {
  context.state.snapshot_cleanups.erase(command.attempt);
  context.state.move_cleanups.erase(command.attempt);
  return {};
}

Status ApplyCommand(ApplyContext& context, const SetReleaseHoldCommand& command) {
  ROWAN_RETURN_IF_ERROR(ValidateName("hold", command.hold_name));
  ROWAN_ASSIGN_OR_RETURN(ReleaseRecord* const record, FindRelease(context.state, {command.channel, command.number}));
  const auto owner = record->hold_owners.find(command.hold_name);
  if (!command.owner.empty() && record->holds.contains(command.hold_name) &&
      (owner == record->hold_owners.end() || owner->second != command.owner)) {
    return MakeError(ErrorCode::kPermissionDenied, "hold {:?} of release {} does not belong to client {:?}",
                     command.hold_name, command.number, command.owner);
  }
  if (command.is_held) {
    // A deleted channel's releases remain until the last host has left them.
    if (context.state.topology.HasFeatureVersion(kFeatureVersion4) &&
        command.number <= context.state.channels.at(command.channel).last_deleted_number) {
      return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} has been retired by the channel's deletion",
                       command.number, command.channel);
    }
    if (record->holds.size() >= kMaxHoldsPerRelease) {
      return MakeError(ErrorCode::kTooLarge, "a release has at most {} holds", kMaxHoldsPerRelease);
    }
    record->holds.insert(command.hold_name);
  } else if (record->holds.erase(command.hold_name) == 0) {
    return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} has no hold {:?}", command.number,
                     command.channel, command.hold_name);
  }
  // An administrator takes a hold over by adding it again.
  record->hold_owners.erase(command.hold_name);
  if (command.is_held && !command.owner.empty()) record->hold_owners[command.hold_name] = command.owner;
  UpdateChannel(context, command.channel);
  return {};
}

Status ApplyCommand(ApplyContext& context, const SetRetentionCommand& command) {
  if (command.retention_count == 0 || command.retention_count > kMaxRetentionCount) {
    return MakeError(ErrorCode::kInvalidArgument, "the retention count must be 1 to {}, not {}", kMaxRetentionCount,
                     command.retention_count);
  }
  ROWAN_ASSIGN_OR_RETURN(ChannelRecord* const channel, FindChannel(context.state, command.channel));
  channel->retention_count = command.retention_count;
  UpdateChannel(context, command.channel);
  return {};
}

Status ApplyCommand(ApplyContext& context, const CancelPublishCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(ChannelRecord* const channel, FindChannel(context.state, command.channel));
  const bool has_candidate = std::ranges::any_of(channel->releases, [&](const auto& entry) {
    return entry.second.is_candidate && !channel->IsObsolete(entry.first);
  });
  if (!has_candidate && !HasUnfinishedPublish(context.state, command.channel)) {
    return MakeError(ErrorCode::kNotFound, "channel {:?} has no unfinished publish and no candidate", command.channel);
  }
  if (has_candidate) {
    channel->last_withdrawn_number = channel->last_number;
    UpdateChannel(context, command.channel);
  }
  const Status error = MakeError(ErrorCode::kConflict, "{:?} cancelled the publish of channel {:?}",
                                 context.entry.caller_name, command.channel);
  for (const auto& [index, publish] : std::map(context.state.pending_publishes)) {
    if (publish.channel == command.channel) {
      std::ignore = ApplyCommand(context, AbandonAttemptCommand{publish.attempt, error});
    }
  }
  for (const ReleaseNumber number : ListStagingReleases(*channel)) {
    std::ignore = ApplyCommand(context, FailReleaseCommand{{command.channel, number}, error});
  }
  return {};
}

Status ApplyCommand(ApplyContext& context, const DeleteChannelCommand& command) {
  ROWAN_ASSIGN_OR_RETURN(ChannelRecord* const channel, FindChannel(context.state, command.channel));
  if (HasUnfinishedPublish(context.state, command.channel)) {
    return MakeError(ErrorCode::kBusy, "channel {:?} has an unfinished publish; see `rowan release cancel`",
                     command.channel);
  }
  for (const auto& [number, record] : channel->releases) {
    if (record.holds.empty()) continue;
    return MakeError(ErrorCode::kBusy, "release {} of channel {:?} has the hold {:?}", number, command.channel,
                     *record.holds.begin());
  }
  channel->last_deleted_number = channel->last_number;
  if (context.state.topology.feature_version >= kFeatureVersion4) {
    channel->retention_count = ChannelRecord().retention_count;
  }
  UpdateChannel(context, command.channel);
  return {};
}

}  // namespace rowan
