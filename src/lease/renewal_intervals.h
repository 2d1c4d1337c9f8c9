// How often a client renews its leases. A grantor waits for a silent holder until kLeaseDuration - kRenewalInterval
// after its next renewal was due, so an idle client may be as late as an active one (journal/watches.md).
#pragma once

#include "rpc/schema/lease.h"

namespace rowan {

inline constexpr Duration kRenewalInterval = kLeaseDuration / 4;
// Below kUsableLeaseDuration, whose end is how a host with open files notices a silent gateway.
inline constexpr Duration kIdleRenewalInterval = 500ms;

}  // namespace rowan
