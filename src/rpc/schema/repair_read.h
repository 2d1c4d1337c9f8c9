// How a store reads from its peers to restore an object (store/read_scheduler.h).
#pragma once

#include "rpc/schema/store.h"

namespace rowan {

// As ReadBlocksRequest, but it waits behind the hosts' reads, and fails with kOverloaded if it waits too long. That
// wait is no queue for a gateway's admission, so this is no kDiskIo. Needs feature version 5.
struct ReadForRepairRequest {
  static constexpr Method kMethod{418, "ReadForRepair", Role::kServer};
  using Response = Buffer;

  ReadBlocksRequest read;
  // One more failure would lose the object.
  bool is_urgent = false;
};

}  // namespace rowan
