// A gateway's classes of requests: for each shard, those that need only its leader, those whose payload passes between
// the gateway and the stores, and writes that the host uploads itself.
#pragma once

#include "store_client/store_admission.h"

namespace rowan {

class GatewayAdmission final : public StoreAdmission {
 public:
  explicit GatewayAdmission(NodeContext context) : StoreAdmission(context) { context.rpc_client.EnableWritePacing(); }

  std::optional<Classification> ClassifyRequest(uint16_t method_id, const Buffer& request) override;
  ResourceLoad GetLoad(uint64_t request_class, Lane lane) override;
  // The hosts' packets share the queues of those to the stores. But their links are fewer, and delay a request twice.
  Duration GetWriteInterval(TimePoint now) const override { return context_.rpc_client.GetWriteInterval(now) / 2; }

 private:
  enum class PayloadPath : uint8_t { kNone, kThroughGateway, kUpload };

  uint64_t GetRequestClass(VolumeId volume, PayloadPath path) const;
};

}  // namespace rowan
