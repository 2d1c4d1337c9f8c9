// A gateway's classes of requests: for each shard, those that need only its leader, those whose payload passes between
// the gateway and the stores, and writes that the host uploads itself.
#pragma once

#include "cluster/cluster_view.h"
#include "rpc/admission_policy.h"

namespace rowan {

class GatewayAdmission final : public AdmissionPolicy {
 public:
  explicit GatewayAdmission(NodeContext context) : context_(context) {}

  Classification ClassifyRequest(uint16_t method_id, const Buffer& request) override;
  double GetPressure(uint64_t request_class, Lane lane) override;

 private:
  enum class PayloadPath : uint8_t { kNone, kThroughGateway, kUpload };

  uint64_t GetRequestClass(VolumeId volume, PayloadPath path) const;
  // The median among the stores in use. Hedged reads and quorum writes avoid a single saturated store.
  Duration GetStoreQueueingDelay() const;

  NodeContext context_;
};

}  // namespace rowan
