#include "node/topology_file.h"

#include "node/config_fields.h"
#include "node/settings.h"

namespace rowan {

Result<std::vector<PlannedNode>> LoadTopologyFile(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(path));
  const Settings shared_settings = ReadRawSettings(file.GetTable("settings"));
  std::vector<PlannedNode> nodes;
  std::map<std::string, size_t> node_count_by_host;
  file.Require({"nodes"});
  for (const ConfigTable& table : file.GetTables("nodes")) {
    PlannedNode& node = nodes.emplace_back(ReadNodeInfo(table));
    ReadAddress(table, "listen_address", node.listen_address);
    node.settings = ReadRawSettings(table.GetTable("settings"));
    node.settings.insert(shared_settings.begin(), shared_settings.end());
    if (node.info.failure_domain.empty()) node.info.failure_domain = GetAddressHost(node.info.address);
    ++node_count_by_host[GetAddressHost(node.info.address)];
  }
  ROWAN_RETURN_IF_ERROR(file.Finish());
  for (PlannedNode& node : nodes) {
    node.settings.emplace(kMachineNodeCountKey, std::to_string(node_count_by_host[GetAddressHost(node.info.address)]));
  }
  return nodes;
}

std::string GetAddressHost(const Address& address) { return address.substr(0, address.rfind(':')); }

}  // namespace rowan
