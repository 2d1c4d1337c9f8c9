#include "client/slow_servers.h"

#include <algorithm>

#include "rpc/packet_loss.h"
#include "rpc/schema/gateway.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr int kProbeCount = 5;
// A majority of the probes must not fit into one burst of a starved server.
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kMaxStallAge = 30s;

// A server is much slower if `slow_count` of its probes take `slowdown_factor` times as long as the reference's.
struct Criterion {
  int slow_count;
  int slowdown_factor;
};
constexpr Criterion kLeavingCriterion{.slow_count = kProbeCount / 2 + 1, .slowdown_factor = 8};
// A loaded reference takes 15 ms or more, so the factor above would let a client return to a delay of 100 ms.
constexpr Criterion kOptionalMoveCriterion{.slow_count = 2, .slowdown_factor = 3};

// It waits for `address` only until that is certain.
Task<bool> IsProbeMuchSlower(RpcClient& rpc_client, Address address, Address reference_address, Duration delay,
                             int slowdown_factor) {
  std::optional<Duration> response_time;
  TaskGroup probe;
  probe.Spawn(internal::StoreResult(MeasureResponseTime(rpc_client, std::move(address), delay), response_time));
  const Duration reference_time = co_await MeasureResponseTime(rpc_client, std::move(reference_address), delay);
  const Duration threshold = std::max(kMinSlowResponseTime, slowdown_factor * reference_time);
  co_await JoinWithTimeout(rpc_client.runtime(), probe, threshold - reference_time);
  co_return response_time.value_or(threshold) >= threshold;
}

Task<bool> HasSlowProbes(RpcClient& rpc_client, Address address, Address reference_address, Criterion criterion) {
  int slow_count = 0;
  int fast_count = 0;
  const Future<bool> result;
  const auto compare = [&](Duration delay) -> Task<> {
    if (co_await IsProbeMuchSlower(rpc_client, address, reference_address, delay, criterion.slowdown_factor)) {
      if (++slow_count >= criterion.slow_count) result.Set(true);
    } else if (++fast_count > kProbeCount - criterion.slow_count) {
      result.Set(false);
    }
  };
  TaskGroup comparisons;
  for (int index = 0; index < kProbeCount; ++index) comparisons.Spawn(compare(index * kProbeInterval));
  co_return co_await result.Get();
}

}  // namespace

Task<Duration> MeasureResponseTime(RpcClient& rpc_client, Address address, Duration delay, Duration timeout) {
  Runtime& runtime = rpc_client.runtime();
  if (delay > Duration::zero()) co_await runtime.Sleep(delay);
  const TimePoint start_time = runtime.Now();
  const bool has_answered = (co_await rpc_client.Call(address, ListServersRequest{}, timeout)).ok();
  co_return has_answered ? runtime.Now() - start_time : timeout;
}

Task<bool> IsMuchSlower(RpcClient& rpc_client, Address address, Address reference_address) {
  if (!co_await HasSlowProbes(rpc_client, address, reference_address, kLeavingCriterion)) co_return false;
  // One lost packet delays several probes. If the reference stalls too, that may be all the difference.
  const TimePoint stall_time = rpc_client.GetLastStallTime(reference_address);
  if (stall_time == TimePoint() || rpc_client.runtime().Now() > stall_time + kMaxStallAge) co_return true;
  co_return co_await HasSlowProbes(rpc_client, address, reference_address, kLeavingCriterion);
}

Task<bool> MayBeMuchSlower(RpcClient& rpc_client, Address address, Address reference_address) {
  std::vector<Task<bool>> tests;
  tests.push_back(HasSlowProbes(rpc_client, address, reference_address, kOptionalMoveCriterion));
  tests.push_back(HasPacketLoss(rpc_client, address, reference_address));
  co_return std::ranges::count(co_await RunAll(std::move(tests)), true) > 0;
}

Task<bool> HasPacketLoss(RpcClient& rpc_client, Address address, Address reference_address) {
  return LosesMorePackets(rpc_client, std::move(address), std::move(reference_address),
                          rpc_client.EncodeRequest(ListServersRequest{}));
}

}  // namespace rowan
