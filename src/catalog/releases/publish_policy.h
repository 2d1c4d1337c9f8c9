// Decides what an administrator's publish or rollback means, before the leader proposes it. The log entry then names
// its volumes or its source release explicitly, so this policy can change without changing the meaning of any entry.
#pragma once

#include "catalog/state/catalog_state.h"

namespace rowan {

// Fills in the channel's volumes if `request.sources` is empty, and clears `request.dropped_volumes`. kConflict if the
// release would lack a volume of the channel that is not among `dropped_volumes`.
Status ResolveRequest(const CatalogState& state, PublishReleaseRequest& request);

// Fills in `request.number` if it is unset: the release before the one that introduced the current content. So repeated
// rollbacks go further back, and never return to content that a rollback has replaced.
Status ResolveRequest(const CatalogState& state, RollBackReleaseRequest& request);

// For each volume, its snapshots in the channels' current releases and in those that are about to become current.
std::map<VolumeId, std::vector<Version>> ListReleasedSnapshots(const CatalogState& state);

}  // namespace rowan
