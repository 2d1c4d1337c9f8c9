// The names that the catalog keeps or derives.
#pragma once

#include <string>

#include "base/ids.h"
#include "cluster/name_rules.h"
#include "rpc/schema/topology.h"

namespace rowan {

// "catalog" or "shard-N".
std::string GetGroupName(GroupId group);
// Fails if `name` is reserved, or that of a storage class.
Status CheckNewClassName(const Topology& topology, const std::string& name);

}  // namespace rowan
