// Passes the requests of rpc/schema/delegation.h from clients to the shards and the catalog.
#pragma once

#include "cluster/cluster_view.h"

namespace rowan {

void RegisterDelegationHandlers(NodeContext context);

}  // namespace rowan
