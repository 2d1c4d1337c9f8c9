#include "catalog/volumes/name_reuse.h"

namespace rowan {
namespace {

// Longer than an election.
constexpr Duration kShardCallTimeout = 3s;
constexpr Duration kMaxHeartbeatAge = 1s;

// A gateway that has not reported `deletion` as saved, in a heartbeat received at `min_time` or later, or null.
const NodeInfo* FindUninformedGateway(const CatalogState& state, const NodeMonitor& monitor,
                                      const RecordVolumeDeletionRequest& deletion, TimePoint min_time) {
  for (const auto& [id, node] : state.topology.nodes) {
    if (node.kind != NodeKind::kGateway || node.state == NodeState::kRemoved) continue;
    const NodeHeartbeat* heartbeat = monitor.FindHeartbeat(id);
    if (heartbeat == nullptr || heartbeat->saved_topology_version < deletion.deletion_index ||
        heartbeat->receive_time < min_time) {
      return &node;
    }
  }
  return nullptr;
}

// Each earlier deletion of that name passed ReleaseName when the name was reused.
const VolumeRecord* FindLastDeleted(const CatalogState& state, const std::string& name, bool includes_purging) {
  const VolumeRecord* last = nullptr;
  for (const auto& [id, record] : state.volumes) {
    const bool is_deleted =
        record.phase == VolumePhase::kDeleted || (includes_purging && record.phase == VolumePhase::kPurging);
    if (is_deleted && record.info.name == name && record.deletion_index > (last ? last->deletion_index : LogIndex())) {
      last = &record;
    }
  }
  return last;
}

RecordVolumeDeletionRequest MakeRequest(const VolumeRecord& record) {
  return {record.info.group, record.info.id, record.deletion_index};
}

}  // namespace

std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state, const std::string& name) {
  const VolumeRecord* previous = FindLastDeleted(state, name, /*includes_purging=*/true);
  if (previous == nullptr) return {};
  return {MakeRequest(*previous)};
}

std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state,
                                                               const RestoreVolumeRequest& request) {
  const VolumeRecord* restored = FindLastDeleted(state, request.name, /*includes_purging=*/false);
  if (restored == nullptr) return {};
  const std::string& name = request.new_name.empty() ? request.name : request.new_name;
  std::vector<RecordVolumeDeletionRequest> requests = ListDeletionsToRecord(state, name);
  std::erase_if(requests, [&](const auto& deletion) { return deletion.volume == restored->info.id; });
  if (name != request.name) requests.push_back(MakeRequest(*restored));
  return requests;
}

bool AreGatewaysInformed(CatalogReplica& replica, const NodeMonitor& monitor,
                         const RecordVolumeDeletionRequest& deletion) {
  return FindUninformedGateway(replica.state(), monitor, deletion, replica.runtime().Now() - kMaxHeartbeatAge) ==
         nullptr;
}

Task<Status> ReleaseName(CatalogReplica& replica, const NodeMonitor& monitor, RecordVolumeDeletionRequest deletion,
                         std::string name) {
  Runtime& runtime = replica.runtime();
  const TimePoint start_time = runtime.Now();
  const auto record = replica.state().volumes.find(deletion.volume);
  // A volume that is restored under another name leaves the topology's deleted volumes, so only its shard can refute.
  const bool needs_shard = record != replica.state().volumes.end() && record->second.info.name != name;
  const Result<Empty> result =
      co_await replica.context().cluster.GetGroupClient(deletion.group).Call(deletion, kShardCallTimeout);
  if (result.ok() || result.code() == ErrorCode::kStale || result.code() == ErrorCode::kNotFound) co_return {};
  const std::string reason =
      fmt::format("the name {:?} cannot be used until shard {} has recorded the deletion of volume {} ({})", name,
                  deletion.group, deletion.volume, result.status());
  if (needs_shard) co_return MakeError(ErrorCode::kBusy, "{}", reason);
  if (const Duration delay = start_time + kShardCallTimeout - runtime.Now(); delay > 0s) co_await runtime.Sleep(delay);
  const NodeInfo* gateway = FindUninformedGateway(replica.state(), monitor, deletion, start_time + kMaxHeartbeatAge);
  if (gateway == nullptr) co_return {};
  co_return MakeError(ErrorCode::kBusy,
                      "{}, or until {} has saved it; start that gateway, check its disk, or remove it", reason,
                      gateway->name);
}

}  // namespace rowan
