#include "store_client/store_admission.h"

#include <algorithm>

#include "payload/storage_classes.h"
#include "rpc/link.h"

namespace rowan {
namespace {

// Batches need a queue to fill, so lower values cost throughput. Bulk requests yield the stores first.
constexpr Duration kToleratedBulkDelay = 25ms;
constexpr Duration kToleratedShortDelay = 50ms;
constexpr Duration kMaxReportAge = 250ms;

}  // namespace

ResourceLoad StoreAdmission::GetLoad(uint64_t /*request_class*/, Lane lane) {
  const RpcClient& client = context_.rpc_client;
  const TimePoint oldest_valid_time = context_.runtime.Now() - kMaxReportAge;
  std::vector<Duration> delays;
  std::vector<double> utilizations;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (!IsStoreOfClass(node, {}) || client.GetLastReceiveTime(node.address) < oldest_valid_time) continue;
    delays.push_back(client.GetSendDelay(node.address) + client.GetQueueingDelay(node.address));
    utilizations.push_back(client.GetServerUtilization(node.address));
  }
  if (delays.empty()) return {};
  std::ranges::sort(delays);
  std::ranges::sort(utilizations);
  const size_t median_index = (delays.size() - 1) / 2;
  const double delay_seconds = ConvertToSeconds(delays[median_index]);
  // Bulk requests wait in no batch, so the stores see their whole queue.
  if (lane == Lane::kBulk) return {delay_seconds / ConvertToSeconds(kToleratedBulkDelay)};
  return {delay_seconds / ConvertToSeconds(kToleratedShortDelay), utilizations[median_index]};
}

}  // namespace rowan
