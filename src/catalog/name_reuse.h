// The deletions that shards must record before a volume gets a name (rpc/schema/volume_name.h).
#pragma once

#include "catalog/catalog_state.h"
#include "rpc/schema/volume_name.h"

namespace rowan {

// For the creation of a volume named `name`.
std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state, const std::string& name);
std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state,
                                                               const RestoreVolumeRequest& request);

}  // namespace rowan
