// The JSON forms of the cluster's state, which the commands and the status page share.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "monitor/cluster_sampler.h"

namespace rowan {

using Json = nlohmann::ordered_json;

// "up", "down", "draining" or "fenced".
std::string_view GetStateName(const NodeStatus& node);
// "current", "staging", "active" or "retiring".
std::string GetStateName(const ChannelOverview& channel, const ReleaseOverview& overview);
// Such as "4+2", "copies" or "bucket"; "none" for a class that cannot take data yet.
std::string GetLayoutName(const StorageClassStatus& storage_class);
std::vector<std::string> GetNodeNames(const ClusterStatus& status, const std::vector<NodeId>& ids);

Json ConvertToJson(const ClusterStatus& status);
Json ConvertToJson(const std::vector<SiteReleaseStatus>& sites);
Json ConvertToJson(const ServerRates& load);

enum class LoadOrder : uint8_t { kRequests, kBytes };
// The total, every server, and the `row_limit` busiest volumes, clients, hosts and users.
Json ConvertLoadToJson(const ClusterSample& sample, size_t row_limit, LoadOrder order = LoadOrder::kRequests);
// The busiest rows, as in ConvertLoadToJson.
Json ConvertToJson(const std::map<std::string, LoadRates>& rates_by_name, size_t row_limit, LoadOrder order);

}  // namespace rowan
