// Collects the xattrs that accompany a listing.
#pragma once

#include <functional>

#include "rpc/schema/release_listing.h"

namespace rowan {

// Returns ReleaseListing::xattrs for `page`. `answer_query` reads the page's view.
std::vector<SharedXattrs> CollectXattrs(const DirectoryPage& page,
                                        const std::function<Result<Answer>(Query)>& answer_query);

}  // namespace rowan
