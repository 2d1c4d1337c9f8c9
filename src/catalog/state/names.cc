#include "catalog/state/names.h"

namespace rowan {

std::string GetGroupName(GroupId group) { return group == kCatalogGroup ? "catalog" : fmt::format("shard-{}", group); }

}  // namespace rowan
