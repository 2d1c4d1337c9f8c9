#include "node/client_config.h"

#include "node/config_fields.h"

namespace rowan {
namespace {

std::vector<Endpoint> ReadEndpoints(const ConfigTable& file, std::string_view key) {
  std::vector<Endpoint> endpoints;
  for (const ConfigTable& table : file.GetTables(key)) {
    Endpoint& endpoint = endpoints.emplace_back();
    table.Require({"name", "address"});
    table.Read("name", endpoint.name);
    ReadAddress(table, "address", endpoint.address);
  }
  return endpoints;
}

std::string FormatEndpoints(std::string_view key, const std::vector<Endpoint>& endpoints) {
  if (endpoints.empty()) return "";
  std::string text = fmt::format("{} = [\n", key);
  for (const Endpoint& endpoint : endpoints) {
    text += fmt::format("  {{ name = {}, address = {} }},\n", QuoteTomlString(endpoint.name),
                        QuoteTomlString(endpoint.address));
  }
  return text + "]\n";
}

}  // namespace

Result<ClientConfig> LoadClientConfig(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(path));
  ClientConfig config;
  ReadClusterId(file, config.cluster_id);
  config.catalog = ReadEndpoints(file, "catalog");
  config.gateways = ReadEndpoints(file, "gateways");
  config.sites = ReadEndpoints(file, "sites");
  config.tls = ReadTlsFiles(file);
  file.ReadPath("tls.ca_private_key", config.ca_private_key);
  ROWAN_RETURN_IF_ERROR(file.Finish());
  return config;
}

std::string FormatClientConfig(const ClientConfig& config) {
  std::string text = fmt::format("cluster_id = \"{:016x}\"\n", config.cluster_id);
  text += FormatEndpoints("catalog", config.catalog);
  text += FormatEndpoints("gateways", config.gateways);
  text += FormatEndpoints("sites", config.sites);
  text += FormatTlsFiles(config.tls);
  if (!config.ca_private_key.empty()) {
    text += fmt::format("ca_private_key = {}\n", QuoteTomlString(config.ca_private_key));
  }
  return text;
}

}  // namespace rowan
