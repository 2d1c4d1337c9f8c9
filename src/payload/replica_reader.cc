#include "payload/replica_reader.h"

#include "payload/block_checksums.h"

namespace rowan {
namespace {

// When all stores are busy, unlimited hedges add load until most reads are sent twice (journal/scaling.md).
constexpr double kHedgesPerRead = 0.02;
constexpr double kMaxHedgeBudget = 32;

}  // namespace

struct ReplicaReader::Attempt {
  ReadBlocksRequest request;
  TimePoint deadline;
  size_t pending_count = 0;
  size_t missing_count = 0;
  bool is_epoch_stale = false;
  // The blocks, or else the last error other than kNotFound.
  Result<Buffer> result;
  WaitQueue copy_completed;
};

ReplicaReader::ReplicaReader(NodeContext context, const PayloadOptions& options, StoreHealth& health)
    : context_(context),
      options_(options),
      health_(health),
      hedge_budget_(kMaxHedgeBudget),
      hedge_count_(context.runtime.metrics().GetValue("payload_hedged_reads_total")) {}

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
    if (const NodeInfo* node = FindStore(context_.cluster.topology(), store)) {
      (node->is_live && health_.IsResponsive(store) ? ordered : suspects).push_back(store);
    }
  }
  ordered.insert(ordered.end(), suspects.begin(), suspects.end());
  return ordered;
}

Task<Result<Buffer>> ReplicaReader::ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  const TimePoint deadline = context_.runtime.Now() + options_.timeout;
  for (Epoch tried_epoch;;) {
    const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), object.placement_group);
    if (group != nullptr && group->epoch != tried_epoch) {
      tried_epoch = group->epoch;
      Result<Buffer> blocks =
          co_await ReadInEpoch({object, group->epoch, first_block, block_count}, OrderStores(*group, object), deadline);
      if (blocks.code() != ErrorCode::kStaleEpoch) co_return blocks;
      continue;
    }
    context_.cluster.RequestHeartbeat();
    if (!co_await WaitUntil(context_.runtime, context_.cluster.topology_changed(), deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot learn the epoch of placement group {}",
                          object.placement_group);
    }
  }
}

Task<Result<Buffer>> ReplicaReader::ReadInEpoch(ReadBlocksRequest request, StoreList stores, TimePoint deadline) {
  Attempt attempt{request, deadline};
  hedge_budget_ = std::min(hedge_budget_ + kHedgesPerRead, kMaxHedgeBudget);
  TaskGroup copies;
  for (size_t index = 0; index < stores.size() && !attempt.result.ok(); ++index) {
    ++attempt.pending_count;
    copies.Spawn(ReadCopy(attempt, stores[index]));
    if (index + 1 == stores.size()) break;
    co_await WaitForCopyOrHedge(attempt, stores[index]);
  }
  while (!attempt.result.ok() && attempt.pending_count > 0) co_await attempt.copy_completed.Wait();

  if (attempt.result.ok() || attempt.result.code() == ErrorCode::kOutOfRange) co_return std::move(attempt.result);
  if (attempt.is_epoch_stale) co_return MakeError(ErrorCode::kStaleEpoch);
  if (!stores.empty() && attempt.missing_count == stores.size()) {
    co_return MakeError(ErrorCode::kNotFound, "no store has object {}", request.object);
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach a good copy of object {}: {}", request.object,
                      attempt.result.status());
}

Task<> ReplicaReader::WaitForCopyOrHedge(Attempt& attempt, NodeId store) {
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = runtime.Now();
  const size_t pending_count = attempt.pending_count;
  while (true) {
    const TimePoint wait_time = runtime.Now();
    co_await WaitUntil(runtime, attempt.copy_completed, wait_time + options_.min_hedge_delay);
    if (attempt.pending_count < pending_count) co_return;
    co_await runtime.Yield();  // After a stall of this process, the answer may be waiting in the socket.
    if (attempt.pending_count < pending_count) co_return;

    const Duration elapsed = runtime.Now() - start_time;
    if (hedge_budget_ >= 1 && (IsSilentSince(store, wait_time) || elapsed >= options_.max_hedge_delay)) {
      --hedge_budget_;
      break;
    }
    if (elapsed >= options_.max_hedge_delay && IsSilentSince(store, start_time)) break;
    if (elapsed >= options_.timeout / 3) break;
  }
  // A busy store is often silent for one hedge delay, and a suspicion also moves the puts away from it.
  if (IsSilentSince(store, runtime.Now() - options_.max_hedge_delay)) {
    health_.RecordFailure(store, ErrorCode::kOutcomeUnknown);
  }
  ++hedge_count_;
}

bool ReplicaReader::IsSilentSince(NodeId store, TimePoint time) const {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  return node == nullptr || context_.rpc_client.GetLastReceiveTime(node->address) < time;
}

Task<> ReplicaReader::ReadCopy(Attempt& attempt, NodeId store) {
  Result<Buffer> blocks;
  if (const NodeInfo* node = FindStore(context_.cluster.topology(), store)) {
    blocks = co_await context_.rpc_client.Call(node->address, attempt.request,
                                               attempt.deadline - context_.runtime.Now(), options_.silence_timeout);
  }
  if (blocks.ok()) {
    const Status verified = VerifyBlocks(attempt.request.object, attempt.request.first_block, blocks->view());
    if (!verified.ok()) blocks = verified;
  }
  if (!blocks.ok()) health_.RecordFailure(store, blocks.code());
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
