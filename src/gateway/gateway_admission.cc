#include "gateway/gateway_admission.h"

#include <algorithm>

#include "rpc/link.h"
#include "rpc/schema/direct_path.h"
#include "rpc/schema/gateway.h"

namespace rowan {
namespace {

// Batches need a queue to fill, so lower values cost throughput.
constexpr Duration kToleratedLeaderDelay = 8ms;
// While packets queue, a request waits for a validation's batch, a link's write and two round trips, each of which
// takes about a write interval. A limit that ignored them would shrink the batches that end the queue.
constexpr int kTransitTimePerWriteInterval = 4;
// A request class is a shard's id, followed by this many bits for the PayloadPath.
constexpr int kPathBitCount = 8;

}  // namespace

std::optional<AdmissionPolicy::Classification> GatewayAdmission::ClassifyRequest(uint16_t method_id,
                                                                                 const Buffer& request) {
  using enum PayloadPath;
  if (method_id == ReadRequest::kMethod.id) {
    if (const auto read = DecodeMessage<ReadRequest>(request); read.ok()) {
      return Classification{GetRequestClass(read->view.volume, kThroughGateway), read->GetMaxReplySize()};
    }
  } else if (method_id == PlanReadRequest::kMethod.id) {
    if (const auto plan = DecodeMessage<PlanReadRequest>(request); plan.ok()) {
      return Classification{GetRequestClass(plan->read.view.volume, kNone), plan->GetMaxReplySize()};
    }
  } else if (method_id == QueryRequest::kMethod.id) {
    if (const auto query = DecodeMessage<QueryRequest>(request); query.ok()) {
      return Classification{GetRequestClass(query->query.view.volume, kNone)};
    }
  } else if (method_id == MutateRequest::kMethod.id) {
    if (const auto mutate = DecodeMessage<MutateRequest>(request); mutate.ok()) {
      const PayloadPath path = mutate->uploaded_range ? kUpload : kThroughGateway;
      return Classification{GetRequestClass(mutate->mutation.volume, mutate->GetDataSize() == 0 ? kNone : path)};
    }
  }
  return std::nullopt;
}

// Until a volume has been looked up, its requests wait for the catalog.
uint64_t GatewayAdmission::GetRequestClass(VolumeId volume, PayloadPath path) const {
  const VolumeInfo* info = context_.cluster.FindCachedVolume(volume);
  const uint64_t group_number = (info != nullptr ? info->group : kCatalogGroup).value();
  return group_number << kPathBitCount | static_cast<uint8_t>(path);
}

ResourceLoad GatewayAdmission::GetLoad(uint64_t request_class, Lane lane) {
  const GroupId group(static_cast<uint32_t>(request_class >> kPathBitCount));
  if (!context_.cluster.topology().groups.contains(group)) return {};
  const bool uses_stores = PayloadPath{static_cast<uint8_t>(request_class)} != PayloadPath::kNone;
  ResourceLoad load = uses_stores ? StoreAdmission::GetLoad(request_class, lane) : ResourceLoad();
  const GroupClient& shard = context_.cluster.GetGroupClient(group);
  load.pressure =
      std::max(load.pressure, ConvertToSeconds(shard.GetQueueingDelay()) / ConvertToSeconds(kToleratedLeaderDelay));
  if (lane == Lane::kShort) {
    load.utilization = std::max({load.utilization, shard.GetLeaderUtilization(), context_.rpc_server.GetUtilization()});
    load.transit_time = kTransitTimePerWriteInterval * context_.rpc_client.GetWriteInterval(context_.runtime.Now());
  }
  return load;
}

}  // namespace rowan
