// Which sets of nodes form a valid cluster, and the Raft groups that follow from them.
#pragma once

#include <map>
#include <vector>

#include "catalog/service/catalog_options.h"
#include "rpc/schema/catalog.h"

namespace rowan {

// Names, ids and addresses are unique; every cell has 3 or 5 meta servers in distinct failure domains; and the stores
// span at least 3 failure domains.
Status ValidateInitialNodes(const std::vector<NodeInfo>& nodes);

// The change that turns the empty topology into that of a new cluster. The catalog runs on the lowest cell.
Result<TopologyChange> MakeInitialTopology(const CatalogOptions& options, uint64_t placement_seed);

// Checks the fields of `nodes`, and that no two share an id, a name or an address.
Status ValidateNodes(const std::vector<NodeInfo>& nodes);
Status ValidateNewCell(uint32_t cell, const std::vector<NodeInfo>& meta_servers);
// The meta servers among `nodes`, by cell and in the given order.
std::map<uint32_t, std::vector<NodeInfo>> GroupMetaServersByCell(const std::vector<NodeInfo>& nodes);
size_t CountFailureDomains(const std::vector<NodeInfo>& nodes, NodeKind kind);
// `group_count` groups over one cell, with ids from `first_id` and the preferred leaders spread over the servers.
std::vector<GroupInfo> MakeGroups(const std::vector<NodeInfo>& meta_servers, GroupId first_id, size_t group_count);

// The failure domain that has the most of `nodes`, and their number.
std::pair<std::string, size_t> FindLargestFailureDomain(const std::vector<NodeInfo>& nodes);

}  // namespace rowan
