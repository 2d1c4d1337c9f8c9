// Which nodes a Raft group relies on to notice an old disk (I15).
#pragma once

#include <vector>

#include "raft/raft_host.h"
#include "rpc/schema/topology.h"

namespace rowan {

// 3 or 5 stores in different failure domains, or 1 if there are no 3; none before feature version 5. It prefers running
// stores, and then those outside the members' failure domains, whose disks are not restored together with a member's.
std::vector<GroupMember> ChooseWitnesses(const Topology& topology, const GroupInfo& group);

// All gateways and stores. `initial_nodes` stand in for an empty topology.
std::vector<Observer> ListObservers(const Topology& topology, const std::vector<NodeInfo>& initial_nodes,
                                    bool is_shard);

}  // namespace rowan
