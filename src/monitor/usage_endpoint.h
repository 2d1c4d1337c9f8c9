// /usage.json?volume=NAME&directory=INODE: the largest subdirectories of one directory, for the status page's treemap.
#pragma once

#include "monitor/cluster_sampler.h"
#include "monitor/http_server.h"

namespace rowan {

using QueryParameters = std::map<std::string, std::string>;

// `query` is what follows the question mark.
QueryParameters ParseQueryParameters(std::string_view query);
Task<HttpResponse> CreateUsageResponse(ClusterSampler& sampler, QueryParameters parameters);

}  // namespace rowan
