#include "node/server_config.h"

#include "node/config_fields.h"
#include "node/settings.h"

namespace rowan {
namespace {

NodeId ReadNodeId(const ConfigTable& table) {
  uint32_t id = 0;
  table.Require({"id"});
  table.Read("id", id);
  return NodeId(id);
}

NodeInfo ReadIdentifiedNode(const ConfigTable& table) {
  NodeInfo node = ReadNodeInfo(table);
  node.id = ReadNodeId(table);
  return node;
}

std::string FormatNodeInfo(const NodeInfo& node, std::string_view separator) {
  std::vector<std::string> fields{fmt::format("id = {}", node.id), "name = " + QuoteTomlString(node.name),
                                  "role = " + QuoteTomlString(GetNodeKindName(node.kind)),
                                  "address = " + QuoteTomlString(node.address),
                                  "failure_domain = " + QuoteTomlString(node.failure_domain)};
  if (node.kind == NodeKind::kMeta) fields.push_back(fmt::format("cell = {}", node.cell));
  return fmt::to_string(fmt::join(fields, separator));
}

}  // namespace

Result<ServerConfig> LoadServerConfig(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(path));
  ServerConfig config;
  NodeConfig& node = config.node;
  ReadClusterId(file, node.cluster_id);
  node.self = ReadIdentifiedNode(file);
  ReadAddress(file, "listen_address", node.listen_address);
  file.Require({"data_directory", "catalog"});
  file.ReadPath("data_directory", config.data_directory);
  file.ReadPath("pid_file", config.pid_file);
  for (const ConfigTable& table : file.GetTables("catalog")) {
    table.Require({"address"});
    ReadAddress(table, "address", node.catalog_members.emplace_back(ReadNodeId(table)).address);
  }
  for (const ConfigTable& table : file.GetTables("initial_nodes")) {
    node.meta.catalog.initial_nodes.push_back(ReadIdentifiedNode(table));
  }
  config.tls = ReadTlsFiles(file);
  ReadSettings(file.GetTable("settings"), config);
  ROWAN_RETURN_IF_ERROR(file.Finish());
  if (node.catalog_members.empty()) return MakeError(ErrorCode::kInvalidArgument, "{}: catalog is empty", path);
  return config;
}

std::string FormatServerConfig(const ServerConfig& config, const Settings& settings) {
  const NodeConfig& node = config.node;
  std::string text = fmt::format("cluster_id = \"{:016x}\"\n{}\n", node.cluster_id, FormatNodeInfo(node.self, "\n"));
  if (!node.listen_address.empty()) text += fmt::format("listen_address = {}\n", QuoteTomlString(node.listen_address));
  text += fmt::format("data_directory = {}\n", QuoteTomlString(config.data_directory));
  if (!config.pid_file.empty()) text += fmt::format("pid_file = {}\n", QuoteTomlString(config.pid_file));
  text += "catalog = [\n";
  for (const GroupMember& member : node.catalog_members) {
    text += fmt::format("  {{ id = {}, address = {} }},\n", member.node, QuoteTomlString(member.address));
  }
  text += "]\n";
  if (!node.meta.catalog.initial_nodes.empty()) {
    text += "# Read only when the cluster starts for the first time.\ninitial_nodes = [\n";
    for (const NodeInfo& info : node.meta.catalog.initial_nodes) {
      text += fmt::format("  {{ {} }},\n", FormatNodeInfo(info, ", "));
    }
    text += "]\n";
  }
  return text + FormatTlsFiles(config.tls) + "\n[settings]\n" + FormatSettings(settings);
}

}  // namespace rowan
