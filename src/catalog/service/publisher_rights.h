// What a client with Grant::may_publish may ask of the catalog.
#pragma once

#include "catalog/state/catalog_state.h"

namespace rowan {

Status CheckMayPublish(const CatalogState& state, const std::string& client_name, const std::string& channel);

// These check that the client can read all that the release would show. They take the result of ResolveRequest, and
// leave nothing in it for the state machine to choose.
Status AuthorizeSources(const CatalogState& state, const std::string& client_name, PublishReleaseRequest& request);
Status AuthorizeRelease(const CatalogState& state, const std::string& client_name, const ReleaseKey& key);
// These check the volumes that the request takes away from the channel's hosts. Call the first before ResolveRequest.
Status AuthorizeDrops(const CatalogState& state, const std::string& client_name, const PublishReleaseRequest& request);
Status AuthorizeCancellation(const CatalogState& state, const std::string& client_name, const std::string& channel);

}  // namespace rowan
