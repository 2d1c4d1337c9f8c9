// The deletions that shards must record before a volume gets a name (rpc/schema/volume_name.h).
#pragma once

#include "catalog/state/catalog_state.h"
#include "catalog/topology/node_monitor.h"
#include "rpc/schema/volume_name.h"

namespace rowan {

// For the creation of a volume named `name`.
std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state, const std::string& name);
std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state,
                                                               const RestoreVolumeRequest& request);

// Whether every gateway has just reported a saved topology with `deletion`, so that ReleaseName will not need the
// shard.
bool AreGatewaysInformed(CatalogReplica& replica, const NodeMonitor& monitor,
                         const RecordVolumeDeletionRequest& deletion);

// Succeeds once no gateway can confirm `name` for the volume of `deletion`: its shard has recorded the deletion, or
// does not answer while every gateway has saved it. Otherwise fails with kBusy, after a few seconds.
Task<Status> ReleaseName(CatalogReplica& replica, const NodeMonitor& monitor, RecordVolumeDeletionRequest deletion,
                         std::string name);

}  // namespace rowan
