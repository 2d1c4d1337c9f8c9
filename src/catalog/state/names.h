// The names that the catalog keeps or derives.
#pragma once

#include <string>

#include "base/ids.h"
#include "cluster/name_rules.h"

namespace rowan {

// "catalog" or "shard-N".
std::string GetGroupName(GroupId group);

}  // namespace rowan
