// The catalog's log entries, and the functions that apply them. The entries are a disk format: append only.
//
// Every function validates before it changes anything, so an error leaves the state as it was. The leader's own
// commands name the state that they were derived from, and have no effect once that has changed.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/catalog_state.h"
#include "rpc/schema/catalog.h"

namespace rowan {

struct ChangeTopologyCommand {
  LogIndex base_version;
  TopologyChange change;
};

struct FinishVolumeCreationCommand {
  VolumeId volume;
  Status status;  // The shard's answer.
};

struct FinishVolumeMoveCommand {
  VolumeId volume;
  LogIndex move_id;
};

struct BeginVolumePurgeCommand {
  VolumeId volume;
  LogIndex deletion_index;
};

struct FinishVolumePurgeCommand {
  VolumeId volume;
};

// Abandons `attempt`. With an `error` the publish fails; without, it gets a new attempt.
struct AbandonAttemptCommand {
  AttemptId attempt;
  Status error;
};

// Turns the publish into the channel's next release.
struct FinishAttemptCommand {
  AttemptId attempt;
  std::vector<Version> snapshots;  // In the order of PendingPublish::sources.
};

// Activates the release and all those before it.
struct ActivateReleaseCommand {
  ReleaseKey release;
};

struct RetireReleaseCommand {
  ReleaseKey release;
  LogIndex retiring_version;
};

struct FinishCleanupCommand {
  AttemptId attempt;
};

using CatalogCommand =
    std::variant<ChangeTopologyCommand, AddNodesRequest, DrainNodeRequest, RemoveNodeRequest, SetGrantRequest,
                 RemoveGrantRequest, RevokeCertificateRequest, CreateVolumeRequest, DeleteVolumeRequest,
                 RestoreVolumeRequest, FinishVolumeCreationCommand, BeginVolumePurgeCommand, FinishVolumePurgeCommand,
                 PublishReleaseRequest, RollBackReleaseRequest, SetReleaseHoldRequest, SetRetentionRequest,
                 DeleteChannelRequest, AbandonAttemptCommand, FinishAttemptCommand, ActivateReleaseCommand,
                 RetireReleaseCommand, FinishCleanupCommand, CancelPublishRequest, MoveVolumeRequest,
                 FinishVolumeMoveCommand, SetRedundancyRequest>;

struct CatalogEntry {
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
Status ApplyCommand(ApplyContext& context, const AddNodesRequest& request);
Status ApplyCommand(ApplyContext& context, const DrainNodeRequest& request);
Status ApplyCommand(ApplyContext& context, const RemoveNodeRequest& request);
// The effect of draining or removing a node, or the reason why that is refused.
Result<TopologyChange> PlanNodeStateChange(const Topology& topology, const std::string& name, NodeState state);

// access_commands.cc
Status ApplyCommand(ApplyContext& context, const SetGrantRequest& request);
Status ApplyCommand(ApplyContext& context, const RemoveGrantRequest& request);
Status ApplyCommand(ApplyContext& context, const RevokeCertificateRequest& request);

// volume_commands.cc
Status ApplyCommand(ApplyContext& context, const CreateVolumeRequest& request);
Status ApplyCommand(ApplyContext& context, const SetRedundancyRequest& request);
Status ApplyCommand(ApplyContext& context, const DeleteVolumeRequest& request);
Status ApplyCommand(ApplyContext& context, const RestoreVolumeRequest& request);
Status ApplyCommand(ApplyContext& context, const FinishVolumeCreationCommand& command);
Status ApplyCommand(ApplyContext& context, const BeginVolumePurgeCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishVolumePurgeCommand& command);
Status ApplyCommand(ApplyContext& context, const MoveVolumeRequest& request);
Status ApplyCommand(ApplyContext& context, const FinishVolumeMoveCommand& command);
// kBusy while the volume moves between shards.
Status CheckNotMoving(const CatalogState& state, VolumeId volume);
// kNotFound unless a volume in kActive has `name`.
Result<VolumeInfo> FindActiveVolume(const CatalogState& state, const std::string& name);

// release_commands.cc
Status ApplyCommand(ApplyContext& context, const PublishReleaseRequest& request);
Status ApplyCommand(ApplyContext& context, const RollBackReleaseRequest& request);
Status ApplyCommand(ApplyContext& context, const SetReleaseHoldRequest& request);
Status ApplyCommand(ApplyContext& context, const SetRetentionRequest& request);
Status ApplyCommand(ApplyContext& context, const DeleteChannelRequest& request);
Status ApplyCommand(ApplyContext& context, const CancelPublishRequest& request);
Status ApplyCommand(ApplyContext& context, const AbandonAttemptCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishAttemptCommand& command);
Status ApplyCommand(ApplyContext& context, const ActivateReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const RetireReleaseCommand& command);
Status ApplyCommand(ApplyContext& context, const FinishCleanupCommand& command);

}  // namespace rowan
