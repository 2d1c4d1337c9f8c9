// Moving a volume's data between storage classes (docs/storage-classes.md). All of it needs feature version 5.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/object.h"
#include "rpc/schema/request_id.h"
#include "rpc/schema/topology.h"

namespace rowan {

inline constexpr Duration kDefaultColdAge = 30 * 24h;
inline constexpr size_t kMaxRecalledObjectCount = 1024;

// To the catalog. An absent field keeps its value. Each request ends the holds of earlier recalls.
struct SetColdPolicyRequest {
  static constexpr Method kMethod{875, "SetColdPolicy", Role::kAdmin};
  using Response = VolumeInfo;

  RequestId request_id;
  std::string name;
  std::optional<std::string> storage_class;  // Empty stops the moves, and leaves the data where it is.
  std::optional<Duration> min_age;
};

struct RecallProgress {
  uint64_t started_bytes = 0;    // Of the objects whose move this request has started.
  uint64_t remaining_bytes = 0;  // Of those that are not in the default class yet.
  Status last_error;             // Of a move that has failed during this request.
};

// Holds `objects` in the default class, and starts to move those that are in another one. It returns once all are
// there, or after about a second, so the caller repeats it while bytes remain. Unreferenced objects are ignored.
struct RecallObjectsRequest {
  static constexpr Method kMethod{876, "RecallObjects", Role::kAdmin};
  using Response = RecallProgress;

  GroupId group;
  VolumeId volume;
  LogIndex policy_revision;       // The volume's ColdPolicy::revision.
  std::vector<ObjectId> objects;  // At most kMaxRecalledObjectCount, all of `volume`.
  bool is_repeated = false;       // An earlier request has succeeded for `objects`, so they are held already.
};

// The last error of each volume whose data has failed to move for some time.
struct ListClassMoveErrorsRequest {
  static constexpr Method kMethod{877, "ListClassMoveErrors", Role::kServer};
  using Response = std::map<VolumeId, Status>;

  GroupId group;
};

}  // namespace rowan
