// The load by job and by directory, which only `rowan top` asks for. Servers that do not answer are left out.
#pragma once

#include "monitor/cluster_sampler.h"

namespace rowan {

struct LoadDetails {
  std::map<std::string, LoadRates> jobs;
  std::map<std::string, LoadRates> directories;  // By VOLUME:PATH. They are estimated from samples.
};

// The directories' rates are those of the last `interval`, or of the last kMaxSampledDuration.
Task<LoadDetails> ReadLoadDetails(RpcClient& rpc_client, ClusterSampler& sampler, Duration interval);

}  // namespace rowan
