// When an object leaves the default class. The functions take an ObjectRecord or an ObjectUsage.
#pragma once

#include "rpc/schema/topology.h"

namespace rowan {

// After a recall, the least time in the default class, however short the policy's `min_age` is.
inline constexpr Duration kRecallHoldDuration = 7 * 24h;

bool IsHeldByRecall(const auto& object, LogIndex policy_revision, WallTime now) {
  return object.recall_revision && object.recall_revision >= policy_revision &&
         now < std::chrono::seconds(object.age_origin) + kRecallHoldDuration;
}

// An object of unknown age counts as written when `policy` was set.
WallTime GetColdTime(const auto& object, const ColdPolicy& policy) {
  const WallTime origin = object.age_origin != 0 ? std::chrono::seconds(object.age_origin) : policy.time;
  const bool is_recalled = object.recall_revision && object.recall_revision >= policy.revision;
  return origin + (is_recalled ? std::max(policy.min_age, kRecallHoldDuration) : policy.min_age);
}

}  // namespace rowan
