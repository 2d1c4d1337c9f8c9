#include "meta/reclamation/object_recaller.h"

#include "meta/reclamation/object_lookup.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr Duration kMaxWaitDuration = 1s;
// Without a request for this long, the command has ended, and its waiting batches are dropped.
constexpr Duration kAbandonmentTimeout = 10s;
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
  recalls_[request.volume].last_request_time = context_.runtime.Now();
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectUsage> objects, co_await FindColdObjects(request));
  const MoveBatch empty_batch{.redundancy = info.ok() ? info->redundancy : Redundancy::kAuto};
  MoveBatch batch = empty_batch;
  for (const ObjectUsage& usage : objects) {
    if (moving_objects_.size() >= kMaxMovingObjectCount || !moving_objects_.insert(usage.object).second) continue;
    while (!mover_.AddToBatch(usage, batch)) AddBatch(request.volume, std::exchange(batch, empty_batch));
    progress.started_bytes += usage.size;
  }
  if (!batch.objects.empty()) AddBatch(request.volume, std::move(batch));

  const auto is_moving = [&](const ObjectUsage& usage) {
    return moving_objects_.contains(usage.object) || moving_objects_.size() >= kMaxMovingObjectCount;
  };
  while (std::ranges::any_of(objects, is_moving) && co_await WaitUntil(context_.runtime, move_completed_, deadline)) {
  }
  ROWAN_CO_ASSIGN_OR_RETURN(objects, co_await FindColdObjects(request));
  for (const ObjectUsage& usage : objects) progress.remaining_bytes += usage.size;
  progress.last_error = std::exchange(recalls_[request.volume].error, {});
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

void ObjectRecaller::AddBatch(VolumeId volume, MoveBatch batch) {
  std::deque<MoveBatch>& batches = recalls_[volume].waiting_batches;
  batches.push_back(std::move(batch));
  if (batches.size() == 1) tasks_.Spawn(StartBatches(volume));
}

Task<> ObjectRecaller::StartBatches(VolumeId volume) {
  VolumeRecall& recall = recalls_[volume];
  for (std::deque<MoveBatch>& batches = recall.waiting_batches; !batches.empty(); batches.pop_front()) {
    if (context_.runtime.Now() > recall.last_request_time + kAbandonmentTimeout) {
      FinishBatch(batches.front());
      continue;
    }
    Semaphore::Permit permit = co_await mover_.WaitForTurn(batches.front());
    tasks_.Spawn(MoveObjects(volume, std::move(batches.front()), std::move(permit)));
  }
}

Task<> ObjectRecaller::MoveObjects(VolumeId volume, MoveBatch batch, Semaphore::Permit /*permit*/) {
  if (Status status = co_await mover_.Move(batch); !status.ok()) recalls_[volume].error = std::move(status);
  // The policy may have been set again since the objects were marked.
  archiver_.RecordRecall(volume);
  FinishBatch(batch);
}

void ObjectRecaller::FinishBatch(const MoveBatch& batch) {
  for (const ObjectRange& range : batch.objects) moving_objects_.erase(range.object);
  move_completed_.NotifyAll();
}

}  // namespace rowan
