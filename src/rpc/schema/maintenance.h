// Planned stops of nodes (journal/maintenance.md).
#pragma once

#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/request_id.h"

namespace rowan {

inline constexpr Duration kMaxMaintenanceDuration = 7 * 24h;

// At the catalog's leader, as the requests of catalog_admin.h. For `duration` from now on, the nodes lead no group and
// serve no host, and the stores are not replaced. kBusy if a quorum needs one of them. Needs feature version 5.
struct SetMaintenanceRequest {
  static constexpr Method kMethod{274, "SetMaintenance", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::vector<std::string> names;
  Duration duration{};  // Zero ends their maintenance.
};

// Asks a store in how many placement groups it is catching up (I15). It fails until the store has opened its log and
// reached the catalog.
struct CountIncompleteGroupsRequest {
  static constexpr Method kMethod{419, "CountIncompleteGroups", Role::kServer};
  using Response = uint64_t;
};

}  // namespace rowan
