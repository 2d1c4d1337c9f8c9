#include "node/topology_file.h"

#include <algorithm>

#include "node/config_fields.h"
#include "node/settings.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

PlannedNode ReadPlannedNode(const ConfigTable& table) {
  PlannedNode node{ReadNodeInfo(table)};
  ReadAddress(table, "listen_address", node.listen_address);
  node.settings = ReadRawSettings(table.GetTable("settings"));
  return node;
}

}  // namespace

Result<std::vector<PlannedNode>> LoadTopologyFile(const std::string& path, const Settings& default_settings) {
  ROWAN_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(path));
  const Settings shared_settings = ReadRawSettings(file.GetTable("settings"));
  std::vector<PlannedNode> nodes;
  std::map<std::string, size_t> node_count_by_host;
  file.Require({"nodes"});
  for (const ConfigTable& table : file.GetTables("nodes")) {
    PlannedNode& node = nodes.emplace_back(ReadPlannedNode(table));
    node.settings.insert(shared_settings.begin(), shared_settings.end());
    node.settings.insert(default_settings.begin(), default_settings.end());
    if (node.info.failure_domain.empty()) node.info.failure_domain = GetAddressHost(node.info.address);
    ++node_count_by_host[GetAddressHost(node.info.address)];
  }
  ROWAN_RETURN_IF_ERROR(file.Finish());
  for (PlannedNode& node : nodes) {
    node.settings.emplace(kMachineNodeCountKey, std::to_string(node_count_by_host[GetAddressHost(node.info.address)]));
  }
  return nodes;
}

Result<Settings> LoadSharedSettings(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(path));
  Settings settings = ReadRawSettings(file.GetTable("settings"));
  std::ranges::for_each(file.GetTables("nodes"), ReadPlannedNode);
  ROWAN_RETURN_IF_ERROR(file.Finish());
  return settings;
}

std::string FormatTopologyFile(const PlannedNode& node) {
  std::string text = fmt::format("[[nodes]]\nname = {}\nrole = {}\naddress = {}\n", QuoteTomlString(node.info.name),
                                 QuoteTomlString(GetNodeKindName(node.info.kind)), QuoteTomlString(node.info.address));
  if (!node.listen_address.empty()) {
    text += fmt::format("listen_address = {}\n", QuoteTomlString(node.listen_address));
  }
  return text + "\n[nodes.settings]\n" + FormatSettings(node.settings);
}

NodeInfo MakeNodeInfo(const PlannedNode& node) {
  NodeInfo info = node.info;
  const Result<ConfigTable> table = ConfigTable::Parse(FormatSettings(node.settings), info.name);
  ROWAN_CHECK(table.ok());
  if (info.kind == NodeKind::kStore) table->Read(kStoreClassKey, info.storage_class);
  if (info.storage_class == kDefaultClassName) info.storage_class.clear();
  return info;
}

std::string GetAddressHost(const Address& address) { return address.substr(0, address.rfind(':')); }

}  // namespace rowan
