// What a CatalogEntry could contain at feature version 4. It changes only when a release begins.
#pragma once

#include "catalog/state/catalog_commands.h"
#include "raft/released_layout.h"

namespace rowan {

using ReleasedCatalogLayout4 =
    TypeList<Released<CatalogCommand, 29>, Released<CreateVolumeCommand, 8>, Released<DeleteVolumeCommand, 4>,
             Released<ErrorCode, 36>, Released<FinishAttemptCommand, 3>, Released<FinishVolumeMoveCommand, 3>,
             Released<Grant, 8>, Released<GrantScope, 2>, Released<NodeKind, 4>, Released<NodeState, 3>,
             Released<PlacementGroup, 5>, Released<PublishReleaseCommand, 5>, Released<Redundancy, 2>,
             Released<TopologyChange, 12>>;

}  // namespace rowan
