// Detects packet loss on the path to a server (journal/slow-nodes.md). Loss delays too few calls to move a median. But
// on an otherwise idle connection, each lost packet costs TCP's retransmission timeout of at least 200 ms.
#pragma once

#include <functional>

#include "rpc/rpc_client.h"

namespace rowan {

inline constexpr size_t kMinLostProbeCount = 3;
inline constexpr Duration kMaxLossTestDuration = 2500ms;

// Sends `probe`, which the server answers at once, again and again over a new connection. A probe counts as lost if
// it is late and the one before it was fast. Ends at kMinLostProbeCount, after a
// long series without a loss, or after `max_duration`. Fails if the server refuses a probe, or is slow throughout.
Task<Result<size_t>> CountLostProbes(RpcClient& rpc_client, Address address, EncodedRequest probe,
                                     Duration max_duration = kMaxLossTestDuration,
                                     std::function<void()> on_first_loss = nullptr);

// Whether the path to `address` loses packets and that to `reference_address` none, which rules out this host's link.
// The reference is probed only once `address` has lost a probe.
Task<bool> LosesMorePackets(RpcClient& rpc_client, Address address, Address reference_address, EncodedRequest probe);

}  // namespace rowan
