// What a CatalogEntry could contain at feature versions 4 and 5. It changes only when a release begins.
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

using ReleasedCatalogLayout5 =
    TypeList<Released<CatalogCommand, 39>, Released<CreateVolumeCommand, 8>, Released<DeleteVolumeCommand, 4>,
             Released<ErrorCode, 38>, Released<FinishAttemptCommand, 3>, Released<FinishVolumeMoveCommand, 3>,
             Released<Grant, 10>, Released<GrantScope, 2>, Released<NodeInfo, 9>, Released<NodeKind, 4>,
             Released<NodeState, 3>, Released<PlacementGroup, 7>, Released<PublishReleaseCommand, 7>,
             Released<Redundancy, 2>, Released<RequestId, 3>, Released<SetReleaseHoldCommand, 6>,
             Released<TopologyChange, 13>>;

}  // namespace rowan
