// Admission for a server whose requests read or write the stores: they yield while the stores report queues.
#pragma once

#include "cluster/cluster_view.h"
#include "rpc/admission_policy.h"

namespace rowan {

class StoreAdmission : public AdmissionPolicy {
 public:
  explicit StoreAdmission(NodeContext context) : context_(context) {}

  // The medians of the stores in use. Hedged reads and quorum writes avoid a single saturated store.
  ResourceLoad GetLoad(uint64_t request_class, Lane lane) override;

 protected:
  const NodeContext context_;
};

}  // namespace rowan
