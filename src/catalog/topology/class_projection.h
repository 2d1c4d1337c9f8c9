// Each storage class is planned as a cluster of its own, from a projection of the topology.
#pragma once

#include "rpc/schema/topology.h"

namespace rowan {

// A topology whose nodes are the stores of `storage_class`, and in which that is the default class. The placement
// groups keep their ids, and those of other classes appear as closed and emptied.
Topology ProjectStorageClass(const Topology& topology, std::string_view storage_class);

// Of the active stores of `storage_class`.
size_t CountActiveFailureDomains(const Topology& topology, std::string_view storage_class);

}  // namespace rowan
