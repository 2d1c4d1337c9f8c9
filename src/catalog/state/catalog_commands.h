// The catalog's log entries, and the functions that apply them. The entries are a disk format: append only.
//
// Every function validates before it changes anything, so an error leaves the state as it was. The leader's own
// commands name the state that they were derived from, and have no effect once that has changed.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "rpc/schema/catalog.h"

namespace rowan {

// The leader derives each of these from the request of the same name, which documents its fields.

struct AddNodesCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::vector<NodeInfo> nodes;
};

struct DrainNodeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
};

struct RemoveNodeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
};

struct SetGrantCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  Grant grant;
};

struct RemoveGrantCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string client_name;
  GrantScope scope = GrantScope::kVolume;
  std::string target_name;
};

struct RevokeCertificateCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string serial;
};

struct SetRateLimitCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string client_name;
  RateLimit limit;
};

struct CreateVolumeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  uint64_t block_size_bytes = 0;
  uint64_t quota_bytes = 0;
  uint32_t root_user_id = 0;
  uint32_t root_group_id = 0;

  static constexpr size_t kBaseFieldCount = 6;
  std::optional<Redundancy> redundancy;
  VolumeId mirror_source;
};

// Feature version 5.
struct CloneVolumeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  std::string source_name;
  std::string snapshot_name;
  std::string channel_name;
  ReleaseNumber release_number;
};

struct SetRedundancyCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  Redundancy redundancy = Redundancy::kCopies;
};

// Feature version 5.
struct SetColdPolicyCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  std::optional<std::string> storage_class;
  std::optional<Duration> min_age;
};

struct DeleteVolumeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  bool is_permanent = false;

  static constexpr size_t kBaseFieldCount = 3;
  VolumeId volume;  // Feature version 4.
};

struct RestoreVolumeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  std::string new_name;
};

struct MoveVolumeCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  GroupId target;
};

struct PublishReleaseCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
  std::vector<PublishSource> sources;
  Duration unfinished_file_timeout = 30s;

  static constexpr size_t kBaseFieldCount = 4;
  bool allows_unfinished_snapshots = false;
  bool is_candidate = false;                 // Feature version 5.
  std::vector<PublishPath> only_paths;       // Feature version 5.
  bool refuses_uncommitted_changes = false;  // Feature version 6.
};

// Feature version 5.
struct ActivateCandidateCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
  ReleaseNumber number;
};

struct RollBackReleaseCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
  ReleaseNumber number;
};

struct SetReleaseHoldCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
  ReleaseNumber number;
  std::string hold_name;
  bool is_held = true;

  static constexpr size_t kBaseFieldCount = 5;
  std::string owner;
};

struct SetRetentionCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
  uint32_t retention_count = 0;
};

struct DeleteChannelCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
};

struct CancelPublishCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string channel;
};

// The leader proposes the others by itself.

struct ChangeTopologyCommand {
  using Format = LogEntryFormat;
  LogIndex base_version;
  TopologyChange change;
};

struct FinishVolumeCreationCommand {
  using Format = LogEntryFormat;
  VolumeId volume;
  Status status;  // The shard's answer.
};

struct FinishVolumeMoveCommand {
  using Format = LogEntryFormat;
  VolumeId volume;
  LogIndex move_id;

  static constexpr size_t kBaseFieldCount = 2;
  bool is_cancelled = false;  // The volume stays on its shard. Feature version 4.
};

struct BeginVolumePurgeCommand {
  using Format = LogEntryFormat;
  VolumeId volume;
  LogIndex deletion_index;
};

struct FinishVolumePurgeCommand {
  using Format = LogEntryFormat;
  VolumeId volume;
};

// Abandons `attempt`. With an `error` the publish fails; without, it gets a new attempt.
struct AbandonAttemptCommand {
  using Format = LogEntryFormat;
  AttemptId attempt;
  Status error;
};

// Turns the publish into the channel's next release.
struct FinishAttemptCommand {
  using Format = LogEntryFormat;
  AttemptId attempt;
  std::vector<Version> snapshots;  // In the order of PendingPublish::sources.

  static constexpr size_t kBaseFieldCount = 2;
  Term leader_term;  // For ChannelRecord::history. Feature version 4.
};

// Ends the staging of the release. Unless it is a candidate, that activates it and all those before it.
struct ActivateReleaseCommand {
  using Format = LogEntryFormat;
  ReleaseKey release;
};

// Ends a release that is still being staged, and fails its publish with `error`. Feature version 6.
struct FailReleaseCommand {
  using Format = LogEntryFormat;
  ReleaseKey release;
  Status error;
};

struct RetireReleaseCommand {
  using Format = LogEntryFormat;
  ReleaseKey release;
  LogIndex retiring_version;
};

struct FinishCleanupCommand {
  using Format = LogEntryFormat;
  AttemptId attempt;
};

// Makes `refusal` the outcome of a request that the leader has refused without a proposal. Feature version 4.
struct RecordRefusalCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  Status refusal;
};

// As SetMaintenanceRequest. Feature version 5.
struct SetMaintenanceCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::vector<std::string> names;
  Duration duration{};
};

// A store has announced its stop, or has sent a heartbeat since. Feature version 5.
struct RecordStoreStopCommand {
  using Format = LogEntryFormat;
  NodeId store;
  bool is_stopped = false;
};

// As SetSiteChannelsRequest. Feature version 5.
struct SetSiteChannelsCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string name;
  std::vector<std::string> channels;
};

struct AddS3ClassCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  S3Class storage_class;
};

struct SetS3AccessCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string class_name;
  S3Access access;
};

struct RemoveS3ClassCommand {
  using Format = LogEntryFormat;
  RequestId request_id;
  std::string class_name;
};

struct RotateOwnerTokenCommand {
  using Format = LogEntryFormat;
  PlacementGroupId placement_group;
  uint64_t newest_token = 0;
};

using CatalogCommand =
    std::variant<ChangeTopologyCommand, AddNodesCommand, DrainNodeCommand, RemoveNodeCommand, SetGrantCommand,
                 RemoveGrantCommand, RevokeCertificateCommand, CreateVolumeCommand, DeleteVolumeCommand,
                 RestoreVolumeCommand, FinishVolumeCreationCommand, BeginVolumePurgeCommand, FinishVolumePurgeCommand,
                 PublishReleaseCommand, RollBackReleaseCommand, SetReleaseHoldCommand, SetRetentionCommand,
                 DeleteChannelCommand, AbandonAttemptCommand, FinishAttemptCommand, ActivateReleaseCommand,
                 RetireReleaseCommand, FinishCleanupCommand, CancelPublishCommand, MoveVolumeCommand,
                 FinishVolumeMoveCommand, SetRedundancyCommand, SetRateLimitCommand, RecordRefusalCommand,
                 ActivateCandidateCommand, CloneVolumeCommand, SetMaintenanceCommand, RecordStoreStopCommand,
                 SetSiteChannelsCommand, SetColdPolicyCommand, AddS3ClassCommand, SetS3AccessCommand,
                 RemoveS3ClassCommand, RotateOwnerTokenCommand, FailReleaseCommand>;

struct CatalogEntry {
  using Format = LogEntryFormat;
  CatalogCommand command;
  std::string caller_name;
  // The proposer's clock and randomness, which the state machine may not read itself.
  WallTime time{};
  uint64_t random_value = 0;
};

struct ApplyContext {
  CatalogState& state;
  LogIndex index;
  const CatalogEntry& entry;
  Outcome outcome;
  // The only way to change `state.topology`: the state machine applies it after the command.
  std::optional<TopologyChange> topology_change;

  // Makes `outcome` the answer to retries of `request_id`. It evicts the oldest outcome beyond a bound.
  void RecordOutcome(RequestId request_id, Outcome recorded_outcome);
};

// node_commands.cc
Status ApplyCommand(ApplyContext& context, const ChangeTopologyCommand& command);
Status ApplyCommand(ApplyContext& context, const AddNodesCommand& command);
Status ApplyCommand(ApplyContext& context, const DrainNodeCommand& command);
Status ApplyCommand(ApplyContext& context, const RemoveNodeCommand& command);
// The effect of draining or removing a node, or the reason why that is refused.
Result<TopologyChange> PlanNodeStateChange(const Topology& topology, const std::string& name, NodeState state);

// maintenance_commands.cc
Status ApplyCommand(ApplyContext& context, const SetMaintenanceCommand& command);
Status ApplyCommand(ApplyContext& context, const RecordStoreStopCommand& command);
// Fails if `names` is empty or has an unknown name.
Result<std::set<NodeId>> FindNodesByNames(const Topology& topology, const std::vector<std::string>& names);

// site_commands.cc
Status ApplyCommand(ApplyContext& context, const SetSiteChannelsCommand& command);
// Returns the site with `name`.
Result<NodeId> ValidateSiteChannels(const Topology& topology, const std::string& name,
                                    const std::vector<std::string>& channels);

// s3_commands.cc
Status ApplyCommand(ApplyContext& context, const AddS3ClassCommand& command);
Status ApplyCommand(ApplyContext& context, const SetS3AccessCommand& command);
Status ApplyCommand(ApplyContext& context, const RemoveS3ClassCommand& command);
Status ApplyCommand(ApplyContext& context, const RotateOwnerTokenCommand& command);

// access_commands.cc
Status ApplyCommand(ApplyContext& context, const SetGrantCommand& command);
Status ApplyCommand(ApplyContext& context, const RemoveGrantCommand& command);
Status ApplyCommand(ApplyContext& context, const RevokeCertificateCommand& command);
Status ApplyCommand(ApplyContext& context, const SetRateLimitCommand& command);

// volume_commands.cc
Status ApplyCommand(ApplyContext& context, const CreateVolumeCommand& command);
Status ApplyCommand(ApplyContext& context, const CloneVolumeCommand& command);
Status ApplyCommand(ApplyContext& context, const SetRedundancyCommand& command);
Status ApplyCommand(ApplyContext& context, const SetColdPolicyCommand& command);
Status ApplyCommand(ApplyContext& context, const DeleteVolumeCommand& command);
Status ApplyCommand(ApplyContext& context, const RestoreVolumeCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishVolumeCreationCommand& command);
Status ApplyCommand(ApplyContext& context, const BeginVolumePurgeCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishVolumePurgeCommand& command);
Status ApplyCommand(ApplyContext& context, const MoveVolumeCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishVolumeMoveCommand& command);
bool HasLiveMajority(const Topology& topology, const GroupInfo& group);
// In any phase.
std::vector<VolumeId> ListClones(const CatalogState& state, VolumeId source);
// kBusy while the volume moves between shards.
Status CheckNotMoving(const CatalogState& state, VolumeId volume);
// kNotFound unless a volume in kActive has `name`.
Result<VolumeInfo> FindActiveVolume(const CatalogState& state, const std::string& name);

// release_commands.cc
Result<ReleaseRecord*> FindRelease(CatalogState& state, const ReleaseKey& key);
Status ApplyCommand(ApplyContext& context, const PublishReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const RollBackReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const SetReleaseHoldCommand& command);
Status ApplyCommand(ApplyContext& context, const SetRetentionCommand& command);
Status ApplyCommand(ApplyContext& context, const DeleteChannelCommand& command);
Status ApplyCommand(ApplyContext& context, const CancelPublishCommand& command);
Status ApplyCommand(ApplyContext& context, const AbandonAttemptCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishAttemptCommand& command);
Status ApplyCommand(ApplyContext& context, const ActivateReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const FailReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const ActivateCandidateCommand& command);
Status ApplyCommand(ApplyContext& context, const RetireReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishCleanupCommand& command);

inline Status ApplyCommand(ApplyContext& /*context*/, const RecordRefusalCommand& command) { return command.refusal; }

}  // namespace rowan
