// Operations on a Topology that the catalog and the nodes share, so that their copies stay identical.
#pragma once

#include <vector>

#include "rpc/peer_directory.h"
#include "rpc/schema/catalog.h"

namespace rowan {

// kCorrupt, without any effect, if `change` names a placement group that would leave a gap.
Status ApplyTopologyChange(const TopologyChange& change, Topology& topology);

std::shared_ptr<const PeerDirectory> CreatePeerDirectory(const Topology& topology);

// Empty if `group` does not exist.
std::vector<Address> GetMemberAddresses(const Topology& topology, GroupId group);

// Null if no node has `name`, other than removed ones.
const NodeInfo* FindNodeByName(const Topology& topology, std::string_view name);

}  // namespace rowan
