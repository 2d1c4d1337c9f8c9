// /usage.json?volume=NAME&directory=INODE: the largest subdirectories of one directory, for the status page's treemap.
#pragma once

#include "monitor/cluster_sampler.h"
#include "monitor/http_server.h"

namespace rowan {

// `query` is what follows the question mark.
Task<HttpResponse> CreateUsageResponse(ClusterSampler& sampler, std::string query);

}  // namespace rowan
