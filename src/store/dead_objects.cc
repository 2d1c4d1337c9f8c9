#include "store/dead_objects.h"

#include <map>

#include "payload/placement.h"
#include "rpc/schema/catalog.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

constexpr Duration kCheckTimeout = 1500ms;

// Absent if the volume has been purged. That it is deleted proves nothing, because it may be restored.
Task<Result<std::optional<GroupId>>> FindShard(ClusterView& cluster, VolumeId volume) {
  const Result<VolumeInfo> info = co_await cluster.FindVolume(volume);
  if (info.ok()) co_return std::optional(info->group);
  if (info.code() != ErrorCode::kStale) co_return info.status();
  co_return co_await cluster.GetGroupClient(kCatalogGroup).Call(LocateVolumeRequest{volume}, kCheckTimeout);
}

Task<> CheckOnShard(ClusterView& cluster, GroupId shard, std::vector<ObjectId> objects, ObjectVerdicts& verdicts) {
  CheckObjectsRequest request{shard};
  for (const ObjectId& object : objects) request.objects.push_back(GetWholeId(object));
  const Result<std::vector<ObjectState>> states = co_await cluster.GetGroupClient(shard).Call(request, kCheckTimeout);
  if (!states.ok()) verdicts.status = states.status();
  for (size_t index = 0; index < objects.size(); ++index) {
    const ObjectId& object = objects[index];
    const ObjectState state = states.ok() && index < states->size() ? (*states)[index] : ObjectState::kUndecided;
    (state == ObjectState::kDead ? verdicts.dead : verdicts.not_proven_dead).push_back(object);
    if (state == ObjectState::kReferenced) verdicts.referenced.insert(object);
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
    const Result<std::optional<GroupId>> shard = can_look_up ? co_await FindShard(cluster, volume_id) : verdicts.status;
    if (!shard.ok()) verdicts.status = shard.status();
    std::vector<ObjectId>& list =
        !shard.ok() ? verdicts.not_proven_dead : (*shard ? objects_by_shard[**shard] : verdicts.dead);
    list.insert(list.end(), volume_objects.begin(), volume_objects.end());
  }
  TaskGroup checks;
  for (auto& [shard, shard_objects] : objects_by_shard) {
    checks.Spawn(CheckOnShard(cluster, shard, std::move(shard_objects), verdicts));
  }
  co_await checks.Join();
  co_return verdicts;
}

Task<std::set<VolumeId>> FindPurgedVolumes(ClusterView& cluster, std::set<VolumeId> volumes) {
  std::set<VolumeId> purged_volumes;
  for (const VolumeId volume : volumes) {
    cluster.ForgetVolume(volume);
    const Result<std::optional<GroupId>> shard = co_await FindShard(cluster, volume);
    if (!shard.ok()) break;
    if (!*shard) purged_volumes.insert(volume);
  }
  co_return purged_volumes;
}

}  // namespace rowan
