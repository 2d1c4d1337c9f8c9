#include "store_client/store_health.h"

#include "cluster/slow_nodes.h"
#include "payload/placement.h"
#include "payload/storage_classes.h"
#include "rpc/schema/store.h"

namespace rowan {
namespace {

constexpr Duration kFullStoreRetryDelay = 500ms;
constexpr Duration kMaxFillAge = 5s;
// Longer than the interval of compaction passes.
constexpr Duration kAvoidanceDuration = 15s;
constexpr Duration kLinkFailureDuration = 1min;
// A store that runs in short bursts answers one probe, but is late with the next.
constexpr Duration kConfirmationDelay = 40ms;
constexpr Duration kComparisonInterval = 1s;

}  // namespace

bool StoreHealth::IsResponsive(NodeId store) {
  return !records_[store].is_suspect && FindStore(context_.cluster.topology(), store) != nullptr;
}

bool StoreHealth::IsUsable(NodeId store) {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  const Record& record = records_[store];
  return node != nullptr && node->is_live && !record.is_suspect && !record.is_slow;
}

NodeId StoreHealth::FindUsableHolder(const PlacementGroup& group, size_t index) {
  for (const std::vector<NodeId>* members : {&group.previous_stores, &group.stores}) {
    if (index < members->size() && IsUsable((*members)[index])) return (*members)[index];
  }
  return {};
}

bool StoreHealth::IsSilentSince(NodeId store, TimePoint time) const {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  if (node == nullptr) return true;
  // A store that has announced a queue is pinged that much later (ClientChannel::MonitorLiveness).
  const RpcClient& client = context_.rpc_client;
  return client.GetLastReceiveTime(node->address) + 2 * client.GetQueueingDelay(node->address) < time;
}

bool StoreHealth::IsFull(NodeId store) {
  const TimePoint full_until = records_[store].full_until;
  return full_until != TimePoint() && context_.runtime.Now() < full_until;
}

void StoreHealth::AvoidForRewrites(NodeId store) {
  records_[store].avoided_until = context_.runtime.Now() + kAvoidanceDuration;
}

bool StoreHealth::IsReadyForPuts(NodeId store) {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  const Record& record = records_[store];
  return node != nullptr && node->is_live && (record.is_reported || !record.is_suspect) && !record.is_slow &&
         !record.is_stalled && !IsFarBehind(store);
}

void StoreHealth::RecordLinkFailure(NodeId executor, NodeId member) {
  const TimePoint now = context_.runtime.Now();
  std::map<NodeId, TimePoint>& times = records_[member].link_failure_times;
  times[executor] = now;
  std::erase_if(times, [&](const auto& entry) { return entry.second + kLinkFailureDuration <= now; });
  if (times.size() > 1) AvoidForRewrites(member);
}

bool StoreHealth::HasLinkFailed(NodeId executor, NodeId member) {
  const std::map<NodeId, TimePoint>& times = records_[member].link_failure_times;
  const auto found = times.find(executor);
  return found != times.end() && context_.runtime.Now() < found->second + kLinkFailureDuration;
}

void StoreHealth::RecordReport(const StoreFill& fill) {
  records_[fill.store].is_reported = true;
  records_[fill.store].is_stalled = fill.IsStalled();
  if (!fill.is_disk_unwritable) return;
  AvoidForRewrites(fill.store);
  // It takes no put, so its fill would be unknown, and its groups would seem the emptiest.
  const double fraction = static_cast<double>(fill.used_bytes + 1) / static_cast<double>(fill.capacity_bytes + 1);
  RecordFill(fill.store, static_cast<uint32_t>(std::min(fraction, 2.0) * 1e6));
}

bool StoreHealth::IsAvoided(NodeId store) {
  const TimePoint avoided_until = records_[store].avoided_until;
  return avoided_until != TimePoint() && context_.runtime.Now() < avoided_until;
}

bool StoreHealth::HasFailedRecently(NodeId store) {
  const std::optional<TimePoint> failure_time = records_[store].failure_time;
  return failure_time && context_.runtime.Now() < *failure_time + options_.timeout;
}

uint32_t StoreHealth::GetFill(NodeId store) {
  const Record& record = records_[store];
  return context_.runtime.Now() < record.fill_time + kMaxFillAge ? record.fill : 0;
}

void StoreHealth::RecordFill(NodeId store, uint32_t fill) {
  Record& record = records_[store];
  record.fill = fill;
  record.fill_time = context_.runtime.Now();
}

void StoreHealth::RecordFailure(NodeId store, ErrorCode code) {
  Record& record = records_[store];
  if (code == ErrorCode::kNoSpace) record.full_until = context_.runtime.Now() + kFullStoreRetryDelay;
  const bool is_store_fault =
      code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kIoError;
  if (is_store_fault) record.failure_time = context_.runtime.Now();
  if (is_store_fault && !std::exchange(record.is_suspect, true)) probes_.Spawn(ProbeUntilResponsive(store));
}

void StoreHealth::RecordLateRead(NodeId store) {
  if (!std::exchange(records_[store].is_being_compared, true)) probes_.Spawn(CompareWhileSlow(store));
}

Task<> StoreHealth::CompareWhileSlow(NodeId store) {
  Record& record = records_[store];
  for (size_t slow_count = 1; co_await IsSlowerThanAnother(store); ++slow_count) {
    record.is_slow = slow_count >= kMinSlowRoundTripCount;
    co_await context_.runtime.Sleep(record.is_slow ? kComparisonInterval : kConfirmationDelay);
  }
  record.is_slow = false;
  co_await context_.runtime.Sleep(kComparisonInterval);
  record.is_being_compared = false;
}

Task<bool> StoreHealth::IsSlowerThanAnother(NodeId store) {
  const NodeInfo* node = FindStore(context_.cluster.topology(), store);
  if (node == nullptr) co_return false;
  std::vector<const NodeInfo*> others;
  for (const auto& [id, other] : context_.cluster.topology().nodes) {
    if (IsStoreOfClass(other, node->storage_class) && id != store && IsUsable(id)) others.push_back(&other);
  }
  if (others.empty()) co_return false;
  std::vector<Task<Result<Duration>>> probes;
  for (const NodeInfo* probed : {node, others[context_.runtime.GetRandomBelow(others.size())]}) {
    probes.push_back(MeasureRoundTripTime(context_.rpc_client, probed->address, options_.timeout));
  }
  const std::vector<Result<Duration>> times = co_await RunAll(std::move(probes));
  co_return times[0].ok() && times[1].ok() && IsRoundTripSlow(*times[0], *times[1]);
}

Task<> StoreHealth::ProbeUntilResponsive(NodeId store) {
  ++context_.runtime.metrics().GetValue("payload_suspected_stores_total");
  Backoff backoff(context_.runtime, 20ms, 500ms);
  for (bool has_answered = false;;) {
    co_await (has_answered ? context_.runtime.Sleep(kConfirmationDelay) : backoff.Wait());
    const NodeInfo* node = FindStore(context_.cluster.topology(), store);
    if (node == nullptr) break;
    RpcClient& client = context_.rpc_client;
    const Duration timeout =
        has_answered ? options_.max_hedge_delay + 2 * client.GetRoundTripTime(node->address) : options_.timeout;
    const bool is_answered = (co_await client.Call(node->address, InspectObjectsRequest{}, timeout)).ok();
    if (std::exchange(has_answered, is_answered) && is_answered) break;
  }
  records_[store].is_suspect = false;
}

}  // namespace rowan
