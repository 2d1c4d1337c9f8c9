#include "store_client/replica_reader.h"

#include "base/legacy_errors.h"
#include "payload/storage_classes.h"
#include "runtime/interruptible_task.h"
#include "store_client/coded_read.h"

namespace rowan {
namespace {

// True if the group is not of the default class, and the catalog thinks too few of its stores live for any read.
bool IsColdGroupDown(const Topology& topology, PlacementGroupId id) {
  const PlacementGroup* group = FindPlacementGroup(topology, id);
  if (group == nullptr || group->storage_class.empty()) return false;
  const auto is_live = [&](NodeId store) {
    const NodeInfo* node = FindStore(topology, store);
    return node != nullptr && node->is_live;
  };
  return std::ranges::count_if(ListHolders(*group), is_live) < group->data_fragment_count;
}

}  // namespace

struct ReplicaReader::Attempt {
  ReadBlocksRequest request;
  TimePoint deadline;
  size_t pending_count = 0;
  size_t missing_count = 0;
  size_t corrupt_count = 0;
  bool is_epoch_stale = false;
  // The blocks, or else the last error other than kNotFound.
  Result<Buffer> result;
  WaitQueue copy_completed;
};

struct ReplicaReader::Read : Waiter {
  ReadBlocksRequest request;
  TimePoint start_time;
  NodeId first_store;  // NodeId() if no single store was asked for all the blocks.
  std::optional<InterruptibleTask<Result<Buffer>>> first_call;
  bool has_missed = false;  // The first store lacks the object.
  bool may_be_forwarded = false;
};

ReplicaReader::ReplicaReader(NodeContext context, const PayloadOptions& options, StoreHealth& health)
    : context_(context), options_(options), health_(health), hedges_(context, options, health) {
  tasks_.Spawn(InterruptSlowFirstCalls());
}

StoreList ReplicaReader::OrderStores(const PlacementGroup& group, const ObjectId& object) {
  StoreList holders = ListHolders(group);
  const size_t filled_count = group.previous_stores.empty() ? holders.size() : group.previous_stores.size();
  if (filled_count > 0) {
    std::rotate(holders.begin(), holders.begin() + GetPreferredStoreIndex(object, filled_count),
                holders.begin() + filled_count);
  }
  StoreList ordered;
  StoreList suspects;
  for (const NodeId store : holders) {
    if (health_.IsUsable(store)) {
      ordered.push_back(store);
    } else if (FindStore(context_.cluster.topology(), store) != nullptr) {
      suspects.push_back(store);
    }
  }
  ordered.insert(ordered.end(), suspects.begin(), suspects.end());
  return ordered;
}

NodeId ReplicaReader::PlanFirstCall(const PlacementGroup& group, ReadBlocksRequest& request) {
  const Placement placement = request.object.placement;
  if (!group.is_coded()) {
    const StoreList stores = OrderStores(group, request.object);
    return stores.empty() ? NodeId() : stores.front();
  }
  if (placement.fragment_block_count() == 0) return {};
  const auto [index, rows] = LocateBlocks(placement, {request.first_block, request.block_count});
  if (rows.count < request.block_count || index >= group.data_fragment_count) return {};
  request.object = GetStoredId(request.object, index);
  request.first_block = rows.first;
  return health_.FindUsableHolder(group, index);
}

std::pair<NodeId, ObjectRange> ReplicaReader::LocatePrefix(ObjectRange range) {
  if (const ObjectRange* target = forwards_.FindCachedTarget(range.object)) {
    range = {target->object, target->offset + range.offset, range.length};
  }
  const Placement placement = range.object.placement;
  const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), placement.group());
  ReadBlocksRequest first_block{range.object, Epoch(), static_cast<uint32_t>(range.offset / kChecksumBlockBytes), 1};
  const NodeId store = group != nullptr ? PlanFirstCall(*group, first_block) : NodeId();
  if (!store || !health_.IsUsable(store)) {
    return {};
  }
  range.object = first_block.object;
  range.offset = first_block.first_block * kChecksumBlockBytes + range.offset % kChecksumBlockBytes;
  if (placement.is_coded()) {
    range.length =
        std::min<uint32_t>(range.length, placement.fragment_block_count() * kChecksumBlockBytes - range.offset);
  }
  return {store, range};
}

void ReplicaReader::PrepareFirstCall(Read& read) {
  const Topology& topology = context_.cluster.topology();
  const PlacementGroup* group = FindPlacementGroup(topology, read.request.object.placement.group());
  if (group == nullptr) return;
  read.request.epoch = group->epoch;
  ReadBlocksRequest first_request = read.request;
  read.first_store = PlanFirstCall(*group, first_request);
  if (!read.first_store) return;
  read.first_call.emplace(context_.rpc_client.Call(FindStore(topology, read.first_store)->address, first_request,
                                                   options_.timeout, PayloadOptions::kSilenceTimeout));
}

Task<Result<Buffer>> ReplicaReader::ReadObject(ReadBlocksRequest request, bool is_forward_target) {
  if (forwards_.IsCached(request.object)) co_return co_await ReadForwarded(request);
  Read read{{}, request, context_.runtime.Now()};
  hedges_.RecordRead();
  PrepareFirstCall(read);
  if (auto* first_call = read.first_call ? &*read.first_call : nullptr) {
    first_call_waiters_.push_back(read);
    first_call_started_.NotifyAll();
    Result<Buffer>* const blocks = co_await first_call->WaitForCompletion(/*interruption=*/read);
    if (blocks != nullptr && blocks->ok() &&
        VerifyBlocks(request.object, request.first_block, (*blocks)->view()).ok()) {
      co_return std::move(*blocks);
    }
    read.has_missed = blocks != nullptr && blocks->code() == ErrorCode::kNotFound;
  }
  read.may_be_forwarded = !is_forward_target && MayHaveForwards(context_.cluster.topology());
  co_return co_await (read.may_be_forwarded ? ReadStoredOrForwarded(read) : ReadInAnyEpoch(read));
}

Task<Result<Buffer>> ReplicaReader::ReadStoredOrForwarded(Read& read) {
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = read.start_time + options_.timeout;
  if (read.has_missed) {
    Result<Buffer> blocks = co_await ReadForwarded(read.request);
    if (blocks.ok() || forwards_.IsCached(read.request.object)) co_return blocks;
  }
  Result<Buffer> stored = co_await ReadInAnyEpoch(read);
  if (stored.ok() || stored.code() == ErrorCode::kOutOfRange) co_return stored;
  Result<Buffer> forwarded = co_await RunWithTimeout(runtime, deadline - runtime.Now(), ReadForwarded(read.request));
  if (forwarded.ok()) co_return forwarded;
  // The object is gone only if both the stores and the shard say so.
  if (!IsDataLost(stored.status()) || forwarded.code() == ErrorCode::kNotFound) co_return stored;
  co_return MakeError(ErrorCode::kUnavailable, "{}", forwarded.status());
}

Task<Result<Buffer>> ReplicaReader::ReadForwarded(ReadBlocksRequest request) {
  // A target is deleted after its objects have been forwarded again, and then the shard knows the next one.
  Status error;
  for (ObjectId failed_target;; forwards_.Forget(request.object)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const ObjectRange target, co_await forwards_.FindTarget(request.object));
    if (std::exchange(failed_target, target.object) == target.object) co_return error;
    const uint64_t offset = uint64_t{request.first_block} * kChecksumBlockBytes;
    if (offset >= target.length) {
      co_return MakeError(ErrorCode::kOutOfRange, "object {} of {} bytes has no block {}", request.object,
                          target.length, request.first_block);
    }
    const uint64_t length = std::min(uint64_t{request.block_count} * kChecksumBlockBytes, target.length - offset);
    const Result<BufferList> data = co_await ReadTarget(
        {target.object, static_cast<uint32_t>(target.offset + offset), static_cast<uint32_t>(length)});
    error = data.status();
    if (!data.ok()) continue;
    ++context_.runtime.metrics().GetValue("payload_forwarded_reads_total");
    co_return EncodeBlocks(request.object, *data, request.first_block);
  }
}

Task<Result<BufferList>> ReplicaReader::ReadTarget(ObjectRange range) {
  if (IsBucketGroup(context_.cluster.topology(), range.object.placement.group())) {
    co_return co_await s3_.ReadRange(range);
  }
  const auto first_block = static_cast<uint32_t>(range.offset / kChecksumBlockBytes);
  const size_t skipped_size = range.offset % kChecksumBlockBytes;
  const auto block_count = static_cast<uint32_t>(CountBlocks(skipped_size + range.length));
  const Result<Buffer> blocks =
      co_await ReadObject({range.object, Epoch(), first_block, block_count}, /*is_forward_target=*/true);
  if (blocks.code() == ErrorCode::kUnavailable && !IsDataLost(blocks.status()) &&
      IsColdGroupDown(context_.cluster.topology(), range.object.placement.group())) {
    co_return MakeError(ErrorCode::kUnavailable, ErrorCause::kColdClassDown, "{}", blocks.status());
  }
  ROWAN_CO_RETURN_IF_ERROR(blocks);
  const Buffer data = StripChecksums(blocks->view());
  if (data.size() < skipped_size + range.length) {
    co_return MakeError(ErrorCode::kCorrupt, "object {} is truncated", range.object);
  }
  co_return BufferList(data.Slice(skipped_size, range.length));
}

Task<> ReplicaReader::ReadForwardedCopy(Attempt& attempt) {
  Result<Buffer> blocks = co_await ReadForwarded(attempt.request);
  if (!blocks.ok()) co_return;
  attempt.result = std::move(blocks);
  attempt.copy_completed.NotifyAll();
}

Task<> ReplicaReader::InterruptSlowFirstCalls() {
  while (true) {
    while (first_call_waiters_.empty()) co_await first_call_started_.Wait();
    Read& oldest = static_cast<Read&>(first_call_waiters_.front());
    const TimePoint now = context_.runtime.Now();
    const Duration remaining =
        oldest.start_time + options_.min_hedge_delay + context_.rpc_client.GetWriteInterval(now) - now;
    if (remaining > Duration::zero()) {
      co_await context_.runtime.Sleep(remaining);
    } else {
      oldest.Schedule();
    }
  }
}

Task<Result<Buffer>> ReplicaReader::ReadInAnyEpoch(Read& read) {
  const ObjectId& object = read.request.object;
  const TimePoint deadline = read.start_time + options_.timeout;
  for (Epoch tried_epoch;;) {
    const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), object.placement.group());
    if (group != nullptr && group->epoch != tried_epoch) {
      if (group->epoch != read.request.epoch) read.first_store = NodeId();
      read.request.epoch = tried_epoch = group->epoch;
      Result<Buffer> blocks = co_await (group->is_coded() ? ReadFragments(read, *group) : ReadCopies(read, *group));
      // A member that has been replaced may be dead, and then it cannot say that the epoch is stale.
      const bool has_new_members =
          blocks.code() == ErrorCode::kUnavailable && context_.runtime.Now() < deadline &&
          FindPlacementGroup(context_.cluster.topology(), object.placement.group())->epoch != tried_epoch;
      if (blocks.code() != ErrorCode::kStaleEpoch && !has_new_members) co_return blocks;
      continue;
    }
    context_.cluster.RequestHeartbeat();
    if (!co_await WaitUntil(context_.runtime, context_.cluster.topology_changed(), deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot learn the epoch of placement group {}",
                          object.placement.group());
    }
  }
}

Task<Result<Buffer>> ReplicaReader::ReadFragments(Read& read, const PlacementGroup& group) {
  CodedRead coded_read(context_, options_, health_, hedges_, group, read.request, read.start_time);
  std::optional<CodedRead::StartedCall> first_call;
  if (read.first_store && read.first_call) first_call = {read.first_store, read.first_call->TakeResult()};
  co_return co_await coded_read.Run(std::move(first_call));
}

Task<Result<Buffer>> ReplicaReader::ReadCopies(Read& read, const PlacementGroup& group) {
  const ReadBlocksRequest& request = read.request;
  StoreList stores = OrderStores(group, request.object);
  std::ranges::partition(stores, [&](NodeId store) { return store == read.first_store; });
  Attempt attempt{request, read.start_time + options_.timeout};
  TaskGroup copies;
  for (size_t index = 0; index < stores.size() && !attempt.result.ok(); ++index) {
    const bool is_asked = stores[index] == read.first_store && read.first_call;
    ++attempt.pending_count;
    copies.Spawn(
        ReadCopy(attempt, stores[index], is_asked ? read.first_call->TakeResult() : CallStore(attempt, stores[index])));
    if (index + 1 == stores.size()) break;
    co_await WaitForCopyOrHedge(attempt, stores[index], is_asked ? read.start_time : context_.runtime.Now());
  }
  for (bool should_ask_shard = read.may_be_forwarded; !attempt.result.ok() && attempt.pending_count > 0;) {
    // The read of a recoded object must not wait for a silent store to say that it lacks it too.
    if (attempt.missing_count > 0 && std::exchange(should_ask_shard, false)) copies.Spawn(ReadForwardedCopy(attempt));
    co_await attempt.copy_completed.Wait();
  }

  if (attempt.result.ok() || attempt.result.code() == ErrorCode::kOutOfRange) co_return std::move(attempt.result);
  if (attempt.is_epoch_stale) co_return MakeError(ErrorCode::kStaleEpoch);
  if (!stores.empty() && attempt.missing_count == stores.size()) {
    co_return MakeError(ErrorCode::kNotFound, ErrorCause::kDataLost, "{} {}", kLostCopiesMessage, request.object);
  }
  if (!stores.empty() && attempt.missing_count + attempt.corrupt_count == stores.size()) {
    co_return MakeError(ErrorCode::kUnavailable, ErrorCause::kDataLost, "{} {} intact: {}", kLostCopiesMessage,
                        request.object, attempt.result.status());
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach a good copy of object {}: {}", request.object,
                      attempt.result.status());
}

Task<> ReplicaReader::WaitForCopyOrHedge(Attempt& attempt, NodeId store, TimePoint start_time) {
  Runtime& runtime = context_.runtime;
  const size_t pending_count = attempt.pending_count;
  for (TimePoint wait_time = start_time;; wait_time = runtime.Now()) {
    co_await WaitUntil(runtime, attempt.copy_completed, wait_time + options_.min_hedge_delay);
    if (attempt.pending_count < pending_count) co_return;
    co_await runtime.Yield();  // After a stall of this process, the answer may be waiting in the socket.
    if (attempt.pending_count < pending_count || hedges_.TryHedge(store, start_time, wait_time)) co_return;
  }
}

Task<Result<Buffer>> ReplicaReader::CallStore(const Attempt& attempt, NodeId store) {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  if (node == nullptr) co_return MakeError(ErrorCode::kUnavailable, "store {} has been removed", store);
  co_return co_await context_.rpc_client.Call(node->address, attempt.request, attempt.deadline - context_.runtime.Now(),
                                              PayloadOptions::kSilenceTimeout);
}

Task<> ReplicaReader::ReadCopy(Attempt& attempt, NodeId store, Task<Result<Buffer>> call) {
  Result<Buffer> blocks = co_await call;
  if (blocks.ok()) {
    const Status verified = VerifyBlocks(attempt.request.object, attempt.request.first_block, blocks->view());
    if (!verified.ok()) blocks = verified;
  }
  if (!blocks.ok()) health_.RecordFailure(store, blocks.code());
  attempt.corrupt_count += blocks.code() == ErrorCode::kCorrupt;
  attempt.is_epoch_stale |= blocks.code() == ErrorCode::kStaleEpoch;
  if (blocks.code() == ErrorCode::kNotFound) {
    ++attempt.missing_count;
  } else if (!attempt.result.ok()) {
    attempt.result = std::move(blocks);
  }
  --attempt.pending_count;
  attempt.copy_completed.NotifyAll();
}

}  // namespace rowan
