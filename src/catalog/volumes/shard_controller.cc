#include "catalog/volumes/shard_controller.h"

#include "base/legacy_errors.h"
#include "base/log.h"
#include "catalog/releases/snapshot_cut.h"
#include "catalog/service/keyed_tasks.h"
#include "catalog/volumes/name_reuse.h"
#include "cluster/clock_poll.h"
#include "rpc/schema/clone.h"
#include "rpc/schema/move_space.h"
#include "rpc/schema/volume_move.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kShardCallTimeout = 2s;
// The volume is unavailable from its freeze until the catalog has learned of the move.
constexpr Duration kMovePollInterval = 20ms;
constexpr Duration kPurgeCheckInterval = 1min;
constexpr Duration kClonePollInterval = 1s;
// It also delays the next task of a volume that is restored meanwhile.
constexpr Duration kClockPollInterval = 1s;

template <typename Request>
Task<Status> CallUntilAnswered(CatalogReplica& replica, Request request) {
  Backoff backoff(replica.runtime(), 10ms, 1s);
  while (true) {
    // The volume may have moved since the last try.
    if (const auto found = replica.state().volumes.find(request.volume); found != replica.state().volumes.end()) {
      request.group = found->second.info.group;
    }
    const auto result =
        co_await replica.context().cluster.GetGroupClient(request.group).Call(request, kShardCallTimeout);
    if (!IsRetryable(result.code())) co_return result.status();
    co_await backoff.Wait();
  }
}

template <typename Request>
Task<> DeleteUntilAbsent(CatalogReplica& replica, Request request) {
  Backoff backoff(replica.runtime(), 1s, 1min);
  while (true) {
    const Status status = co_await CallUntilAnswered(replica, request);
    if (status.ok() || status.code == ErrorCode::kNotFound || status.code == ErrorCode::kStale) co_return;
    LogWarning("{} of volume {} failed on shard {}: {}", Request::kMethod.name, request.volume, request.group, status);
    co_await backoff.Wait();
  }
}

Task<> CreateVolume(CatalogReplica& replica, const NodeMonitor& monitor, VolumeRecord record) {
  // The volume that had the name may be restored and moved meanwhile, so each attempt lists it again.
  for (Backoff backoff(replica.runtime(), 10ms, 1s);; co_await backoff.Wait()) {
    const auto deletions = ListDeletionsToRecord(replica.state(), record.info.name);
    if (deletions.empty()) break;
    const Status status = co_await ReleaseName(replica, monitor, deletions.front(), record.info.name);
    if (status.ok()) break;
  }
  const VolumeCreation& creation = record.creation;
  const std::optional<CloneOrigin>& origin = record.origin;
  Task<Status> call =
      origin ? CallUntilAnswered(replica, CreateShardCloneRequest{record.info.group, origin->source, record.info.id,
                                                                  origin->snapshot_name, origin->snapshot})
             : CallUntilAnswered(replica,
                                 CreateShardVolumeRequest{record.info.group, record.info.id, creation.block_size_bytes,
                                                          creation.quota_bytes, creation.root_user_id,
                                                          creation.root_group_id, creation.mirror_source});
  const Status status = co_await call;
  std::ignore = co_await replica.ProposeUntilApplied(FinishVolumeCreationCommand{record.info.id, status});
}

Task<> MoveVolume(CatalogReplica& replica, MoveShardVolumeRequest request) {
  GroupClient& source = replica.context().cluster.GetGroupClient(request.group);
  for (Result<bool> is_done; !is_done.ok() || !*is_done; is_done = co_await source.Call(request, kShardCallTimeout)) {
    if (is_done.status().cause == ErrorCause::kMoveCancelled) {
      std::ignore = co_await replica.ProposeUntilApplied(
          FinishVolumeMoveCommand{request.volume, request.move_id, /*is_cancelled=*/true});
      LogWarning("volume {} stays on shard {}: {}", request.volume, request.group,
                 request.is_cancelling ? "an administrator has cancelled its move" : kMoveCancelledMessage);
      co_return;
    }
    co_await replica.runtime().Sleep(kMovePollInterval);
    const auto record = replica.state().volumes.find(request.volume);
    request.is_cancelling = record != replica.state().volumes.end() && record->second.is_cancelling_move;
  }
  std::ignore = co_await replica.ProposeUntilApplied(FinishVolumeMoveCommand{request.volume, request.move_id});
  LogInfo("moved volume {} from shard {} to shard {}", request.volume, request.group, request.target);
}

// An attempt that supersedes all those of the move makes the target delete their records, and refuse their pages.
Task<> CleanUpMove(CatalogReplica& replica, LogIndex move_id, MoveCleanup cleanup) {
  const ReceiveVolumeRequest request{cleanup.target, cleanup.volume, {move_id, Term(UINT64_MAX)}};
  GroupClient& target = replica.context().cluster.GetGroupClient(cleanup.target);
  for (Backoff backoff(replica.runtime(), 10ms, 1s);;) {
    const Result<ArrivalState> state = co_await target.Call(request, kShardCallTimeout);
    // After kConflict, a later move has replaced the records.
    if (state.ok() ? *state != ArrivalState::kClearing : state.code() == ErrorCode::kConflict) break;
    if (!state.ok()) co_await backoff.Wait();
  }
  std::ignore = co_await replica.ProposeUntilApplied(FinishCleanupCommand{move_id});
  LogInfo("deleted the partial copy of volume {} on shard {}", cleanup.volume, cleanup.target);
}

// This node's clock has reached `due_time`, but may be wrong.
Task<> BeginPurge(CatalogReplica& replica, BeginVolumePurgeCommand command, WallTime due_time) {
  const Result<ClockRange> clocks = co_await PollClocks(replica.context(), kCatalogGroup);
  if (clocks.ok() && clocks->earliest >= due_time) {
    std::ignore = co_await replica.ProposeUntilApplied(command);
  } else {
    co_await replica.runtime().Sleep(kClockPollInterval);
  }
}

Task<> PurgeVolume(CatalogReplica& replica, VolumeInfo volume) {
  // A purged volume gets no new clone. After each that goes, the shard can free more of it.
  while (true) {
    const size_t clone_count = ListClones(replica.state(), volume.id).size();
    co_await DeleteUntilAbsent(replica, DeleteShardVolumeRequest{volume.group, volume.id});
    if (clone_count == 0) break;
    while (ListClones(replica.state(), volume.id).size() == clone_count) {
      co_await replica.runtime().Sleep(kClonePollInterval);
    }
  }
  std::ignore = co_await replica.ProposeUntilApplied(FinishVolumePurgeCommand{volume.id});
  LogInfo("purged volume {:?}", volume.name);
}

Task<> CleanUpSnapshots(CatalogReplica& replica, AttemptId attempt, SnapshotCleanup cleanup) {
  const std::string name = MakeSnapshotName(cleanup.channel, attempt);
  TaskGroup deletions;
  for (const VolumeId volume : cleanup.volumes) {
    if (const auto found = replica.state().volumes.find(volume); found != replica.state().volumes.end()) {
      deletions.Spawn(
          DeleteUntilAbsent(replica, DeleteSnapshotRequest{found->second.info.group, volume, name, {}, attempt}));
    }
  }
  co_await deletions.Join();
  std::ignore = co_await replica.ProposeUntilApplied(FinishCleanupCommand{attempt});
}

}  // namespace

Task<> RunShardController(CatalogReplica& replica, const NodeMonitor& monitor) {
  Runtime& runtime = replica.runtime();
  const Duration restore_period = replica.options().volume_restore_period;
  KeyedTasks<VolumeId> volume_tasks(replica.changed());
  KeyedTasks<AttemptId> cleanup_tasks(replica.changed());
  while (true) {
    const CatalogState& state = replica.state();
    for (const auto& [id, record] : state.volumes) {
      // A shard that has not started may still be formatted again, and must not hold data.
      if (record.phase == VolumePhase::kCreating && state.topology.groups.at(record.info.group).has_started) {
        volume_tasks.SpawnUnlessRunning(id, CreateVolume(replica, monitor, record));
      } else if (record.phase == VolumePhase::kDeleted &&
                 runtime.GetWallTime() - record.deletion_time >= restore_period) {
        volume_tasks.SpawnUnlessRunning(
            id, BeginPurge(replica, {id, record.deletion_index}, record.deletion_time + restore_period));
      } else if (record.move_target) {
        volume_tasks.SpawnUnlessRunning(
            id, MoveVolume(replica, {record.info.group, id, record.move_target, record.move_id}));
      } else if (record.phase == VolumePhase::kPurging) {
        volume_tasks.SpawnUnlessRunning(id, PurgeVolume(replica, record.info));
      }
    }
    for (const auto& [attempt, cleanup] : state.snapshot_cleanups) {
      cleanup_tasks.SpawnUnlessRunning(attempt, CleanUpSnapshots(replica, attempt, cleanup));
    }
    for (const auto& [move_id, cleanup] : state.move_cleanups) {
      cleanup_tasks.SpawnUnlessRunning(move_id, CleanUpMove(replica, move_id, cleanup));
    }
    co_await WaitUntil(runtime, replica.changed(), runtime.Now() + kPurgeCheckInterval);
  }
}

}  // namespace rowan
