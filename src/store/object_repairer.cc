#include "store/object_repairer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "store/bucket_comparison.h"
#include "store/dead_objects.h"

namespace rowan {
namespace {

// The scrubber finds the others again.
constexpr size_t kMaxCorruptObjects = 65536;

Status MakeNotMemberError(PlacementGroupId group) {
  return MakeError(ErrorCode::kUnavailable, "this store is not in placement group {}", group);
}

// kWouldBlock says that one object cannot be rebuilt yet. The pull then fails, but only after it has restored the rest.
bool CanContinue(const Status& result) { return result.ok() || result.code == ErrorCode::kWouldBlock; }

void MergeStatus(Status& result, Status status) {
  if (!status.ok() && CanContinue(result)) result = std::move(status);
}

}  // namespace

ObjectRepairer::ObjectRepairer(const StoreContext& context)
    : context_(context), throttle_(context.options.max_concurrent_repairs) {
  tasks_.Spawn(RepairCorruptObjects());
}

Task<Status> ObjectRepairer::PullGroup(NodeId source, uint64_t incarnation, PlacementGroupId group) {
  const Placement remote_partition = GetPartition(group, *context_.FindGroup(group), source);
  while (!busy_groups_.insert(group).second) co_await group_released_.Wait();
  Status result;
  if (context_.HoldsGroup(group)) {
    const ComparedPartition compared{source, incarnation, remote_partition,
                                     GetPartition(group, *context_.FindGroup(group), context_.GetSelf())};
    const auto pull_bucket = [&](BucketId bucket) { return PullBucket(source, incarnation, bucket, result); };
    MergeStatus(result, co_await VisitDifferingBuckets(context_, compared, pull_bucket));
  } else {
    result = MakeNotMemberError(group);
  }
  busy_groups_.erase(group);
  group_released_.NotifyAll();
  co_return result;
}

Task<Status> ObjectRepairer::PullBucket(NodeId source, uint64_t incarnation, BucketId bucket, Status& result) {
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectId> objects,
                            co_await context_.CallPeer(source, ListBucketObjectsRequest{incarnation, bucket}));
  MergeStatus(result, co_await PullObjects(source, std::move(objects)));
  co_return CanContinue(result) ? Status() : result;
}

Result<ObjectId> ObjectRepairer::GetLocalId(const ObjectId& object) const {
  const PlacementGroupId group = object.placement.group();
  if (!context_.HoldsGroup(group)) return MakeNotMemberError(group);
  return GetStoredId(object, GetMemberIndex(*context_.FindGroup(group), context_.GetSelf()));
}

Task<Status> ObjectRepairer::PullObjects(NodeId source, std::vector<ObjectId> objects) {
  std::vector<ObjectId> targets;
  for (const ObjectId& object : objects) {
    ROWAN_CO_ASSIGN_OR_RETURN(targets.emplace_back(), GetLocalId(object));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> sizes,
                            co_await context_.log.GetObjectSizes(std::move(targets)));
  std::vector<ObjectId> missing_objects;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (sizes[index] == 0) missing_objects.push_back(objects[index]);
  }
  if (missing_objects.empty()) co_return Status();
  ObjectVerdicts verdicts = co_await CheckObjects(context_.cluster, std::move(missing_objects));
  if (!verdicts.dead.empty()) {
    std::ignore = co_await context_.CallPeer(source, DeleteObjectsRequest{std::move(verdicts.dead)});
  }
  Status result;
  TaskGroup pulls;
  for (const ObjectId& object : verdicts.not_proven_dead) {
    Semaphore::Permit permit = co_await throttle_.Acquire(context_.CountDownHolders(object.placement.group()));
    if (!CanContinue(result)) break;
    pulls.Spawn(PullObject({source, object}, verdicts.referenced.contains(object), std::move(permit), result));
  }
  co_await pulls.Join();
  co_return result;
}

Task<> ObjectRepairer::PullObject(ObjectSource source, bool is_referenced, [[maybe_unused]] Semaphore::Permit permit,
                                  Status& result) {
  const Result<ObjectId> target = GetLocalId(source.object);
  if (!target.ok()) co_return MergeStatus(result, target.status());
  const Result<std::vector<uint32_t>> sizes = co_await context_.log.GetObjectSizes({*target});
  if (sizes.ok() && sizes->front() > 0) co_return;  // Its put was in flight.
  const TimePoint start_time = context_.runtime.Now();
  Result<Buffer> blocks = co_await FetchObject(context_, *target, source);
  throttle_.RecordFetch(context_.runtime.Now() - start_time);
  if (blocks.ok()) co_return MergeStatus(result, co_await StoreBlocks(*target, *std::move(blocks)));
  // Waiting for an object that nobody can supply would block the group's repair for ever. `rowan fsck` reports it. But
  // too few fragments mean a loss only if the put has succeeded: otherwise the others may yet arrive.
  const bool is_coded = target->placement.is_coded();
  if (blocks.code() == ErrorCode::kCorrupt && (is_referenced || !is_coded)) co_return;
  MergeStatus(result, is_coded ? Status{ErrorCode::kWouldBlock, blocks.status().message} : blocks.status());
}

Task<Status> ObjectRepairer::StoreBlocks(ObjectId target, Buffer blocks) {
  // A store that joins a group stops short of full, so that writes continue and the catalog chooses another store.
  const PlacementGroup& group = *context_.FindGroup(target.placement.group());
  const ObjectLogUsage usage = context_.log.GetUsage();
  if (!group.previous_stores.empty() && !ContainsStore(group.previous_stores, context_.GetSelf()) &&
      IsNearlyFull(usage.live_bytes + pending_put_bytes_, usage.capacity_bytes)) {
    co_return MakeError(ErrorCode::kNoSpace, "this store is too full to join placement group {}",
                        target.placement.group());
  }
  pending_put_bytes_ += blocks.size();
  const absl::Cleanup end_put = [this, size = blocks.size()] { pending_put_bytes_ -= size; };
  const TimePoint start_time = context_.runtime.Now();
  ROWAN_CO_RETURN_IF_ERROR(co_await context_.log.PutBlocks(target, std::move(blocks), PutKind::kRepair));
  throttle_.RecordWrite(context_.runtime.Now() - start_time);
  ++context_.runtime.metrics().GetValue("store_repaired_objects_total");
  co_return Status();
}

Task<Status> ObjectRepairer::RepairCorruptObject(ObjectId object) {
  // The object may have been deleted, or the I/O error may have passed.
  const ErrorCode code = (co_await context_.log.ReadBlocks(object, 0, kMaxObjectBlocks)).code();
  if (code == ErrorCode::kOk || code == ErrorCode::kNotFound) co_return Status();
  if (!context_.HoldsPartition(object.placement)) co_return MakeNotMemberError(object.placement.group());
  ROWAN_CO_ASSIGN_OR_RETURN(Buffer blocks, co_await FetchObject(context_, object, std::nullopt));
  co_return co_await StoreBlocks(object, std::move(blocks));
}

Task<Result<Buffer>> ObjectRepairer::ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  Result<Buffer> blocks = co_await context_.log.ReadBlocks(object, first_block, block_count);
  if (IsDamage(blocks.code()) && corrupt_objects_.size() < kMaxCorruptObjects &&
      corrupt_objects_.try_emplace(object).second) {
    LogWarning("repairing object {}: {}", object, blocks.status());
    ++found_corruption_count_;
    corruption_found_.NotifyAll();
  }
  co_return blocks;
}

size_t ObjectRepairer::CountIrreparableObjects() const {
  return std::ranges::count_if(corrupt_objects_, [](const auto& entry) { return entry.second == ErrorCode::kCorrupt; });
}

Task<> ObjectRepairer::RepairCorruptObjects() {
  Backoff backoff(context_.runtime, 10ms, 10s);
  while (true) {
    while (corrupt_objects_.empty()) co_await corruption_found_.Wait();
    for (auto next = corrupt_objects_.begin(); next != corrupt_objects_.end();) {
      next->second = (co_await RepairCorruptObject(next->first)).code;
      if (next->second == ErrorCode::kOk) {
        next = corrupt_objects_.erase(next);
        backoff.Reset();
      } else {
        ++next;
      }
    }
    co_await backoff.Wait();
  }
}

}  // namespace rowan
