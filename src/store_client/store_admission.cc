#include "store_client/store_admission.h"

#include <algorithm>

#include "rpc/link.h"

namespace rowan {
namespace {

// Batches need a queue to fill, so lower values cost throughput. Bulk requests yield the stores first.
constexpr Duration kToleratedBulkDelay = 25ms;
constexpr Duration kToleratedShortDelay = 50ms;
constexpr Duration kMaxReportAge = 250ms;

}  // namespace

double StoreAdmission::GetPressure(uint64_t /*request_class*/, Lane lane) {
  const RpcClient& client = context_.rpc_client;
  const TimePoint oldest_valid_time = context_.runtime.Now() - kMaxReportAge;
  std::vector<Duration> delays;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind != NodeKind::kStore || client.GetLastReceiveTime(node.address) < oldest_valid_time) continue;
    delays.push_back(client.GetSendDelay(node.address) + client.GetQueueingDelay(node.address));
  }
  if (delays.empty()) return 0;
  std::ranges::sort(delays);
  return ConvertToSeconds(delays[(delays.size() - 1) / 2]) /
         ConvertToSeconds(lane == Lane::kBulk ? kToleratedBulkDelay : kToleratedShortDelay);
}

}  // namespace rowan
