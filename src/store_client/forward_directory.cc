#include "store_client/forward_directory.h"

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
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context_.cluster.FindVolume(request.volume));
  request.group = volume.group;
  auto forwards = co_await context_.cluster.GetGroupClient(volume.group).Call(request, timeout);
  if (forwards.code() == ErrorCode::kVolumeMoved) context_.cluster.ForgetVolume(volume.id);
  co_return forwards;
}

}  // namespace rowan
