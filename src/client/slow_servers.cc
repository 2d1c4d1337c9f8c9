#include "client/slow_servers.h"

#include <algorithm>

#include "rpc/schema/gateway.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr int kProbeCount = 5;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kProbeTimeout = 1s;
constexpr int kMinSlowdownFactor = 8;

Task<Duration> MeasureMedianResponseTime(RpcClient& rpc_client, Address address) {
  std::vector<Task<Duration>> probes;
  probes.reserve(kProbeCount);
  for (int index = 0; index < kProbeCount; ++index) {
    probes.push_back(MeasureResponseTime(rpc_client, address, index * kProbeInterval));
  }
  std::vector<Duration> response_times = co_await RunAll(std::move(probes));
  std::ranges::sort(response_times);
  co_return response_times[kProbeCount / 2];
}

}  // namespace

Task<Duration> MeasureResponseTime(RpcClient& rpc_client, Address address, Duration delay) {
  Runtime& runtime = rpc_client.runtime();
  co_await runtime.Sleep(delay);
  const TimePoint start_time = runtime.Now();
  const bool has_answered = (co_await rpc_client.Call(address, ListServersRequest{}, kProbeTimeout)).ok();
  co_return has_answered ? runtime.Now() - start_time : kProbeTimeout;
}

Task<bool> IsMuchSlower(RpcClient& rpc_client, Address address, Address reference_address) {
  std::vector<Task<Duration>> measurements;
  measurements.push_back(MeasureMedianResponseTime(rpc_client, std::move(address)));
  measurements.push_back(MeasureMedianResponseTime(rpc_client, std::move(reference_address)));
  const std::vector<Duration> medians = co_await RunAll(std::move(measurements));
  co_return medians[0] >= std::max(kMinSlowResponseTime, kMinSlowdownFactor * medians[1]);
}

}  // namespace rowan
