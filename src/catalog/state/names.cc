#include "catalog/state/names.h"

#include "payload/storage_classes.h"

namespace rowan {

std::string GetGroupName(GroupId group) { return group == kCatalogGroup ? "catalog" : fmt::format("shard-{}", group); }

Status CheckNewClassName(const Topology& topology, const std::string& name) {
  if (name == kDefaultClassName || name == kNoClassName) {
    return MakeError(ErrorCode::kInvalidArgument, "the class name {:?} is reserved", name);
  }
  if (!FindStorageClassId(topology, name) && !ListStoreClasses(topology).contains(name)) return {};
  return MakeError(ErrorCode::kAlreadyExists, "a storage class named {:?} exists", name);
}

}  // namespace rowan
