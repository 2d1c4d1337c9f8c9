// What a CatalogEntry could contain at feature versions 2 and 3. It changes only when a release begins.
#pragma once

#include "catalog/state/catalog_commands.h"
#include "raft/released_layout.h"

namespace rowan {

using ReleasedCatalogLayout2 =
    TypeList<Released<CatalogCommand, 28>, Released<CreateVolumeCommand, 8>, Released<ErrorCode, 35>,
             Released<Grant, 7>, Released<GrantScope, 2>, Released<NodeKind, 4>, Released<NodeState, 3>,
             Released<PlacementGroup, 5>, Released<PublishReleaseCommand, 5>, Released<Redundancy, 2>,
             Released<TopologyChange, 11>>;

using ReleasedCatalogLayout3 =
    TypeList<Released<CatalogCommand, 28>, Released<CreateVolumeCommand, 8>, Released<ErrorCode, 36>,
             Released<Grant, 8>, Released<GrantScope, 2>, Released<NodeKind, 4>, Released<NodeState, 3>,
             Released<PlacementGroup, 5>, Released<PublishReleaseCommand, 5>, Released<Redundancy, 2>,
             Released<TopologyChange, 11>>;

}  // namespace rowan
