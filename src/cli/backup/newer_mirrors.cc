#include "cli/backup/newer_mirrors.h"

#include <map>
#include <set>

#include "cluster/grant_rules.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

bool IsPublish(const std::string& command) { return command.starts_with("rowan release publish "); }

bool HasGrantCommand(const std::vector<std::string>& commands, const Grant& grant) {
  return std::ranges::any_of(ListRecoveredGrants(commands), [&](const Grant& other) {
    return other.client_name == grant.client_name && other.scope == grant.scope &&
           other.target_name == grant.target_name;
  });
}

}  // namespace

Result<NewerMirrors> NewerMirrors::Fetch(AdminClient& admin, VolumeId promoted_volume,
                                         const std::optional<CommandOrigin>& origin, WallTime source_time,
                                         bool is_repeated_promotion) {
  ROWAN_ASSIGN_OR_RETURN(const auto overviews, admin.CallCatalog(ListVolumesRequest()));
  NewerMirrors result;
  result.origin_ = origin;
  result.source_time_ = source_time;
  result.is_repeated_promotion_ = is_repeated_promotion;
  std::set<GroupId> silent_shards;
  for (const VolumeOverview& overview : overviews) {
    const VolumeInfo& volume = overview.info;
    if (volume.id == promoted_volume) continue;
    if (!silent_shards.contains(volume.group)) {
      Result<BackupStatus> status = admin.CallVolume(GetBackupStatusRequest{volume.group, volume.id});
      if (status.ok() && status->mirror && (status->has_recovery_commands || !status->recovery_commands.empty()) &&
          result.MayBeNewer(ExtractCommandOrigin(status->recovery_commands), status->mirror->source_time)) {
        result.mirrors_.push_back({volume.name, /*has_answered=*/true, std::move(status->recovery_commands)});
      }
      if (!IsRetryable(status.code())) continue;
      silent_shards.insert(volume.group);
    }
    result.mirrors_.push_back({volume.name});
  }
  return result;
}

// Commands without an origin are of an unknown cluster. An interrupted update advances `source_time` without saving
// commands, so that time never proves that they are newer than commands with an origin.
bool NewerMirrors::MayBeNewer(const std::optional<CommandOrigin>& origin, WallTime source_time) const {
  if (origin && origin_) return origin->cluster == origin_->cluster && origin->read_time > origin_->read_time;
  return origin || source_time > source_time_;
}

bool NewerMirrors::DecidesGrant(BackupStatus status, const Grant& grant) const {
  if (!status.mirror) return false;
  const std::optional<CommandOrigin> origin = ExtractCommandOrigin(status.recovery_commands);
  const bool has_origins = origin && origin_;
  if (has_origins && origin->cluster != origin_->cluster) return false;
  if (!status.mirror->is_promoted || HasGrantCommand(status.recovery_commands, grant)) return true;
  // If an earlier promotion has left `grant` although its commands lack it, it has been given in this cluster. But a
  // promotion is repeated when its commands have not been run.
  return is_repeated_promotion_ && has_origins && origin->read_time > origin_->read_time;
}

bool NewerMirrors::HasGrant(const Grant& grant) const {
  return std::ranges::any_of(mirrors_, [&](const Mirror& mirror) { return HasGrantCommand(mirror.commands, grant); });
}

// A mirror has every grant that covers its volume or one of its channels.
bool NewerMirrors::Mirror::ContradictsGrant(const Grant& grant) const {
  const auto is_covered = [&](const std::string& name) { return CoversTarget(grant, name); };
  const bool applies = grant.scope == GrantScope::kVolume
                           ? is_covered(volume_name)
                           : std::ranges::any_of(ListRecoveredChannels(commands), is_covered);
  return applies && std::ranges::count(commands, MakeGrantCommand(grant)) == 0;
}

// An older release is still needed if this cluster lacks a snapshot of the newer one.
Result<bool> NewerMirrors::Mirror::ContradictsPublish(const std::string& command,
                                                      const PublishCheck& can_publish) const {
  for (const std::string& other : commands) {
    if (IsPublish(other) && other != command && ParseChannelName(other) == ParseChannelName(command)) {
      return can_publish(other);
    }
  }
  return false;
}

std::string NewerMirrors::Mirror::DescribeObjection() const {
  return has_answered ? fmt::format("The mirror {} has newer settings", volume_name)
                      : fmt::format("The settings of {} are unknown, because its shard does not answer", volume_name);
}

Result<std::vector<std::string>> NewerMirrors::ListObjections(const std::vector<std::string>& commands,
                                                              const PublishCheck& can_publish) const {
  std::vector<std::string> objections;
  std::map<std::string, std::string> objections_by_channel;
  for (const std::string& command : commands) {
    const std::optional<Grant> grant = ParseGrantCommand(command);
    const std::string channel = ParseChannelName(command);
    // The channel's retention follows its publish.
    std::string objection = objections_by_channel[channel];
    for (auto mirror = mirrors_.begin(); mirror != mirrors_.end() && objection.empty(); ++mirror) {
      bool is_contradicted = grant && mirror->ContradictsGrant(*grant);
      if (IsPublish(command)) {
        ROWAN_ASSIGN_OR_RETURN(is_contradicted, mirror->ContradictsPublish(command, can_publish));
      }
      if (is_contradicted) objection = mirror->DescribeObjection();
    }
    if (IsPublish(command)) objections_by_channel[channel] = objection;
    objections.push_back(std::move(objection));
  }
  return objections;
}

}  // namespace rowan
