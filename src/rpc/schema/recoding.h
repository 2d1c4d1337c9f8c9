// Recoding moves whole objects into a new one with another layout. It changes no extent: the shard *forwards* the old
// id to a range of the new object for as long as a map names it.
#pragma once

#include <vector>

#include "rpc/method.h"
#include "rpc/schema/object.h"

namespace rowan {

inline constexpr size_t kMaxForwardLookups = 256;

struct ObjectForward {
  ObjectId object;
  ObjectRange target;  // All bytes of `object`. A target is never forwarded itself.
};

// A fresh read: the forwards of those `objects` of `volume` that have one, and of some of their neighbours.
struct FindForwardsRequest {
  static constexpr Method kMethod{360, "FindForwards", Role::kServer};
  using Response = std::vector<ObjectForward>;

  GroupId group;
  VolumeId volume;
  std::vector<ObjectId> objects;  // At most kMaxForwardLookups.
};

}  // namespace rowan
