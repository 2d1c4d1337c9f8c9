#pragma once

#include "rpc/schema/mutation.h"

namespace rowan {

// Whether `operation` may commit without a generation, and so through a fenced gateway. Such a gateway serves reads,
// and a reader of a snapshot needs its pin. No pin of an existing snapshot changes data or names an object.
inline bool MayBypassFence(const Operation& operation, FeatureVersion feature_version) {
  const auto* pin = std::get_if<CreatePin>(&operation);
  return feature_version >= kFeatureVersion6 &&
         ((pin != nullptr && pin->snapshot) || std::holds_alternative<DeletePin>(operation));
}

}  // namespace rowan
