#include "meta/reclamation/object_recaller.h"

#include "meta/reclamation/object_lookup.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr Duration kMaxWaitDuration = 1s;
// Further requests wait for their turn by being repeated.
constexpr size_t kMaxMovingObjectCount = 64 * kMaxRecalledObjectCount;

}  // namespace

Task<Result<RecallProgress>> ObjectRecaller::Recall(RecallObjectsRequest request) {
  auto reply = std::make_unique<Reply>();
  Task<Result<RecallProgress>> result = reply->future.Get();
  tasks_.Spawn(AnswerRequest(std::move(request), std::move(reply)));
  return result;
}

Task<> ObjectRecaller::AnswerRequest(RecallObjectsRequest request, std::unique_ptr<Reply> reply) {
  reply->future.Set(co_await RecallObjects(std::move(request)));
}

Task<Result<RecallProgress>> ObjectRecaller::RecallObjects(RecallObjectsRequest request) {
  const TimePoint deadline = context_.runtime.Now() + kMaxWaitDuration;
  ROWAN_CO_RETURN_IF_ERROR(CheckFeatureVersion(shard_.GetFeatureVersion(), kFeatureVersion5, "a recall"));
  const auto is_foreign = [&](const ObjectId& object) { return object.volume != request.volume; };
  if (request.objects.size() > kMaxRecalledObjectCount || std::ranges::any_of(request.objects, is_foreign)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a recall takes up to {} objects of its volume, and has {}",
                        kMaxRecalledObjectCount, request.objects.size());
  }
  // The source of a clone may have been deleted.
  const Result<VolumeInfo> info = co_await context_.cluster.FindVolume(request.volume);
  if (!info.ok() && info.code() != ErrorCode::kStale) co_return info.status();
  if (!request.is_repeated) {
    std::ignore = co_await FindColdObjects(request);  // So that the entry finds their records in memory.
    ROWAN_CO_RETURN_IF_ERROR(
        co_await shard_.Propose(MarkRecalledObjects{request.volume, request.policy_revision, request.objects}));
    archiver_.RecordRecall(request.volume);
  }

  RecallProgress progress;
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectUsage> objects, co_await FindColdObjects(request));
  const MoveBatch empty_batch{.redundancy = info.ok() ? info->redundancy : Redundancy::kAuto};
  MoveBatch batch = empty_batch;
  for (const ObjectUsage& usage : objects) {
    if (moving_objects_.size() >= kMaxMovingObjectCount || !moving_objects_.insert(usage.object).second) continue;
    while (!mover_.AddToBatch(usage, batch)) tasks_.Spawn(MoveObjects(std::exchange(batch, empty_batch)));
    progress.started_bytes += usage.size;
  }
  if (!batch.objects.empty()) tasks_.Spawn(MoveObjects(std::move(batch)));

  const auto is_moving = [&](const ObjectUsage& usage) { return moving_objects_.contains(usage.object); };
  while (std::ranges::any_of(objects, is_moving) && co_await WaitUntil(context_.runtime, move_completed_, deadline)) {
  }
  ROWAN_CO_ASSIGN_OR_RETURN(objects, co_await FindColdObjects(request));
  for (const ObjectUsage& usage : objects) progress.remaining_bytes += usage.size;
  if (auto error = errors_.extract(request.volume)) progress.last_error = std::move(error.mapped());
  co_return progress;
}

Task<Result<std::vector<ObjectUsage>>> ObjectRecaller::FindColdObjects(const RecallObjectsRequest& request) {
  std::vector<ObjectRange> ranges;
  ranges.reserve(request.objects.size());
  for (const ObjectId& object : request.objects) ranges.push_back({object});
  ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectUsage> usages, co_await FindObjects(shard_, ranges));
  // A volume that has left this shard has no objects here, which does not mean that they are recalled.
  ROWAN_CO_RETURN_IF_ERROR(shard_.state().queries().GetVolumeSummary(request.volume));
  std::erase_if(usages, [&](const ObjectUsage& usage) {
    if (!usage.forward) return true;
    const PlacementGroup* group =
        FindPlacementGroup(context_.cluster.topology(), usage.forward->object.placement.group());
    return group != nullptr && group->storage_class.empty();
  });
  co_return usages;
}

Task<> ObjectRecaller::MoveObjects(MoveBatch batch) {
  const Semaphore::Permit permit = co_await mover_.WaitForTurn(batch);
  if (Status status = co_await mover_.Move(batch); !status.ok()) {
    errors_[batch.objects.front().object.volume] = std::move(status);
  }
  for (const ObjectRange& range : batch.objects) moving_objects_.erase(range.object);
  move_completed_.NotifyAll();
}

}  // namespace rowan
