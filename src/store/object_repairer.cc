#include "store/object_repairer.h"

#include "base/log.h"
#include "store/dead_objects.h"

namespace rowan {
namespace {

// The scrubber finds the others again.
constexpr size_t kMaxCorruptObjects = 65536;

}  // namespace

ObjectRepairer::ObjectRepairer(const StoreContext& context)
    : context_(context), copy_permits_(context.options.max_concurrent_repairs) {
  tasks_.Spawn(RepairCorruptObjects());
}

Task<Status> ObjectRepairer::PullGroup(NodeId source, uint64_t incarnation, PlacementGroupId group) {
  while (!busy_groups_.insert(group).second) co_await group_released_.Wait();
  Status result;
  for (std::optional<BucketId> next = BucketId{group}; next && result.ok();) {
    const auto buckets = co_await context_.CallPeer(source, ListBucketsRequest{incarnation, *next});
    next.reset();
    result = buckets.status();
    if (!buckets.ok()) break;
    for (const BucketDigest& bucket : *buckets) {
      result = co_await PullBucket(source, incarnation, bucket);
      if (!result.ok()) break;
    }
    if (buckets->size() >= kMaxStoreListSize) ++next.emplace(buckets->back().bucket).quotient;
  }
  busy_groups_.erase(group);
  group_released_.NotifyAll();
  co_return result;
}

Task<Status> ObjectRepairer::PullBucket(NodeId source, uint64_t incarnation, BucketDigest remote) {
  ROWAN_CO_ASSIGN_OR_RETURN(const ObjectDigest local_digest, context_.log.GetBucketDigest(remote.bucket));
  if (local_digest == remote.digest) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectId> objects,
                            co_await context_.CallPeer(source, ListBucketObjectsRequest{incarnation, remote.bucket}));
  co_return co_await PullObjects(source, std::move(objects));
}

Task<Status> ObjectRepairer::PullObjects(NodeId source, std::vector<ObjectId> objects) {
  std::erase_if(objects, [this](const ObjectId& object) { return context_.log.GetObjectSize(object).ok(); });
  ROWAN_CO_RETURN_IF_ERROR(context_.log.status());
  if (objects.empty()) co_return Status();
  ObjectVerdicts verdicts = co_await CheckObjects(context_.cluster, std::move(objects));
  if (!verdicts.dead.empty()) {
    std::ignore = co_await context_.CallPeer(source, DeleteObjectsRequest{std::move(verdicts.dead)});
  }
  Status first_error;
  TaskGroup pulls;
  for (const ObjectId& object : verdicts.not_proven_dead) {
    Semaphore::Permit permit = co_await copy_permits_.Acquire();
    if (!first_error.ok()) break;
    pulls.Spawn(PullObject(object, source, std::move(permit), first_error));
  }
  co_await pulls.Join();
  co_return first_error;
}

Task<> ObjectRepairer::PullObject(ObjectId object, NodeId source, [[maybe_unused]] Semaphore::Permit permit,
                                  Status& first_error) {
  if (context_.log.GetObjectSize(object).ok()) co_return;  // Its put was in flight.
  const Status status = co_await CopyObject(object, source);
  // Waiting for an object that nobody can supply would block the group's repair for ever. `rowan fsck` reports it.
  if (!status.ok() && status.code != ErrorCode::kCorrupt && first_error.ok()) first_error = status;
}

Task<Status> ObjectRepairer::CopyObject(ObjectId object, NodeId source) {
  const PlacementGroup* group = context_.FindGroup(object.placement_group);
  if (!context_.HoldsGroup(object.placement_group)) {
    co_return MakeError(ErrorCode::kUnavailable, "this store is not in placement group {}", object.placement_group);
  }
  const ReadBlocksRequest request{object, group->epoch, 0, kMaxObjectBlocks};
  StoreList stores = {source};
  for (const NodeId store : ListHolders(*group)) {
    if (store != source && FindStore(context_.cluster.topology(), store) != nullptr) stores.push_back(store);
  }
  Status result = MakeError(ErrorCode::kCorrupt, "no other store has an intact copy of object {}", object);
  for (const NodeId store : stores) {
    if (store == context_.GetSelf()) continue;
    Result<Buffer> blocks = co_await context_.CallPeer(store, request);
    if (blocks.ok()) {
      const Status stored = co_await context_.log.PutBlocks(object, *std::move(blocks), PutKind::kRepair);
      if (stored.ok()) ++context_.runtime.metrics().GetValue("store_repaired_objects_total");
      co_return stored.code == ErrorCode::kCorrupt ? MakeError(ErrorCode::kUnavailable, "{}", stored) : stored;
    }
    // A source that no longer has what it listed may have lost its disk, so its list is not to be relied on.
    const bool is_final =
        blocks.code() == ErrorCode::kCorrupt || (blocks.code() == ErrorCode::kNotFound && store != source);
    if (!is_final) result = blocks.status();
  }
  co_return result;
}

Task<Result<Buffer>> ObjectRepairer::ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  Result<Buffer> blocks = co_await context_.log.ReadBlocks(object, first_block, block_count);
  const bool is_damaged = blocks.code() == ErrorCode::kCorrupt || blocks.code() == ErrorCode::kIoError;
  if (is_damaged && corrupt_objects_.size() < kMaxCorruptObjects && corrupt_objects_.insert(object).second) {
    LogWarning("repairing object {}: {}", object, blocks.status());
    ++found_corruption_count_;
    corruption_found_.NotifyAll();
  }
  co_return blocks;
}

Task<> ObjectRepairer::RepairCorruptObjects() {
  Backoff backoff(context_.runtime, 10ms, 10s);
  while (true) {
    while (corrupt_objects_.empty()) co_await corruption_found_.Wait();
    for (auto next = corrupt_objects_.begin(); next != corrupt_objects_.end();) {
      // The object may have been deleted, or the I/O error may have passed.
      const ErrorCode code = (co_await context_.log.ReadBlocks(*next, 0, kMaxObjectBlocks)).code();
      if (code == ErrorCode::kOk || code == ErrorCode::kNotFound ||
          (co_await CopyObject(*next, context_.GetSelf())).ok()) {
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
