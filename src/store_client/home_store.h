// Chooses the store from which a gateway's small objects are read.
//
// Gateways and stores are each laid out on a ring, and a gateway's home stores are those at its own position. A shard's
// sessions use neighbouring gateways (gateway/session_balancer.h), so their small reads go to a few stores and share
// messages, however many stores the cluster has. The ring of stores turns with the time, so that all fill evenly.
#pragma once

#include <optional>

#include "base/units.h"
#include "rpc/schema/topology.h"

namespace rowan {

// `fraction`, in [0, 1), selects among the gateway's home stores. Nothing if `gateway` is not an active gateway, or if
// the stores are so few that reads share messages anyway. Clock skew between gateways costs only efficiency.
std::optional<NodeId> ChooseHomeStore(const Topology& topology, NodeId gateway, double fraction, WallTime time);

}  // namespace rowan
