// Brings objects back into the default storage class for `rowan volume recall`. Only their hold is durable: the command
// repeats its requests, so a new leader continues the moves.
#pragma once

#include <deque>
#include <memory>
#include <set>

#include "meta/reclamation/archiver.h"
#include "rpc/schema/storage_class.h"

namespace rowan {

class ObjectRecaller {
 public:
  ObjectRecaller(NodeContext context, Shard& shard, ClassMover& mover, Archiver& archiver)
      : context_(context), shard_(shard), mover_(mover), archiver_(archiver) {}

  // As RecallObjectsRequest. The task may outlive this object.
  Task<Result<RecallProgress>> Recall(RecallObjectsRequest request);

 private:
  // Its destruction answers the request, if nothing else has.
  struct Reply {
    ~Reply() { future.Set(MakeError(ErrorCode::kNotLeader)); }
    Future<Result<RecallProgress>> future;
  };

  struct VolumeRecall {
    std::deque<MoveBatch> waiting_batches;  // StartBatches runs while there are any.
    TimePoint last_request_time;
    Status error;  // It is reported once.
  };

  Task<> AnswerRequest(RecallObjectsRequest request, std::unique_ptr<Reply> reply);
  Task<Result<RecallProgress>> RecallObjects(RecallObjectsRequest request);
  Task<Result<std::vector<ObjectUsage>>> FindColdObjects(const RecallObjectsRequest& request);
  void AddBatch(VolumeId volume, MoveBatch batch);
  Task<> StartBatches(VolumeId volume);
  Task<> MoveObjects(VolumeId volume, MoveBatch batch, Semaphore::Permit permit);
  void FinishBatch(const MoveBatch& batch);

  NodeContext context_;
  Shard& shard_;
  ClassMover& mover_;
  Archiver& archiver_;
  std::set<ObjectId> moving_objects_;
  std::map<VolumeId, VolumeRecall> recalls_;
  WaitQueue move_completed_;
  TaskGroup tasks_;
};

}  // namespace rowan
