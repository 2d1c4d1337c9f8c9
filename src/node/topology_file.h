// The topology file, which lists the nodes for `rowan cluster init` and `rowan node add`.
#pragma once

#include <string>
#include <vector>

#include "node/config_file.h"
#include "rpc/schema/topology.h"

namespace rowan {

struct PlannedNode {
  NodeInfo info;  // Without an id.
  Address listen_address;
  Settings settings;
};

// A node's failure domain defaults to its host. Its settings are its own, then the file's, then `default_settings`,
// then the number of nodes on its host.
Result<std::vector<PlannedNode>> LoadTopologyFile(const std::string& path, const Settings& default_settings = {});
// The file's table [settings]. It need not have nodes.
Result<Settings> LoadSharedSettings(const std::string& path);
// A topology file that lists only `node`.
std::string FormatTopologyFile(const PlannedNode& node);
// What the catalog is to record: `node.info`, with the storage class from its settings.
NodeInfo MakeNodeInfo(const PlannedNode& node);

std::string GetAddressHost(const Address& address);

}  // namespace rowan
