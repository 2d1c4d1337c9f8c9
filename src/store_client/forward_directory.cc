#include "store_client/forward_directory.h"

#include "rpc/schema/catalog.h"

namespace rowan {
namespace {

// The timeout leaves a read time to try the other stores while the shard is unavailable.
constexpr BatcherOptions kLookupOptions{.max_in_flight = 4, .max_batch_cost = kMaxForwardLookups, .timeout = 700ms};

}  // namespace

Task<Result<ObjectRange>> ForwardDirectory::FindTarget(ObjectId object) {
  if (const ObjectRange* target = cache_.Find(object)) co_return *target;
  const auto sender = std::bind_front(&ForwardDirectory::LookUpTargets, this);
  co_return co_await lookups_.try_emplace(object.volume, context_.runtime, kLookupOptions, sender)
      .first->second.Submit(object);
}

Task<Result<std::vector<Result<ObjectRange>>>> ForwardDirectory::LookUpTargets(std::vector<ObjectId> objects,
                                                                               Duration timeout) {
  const VolumeId volume = objects.front().volume;
  const Result<std::vector<ObjectForward>> forwards =
      co_await RunWithTimeout(context_.runtime, timeout, CallShard({.volume = volume, .objects = objects}, timeout));
  if (forwards.ok()) {
    for (const auto& [object, target] : *forwards) cache_.Insert(object, target);
  } else if (forwards.code() != ErrorCode::kStale) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot look up the recoded objects of volume {}: {}", volume,
                        forwards.status());
  }
  std::vector<Result<ObjectRange>> targets;
  for (const ObjectId& object : objects) {
    const ObjectRange* target = cache_.Find(object);
    targets.push_back(target != nullptr ? Result<ObjectRange>(*target) : MakeError(ErrorCode::kNotFound));
  }
  co_return targets;
}

Task<Result<std::vector<ObjectForward>>> ForwardDirectory::CallShard(FindForwardsRequest request, Duration timeout) {
  ROWAN_CO_ASSIGN_OR_RETURN(request.group, co_await FindShard(request.volume, timeout));
  auto forwards = co_await context_.cluster.GetGroupClient(request.group).Call(request, timeout);
  if (forwards.code() == ErrorCode::kVolumeMoved) {
    context_.cluster.ForgetVolume(request.volume);
    deleted_volume_shards_.erase(request.volume);
  }
  co_return forwards;
}

// The clones of a deleted volume still read its objects.
Task<Result<GroupId>> ForwardDirectory::FindShard(VolumeId id, Duration timeout) {
  if (const auto found = deleted_volume_shards_.find(id); found != deleted_volume_shards_.end()) {
    co_return found->second;
  }
  const Result<VolumeInfo> volume = co_await context_.cluster.FindVolume(id);
  if (volume.ok()) co_return volume->group;
  if (volume.code() != ErrorCode::kStale) co_return volume.status();
  ROWAN_CO_ASSIGN_OR_RETURN(
      const std::optional<GroupId> shard,
      co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(LocateVolumeRequest{id}, timeout));
  if (!shard) co_return volume.status();
  co_return deleted_volume_shards_[id] = *shard;
}

}  // namespace rowan
