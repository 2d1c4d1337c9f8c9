#include "store/dead_objects.h"

#include <map>

#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

constexpr Duration kCheckTimeout = 1500ms;

Task<> CheckOnShard(ClusterView& cluster, CheckObjectsRequest request, ObjectVerdicts& verdicts) {
  const Result<std::vector<ObjectState>> states =
      co_await cluster.GetGroupClient(request.group).Call(request, kCheckTimeout);
  if (!states.ok()) verdicts.status = states.status();
  for (size_t index = 0; index < request.objects.size(); ++index) {
    const ObjectId& object = request.objects[index];
    const ObjectState state = states.ok() && index < states->size() ? (*states)[index] : ObjectState::kUndecided;
    (state == ObjectState::kDead ? verdicts.dead : verdicts.not_proven_dead).push_back(object);
  }
}

}  // namespace

Task<ObjectVerdicts> CheckObjects(ClusterView& cluster, std::vector<ObjectId> objects) {
  std::map<VolumeId, std::vector<ObjectId>> objects_by_volume;
  for (const ObjectId& object : objects) objects_by_volume[object.volume].push_back(object);

  ObjectVerdicts verdicts;
  std::map<GroupId, std::vector<ObjectId>> objects_by_shard;
  for (const auto& [volume_id, volume_objects] : objects_by_volume) {
    // One timeout of the catalog is enough.
    const bool can_look_up = verdicts.status.ok() || cluster.FindCachedVolume(volume_id) != nullptr;
    const Result<VolumeInfo> volume = can_look_up ? co_await cluster.FindVolume(volume_id) : verdicts.status;
    const bool is_deleted = volume.code() == ErrorCode::kStale;
    if (!volume.ok() && !is_deleted) verdicts.status = volume.status();
    std::vector<ObjectId>& list =
        volume.ok() ? objects_by_shard[volume->group] : (is_deleted ? verdicts.dead : verdicts.not_proven_dead);
    list.insert(list.end(), volume_objects.begin(), volume_objects.end());
  }
  TaskGroup checks;
  for (auto& [shard, shard_objects] : objects_by_shard) {
    checks.Spawn(CheckOnShard(cluster, {shard, std::move(shard_objects)}, verdicts));
  }
  co_await checks.Join();
  co_return verdicts;
}

}  // namespace rowan
