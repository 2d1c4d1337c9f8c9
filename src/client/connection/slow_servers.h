// Tells a slow server process from a busy one, or from one that waits for a slow leader or store. The probes bypass
// admission and involve no other node, so they measure only how soon the process gets to run
// (journal/gateway-choice.md).
#pragma once

#include "rpc/rpc_client.h"

namespace rowan {

// A server that answers sooner than this is never left for being slow.
inline constexpr Duration kMinSlowResponseTime = 50ms;

inline constexpr Duration kProbeTimeout = 1s;

// Sends one probe after `delay`. A failure counts as `timeout`.
Task<Duration> MeasureResponseTime(RpcClient& rpc_client, Address address, Duration delay = {},
                                   Duration timeout = kProbeTimeout);
// Probes both servers at the same times for 0.2 to 0.5 s, so that a slow client or uplink affects both. It repeats a
// positive comparison if the reference has lately stalled.
Task<bool> IsMuchSlower(RpcClient& rpc_client, Address address, Address reference_address);
// As IsMuchSlower, but a smaller difference or two slow probes suffice, and with `tests_for_loss` packet loss. A move
// to `address` is optional, and so needs more evidence than a stay. The test for loss costs a handshake and 100 probes.
Task<bool> MayBeMuchSlower(RpcClient& rpc_client, Address address, Address reference_address,
                           bool tests_for_loss = true);
// See rpc/packet_loss.h.
Task<bool> HasPacketLoss(RpcClient& rpc_client, Address address, Address reference_address);

}  // namespace rowan
