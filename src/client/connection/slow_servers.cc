#include "client/connection/slow_servers.h"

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
  // Each probe is also sent on a second link, and the faster one counts. The client's own backlog or a lost packet
  // delays only one link.
  bool uses_second_link = false;
};
constexpr Criterion kLeavingCriterion{
    .slow_count = kProbeCount / 2 + 1, .slowdown_factor = 8, .uses_second_link = true};
// A loaded reference takes 15 ms or more, so the factor above would let a client return to a delay of 100 ms.
constexpr Criterion kOptionalMoveCriterion{.slow_count = 2, .slowdown_factor = 3};

// It waits for `address` only until that is certain.
Task<bool> IsProbeMuchSlower(RpcClient& rpc_client, Address address, Address reference_address, Duration delay,
                             Criterion criterion) {
  Duration response_time = Duration::max();
  WaitQueue responded;
  const auto probe = [&](Address link_address, Duration probe_delay) -> Task<> {
    const Duration time = co_await MeasureResponseTime(rpc_client, std::move(link_address), probe_delay);
    response_time = std::min(response_time, time);
    responded.NotifyAll();
  };
  TaskGroup probes;
  probes.Spawn(probe(criterion.uses_second_link ? AddRouteKey(address, 0) : address, delay));
  const Duration reference_time = co_await MeasureResponseTime(rpc_client, std::move(reference_address), delay);
  const Duration threshold = std::max(kMinSlowResponseTime, criterion.slowdown_factor * reference_time);
  if (response_time == Duration::max()) {
    // After a slow reference, the threshold exceeds the delay of a lost packet.
    if (criterion.uses_second_link && reference_time < kMinSlowResponseTime) probes.Spawn(probe(address, {}));
    Runtime& runtime = rpc_client.runtime();
    co_await WaitUntil(runtime, responded, runtime.Now() + threshold - reference_time);
  }
  co_return response_time >= threshold;
}

Task<bool> HasSlowProbes(RpcClient& rpc_client, Address address, Address reference_address, Criterion criterion) {
  int slow_count = 0;
  int fast_count = 0;
  const Future<bool> result;
  const auto compare = [&](Duration delay) -> Task<> {
    if (co_await IsProbeMuchSlower(rpc_client, address, reference_address, delay, criterion)) {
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
  const bool has_answered = (co_await rpc_client.Call(address, ListServersRequest{.is_probe = true}, timeout)).ok();
  co_return has_answered ? runtime.Now() - start_time : timeout;
}

Task<bool> IsMuchSlower(RpcClient& rpc_client, Address address, Address reference_address) {
  if (!co_await HasSlowProbes(rpc_client, address, reference_address, kLeavingCriterion)) co_return false;
  // One lost packet delays several probes. If the reference stalls too, that may be all the difference.
  const TimePoint stall_time = rpc_client.GetLastStallTime(reference_address);
  if (stall_time == TimePoint() || rpc_client.runtime().Now() > stall_time + kMaxStallAge) co_return true;
  co_return co_await HasSlowProbes(rpc_client, address, reference_address, kLeavingCriterion);
}

Task<bool> MayBeMuchSlower(RpcClient& rpc_client, Address address, Address reference_address, bool tests_for_loss) {
  std::vector<Task<bool>> tests;
  tests.push_back(HasSlowProbes(rpc_client, address, reference_address, kOptionalMoveCriterion));
  if (tests_for_loss) tests.push_back(HasPacketLoss(rpc_client, address, reference_address));
  co_return std::ranges::count(co_await RunAll(std::move(tests)), true) > 0;
}

Task<bool> HasPacketLoss(RpcClient& rpc_client, Address address, Address reference_address) {
  return LosesMorePackets(rpc_client, std::move(address), std::move(reference_address),
                          rpc_client.EncodeRequest(ListServersRequest{.is_probe = true}));
}

}  // namespace rowan
