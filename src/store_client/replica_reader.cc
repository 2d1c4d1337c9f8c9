#include "store_client/replica_reader.h"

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

struct ReplicaReader::Read final : PendingCall, internal::ListHook {
  void Complete(Result<Buffer> response) override {
    Result<Buffer> blocks = response.ok() ? Decode<ReadBlocksRequest::Response>(*response) : std::move(response);
    if (is_linked() && blocks.ok() && VerifyBlocks(request.object, request.first_block, blocks->view()).ok()) {
      const std::unique_ptr<Read> owner(this);
      return callback(std::move(blocks));
    }
    if (is_linked()) reader->Escalate(*this);
    if (first_result) first_result->Set(std::move(blocks));
  }

  ReadBlocksRequest request;
  Callback callback;
  ReplicaReader* reader = nullptr;
  TimePoint start_time;
  // Those of the epoch in `request`, in the order in which they are asked.
  StoreList stores;
  // Present after the escalation.
  std::optional<Future<Result<Buffer>>> first_result;
};

ReplicaReader::ReplicaReader(NodeContext context, const PayloadOptions& options, StoreHealth& health)
    : context_(context),
      options_(options),
      health_(health),
      hedge_budget_(kMaxHedgeBudget),
      hedge_count_(context.runtime.metrics().GetValue("payload_hedged_reads_total")) {
  tasks_.Spawn(WatchDirectReads());
}

ReplicaReader::~ReplicaReader() {
  while (!direct_reads_.empty()) delete static_cast<Read*>(&direct_reads_.front());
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
    if (const NodeInfo* node = FindStore(context_.cluster.topology(), store)) {
      (node->is_live && health_.IsResponsive(store) ? ordered : suspects).push_back(store);
    }
  }
  ordered.insert(ordered.end(), suspects.begin(), suspects.end());
  return ordered;
}

void ReplicaReader::StartRead(const ObjectId& object, uint32_t first_block, uint32_t block_count, Callback callback) {
  Read& read = *new Read();
  read.request = {object, Epoch(), first_block, block_count};
  read.callback = std::move(callback);
  read.reader = this;
  read.start_time = context_.runtime.Now();
  direct_reads_.push_back(read);
  direct_read_started_.NotifyAll();
  hedge_budget_ = std::min(hedge_budget_ + kHedgesPerRead, kMaxHedgeBudget);

  const Topology& topology = context_.cluster.topology();
  const PlacementGroup* group = FindPlacementGroup(topology, object.placement_group);
  if (group != nullptr) read.stores = OrderStores(*group, object);
  if (read.stores.empty()) return Escalate(read);
  read.request.epoch = group->epoch;
  Status status = context_.rpc_client.StartCall(FindStore(topology, read.stores.front())->address, read.request,
                                                options_.timeout, options_.silence_timeout, read);
  if (!status.ok()) read.Complete(std::move(status));
}

Task<Result<Buffer>> ReplicaReader::ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  const Future<Result<Buffer>> result;
  StartRead(object, first_block, block_count, [result](Result<Buffer> blocks) { result.Set(std::move(blocks)); });
  co_return co_await result.Take();
}

Task<> ReplicaReader::WatchDirectReads() {
  while (true) {
    while (direct_reads_.empty()) co_await direct_read_started_.Wait();
    Read& oldest = static_cast<Read&>(direct_reads_.front());
    const Duration remaining = oldest.start_time + options_.min_hedge_delay - context_.runtime.Now();
    if (remaining > Duration::zero()) {
      co_await context_.runtime.Sleep(remaining);
    } else {
      Escalate(oldest);
    }
  }
}

void ReplicaReader::Escalate(Read& read) {
  read.unlink();
  read.first_result.emplace();
  tasks_.Spawn(FinishRead(std::unique_ptr<Read>(&read)));
}

Task<> ReplicaReader::FinishRead(std::unique_ptr<Read> read) { read->callback(co_await ReadInAnyEpoch(*read)); }

Task<Result<Buffer>> ReplicaReader::ReadInAnyEpoch(Read& read) {
  const ObjectId& object = read.request.object;
  const TimePoint deadline = read.start_time + options_.timeout;
  if (!read.stores.empty()) {
    Result<Buffer> blocks = co_await ReadInEpoch(read, /*has_first_call=*/true);
    if (blocks.code() != ErrorCode::kStaleEpoch) co_return blocks;
  }
  while (true) {
    const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), object.placement_group);
    if (group != nullptr && group->epoch != read.request.epoch) {
      read.request.epoch = group->epoch;
      read.stores = OrderStores(*group, object);
      Result<Buffer> blocks = co_await ReadInEpoch(read, /*has_first_call=*/false);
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

Task<Result<Buffer>> ReplicaReader::ReadInEpoch(Read& read, bool has_first_call) {
  const ReadBlocksRequest& request = read.request;
  const StoreList& stores = read.stores;
  Attempt attempt{request, read.start_time + options_.timeout};
  TaskGroup copies;
  for (size_t index = 0; index < stores.size() && !attempt.result.ok(); ++index) {
    const bool is_asked = index == 0 && has_first_call && read.first_result;
    ++attempt.pending_count;
    copies.Spawn(
        ReadCopy(attempt, stores[index], is_asked ? read.first_result->Take() : CallStore(attempt, stores[index])));
    if (index + 1 == stores.size()) break;
    co_await WaitForCopyOrHedge(attempt, stores[index], is_asked ? read.start_time : context_.runtime.Now());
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

Task<> ReplicaReader::WaitForCopyOrHedge(Attempt& attempt, NodeId store, TimePoint start_time) {
  Runtime& runtime = context_.runtime;
  const size_t pending_count = attempt.pending_count;
  for (TimePoint wait_time = start_time;; wait_time = runtime.Now()) {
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

Task<Result<Buffer>> ReplicaReader::CallStore(const Attempt& attempt, NodeId store) {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  if (node == nullptr) co_return MakeError(ErrorCode::kUnavailable, "store {} has been removed", store);
  co_return co_await context_.rpc_client.Call(node->address, attempt.request, attempt.deadline - context_.runtime.Now(),
                                              options_.silence_timeout);
}

Task<> ReplicaReader::ReadCopy(Attempt& attempt, NodeId store, Task<Result<Buffer>> call) {
  Result<Buffer> blocks = co_await call;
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
