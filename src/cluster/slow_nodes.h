// When a node's network counts as slow (journal/slow-nodes.md).
#pragma once

#include "rpc/rpc_client.h"

namespace rowan {

// A round trip of this duration is never slow.
inline constexpr Duration kToleratedRoundTripTime = 25ms;
// This many in a row take longer than a handshake, a retransmission or a short pause.
inline constexpr size_t kMinSlowRoundTripCount = 5;

// Of one call that the node's main loop answers at once.
Task<Result<Duration>> MeasureRoundTripTime(RpcClient& rpc_client, Address address, Duration timeout);

// `reference_time` is that to a comparable node at the same moment, so the caller's own load or link affects both.
inline bool IsRoundTripSlow(Duration round_trip_time, Duration reference_time) {
  return round_trip_time > 3 * reference_time + kToleratedRoundTripTime;
}

}  // namespace rowan
