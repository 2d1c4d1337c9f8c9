#include "cli/cluster/cluster_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "catalog/topology/cluster_layout.h"
#include "node/directory_identity.h"
#include "node/settings.h"
#include "runtime/local_files.h"
#include "runtime/record_file.h"

namespace rowan {
namespace {

namespace fs = std::filesystem;

constexpr Duration kAuthorityValidity = 20 * 365 * 24h;
constexpr char kDataDirectoryName[] = "data";
constexpr char kSettingsFileName[] = "settings.toml";

// The meta servers of the cell with the lowest number.
std::vector<GroupMember> SelectCatalogMembers(const std::vector<NodeInfo>& nodes) {
  std::map<uint32_t, std::vector<GroupMember>> members_by_cell;
  for (const NodeInfo& node : nodes) {
    if (node.kind == NodeKind::kMeta) members_by_cell[node.cell].push_back({node.id, node.address});
  }
  return members_by_cell.begin()->second;
}

bool HasMember(const std::vector<GroupMember>& members, NodeId node) {
  return std::ranges::find(members, node, &GroupMember::node) != members.end();
}

Status WriteBootstrapMarker(const std::string& data_directory) {
  ROWAN_ASSIGN_OR_RETURN(const auto runtime, PosixRuntime::Create({.data_directory = data_directory}));
  return runtime->Run(MarkForBootstrap(runtime->disk()));
}

bool PathExists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace

ClusterDirectory::ClusterDirectory(const std::string& path) : path_(MakeAbsolutePath(path)) {}

Result<ClusterDirectory> ClusterDirectory::FromConfigPath(const std::string& config_path, ClusterId cluster_id) {
  ClusterDirectory directory(fs::path(MakeAbsolutePath(config_path)).parent_path());
  const Result<ClientConfig> config = LoadClientConfig(directory.GetAdminConfigPath());
  if (!config.ok() || config->cluster_id == cluster_id) return directory;
  return MakeError(ErrorCode::kConflict, "{:?} is in the directory of another cluster; move it to one of its own",
                   config_path);
}

bool ClusterDirectory::IsInitialized() const {
  return PathExists(GetAdminConfigPath()) && PathExists(path_ + "/nodes");
}

Result<std::vector<std::string>> ClusterDirectory::ListNodes() const {
  if (!IsInitialized()) {
    return MakeError(ErrorCode::kNotFound, "{:?} is not a cluster directory: it lacks admin.toml or nodes/", path_);
  }
  std::vector<std::string> names;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ + "/nodes", error)) {
    if (const std::string name = entry.path().filename(); PathExists(GetNodeConfigPath(name))) names.push_back(name);
  }
  if (error) return MakeSystemError(error.value(), fmt::format("cannot list {:?}", path_ + "/nodes"));
  std::ranges::sort(names);
  return names;
}

Result<Settings> ClusterDirectory::LoadSettings() const {
  const std::string path = path_ + "/" + kSettingsFileName;
  return PathExists(path) ? LoadSharedSettings(path) : Settings();
}

Status ClusterDirectory::Initialize(std::vector<PlannedNode> nodes, const Settings& shared_settings) const {
  std::vector<NodeInfo> infos;
  for (PlannedNode& node : nodes) {
    node.info.id = NodeId(infos.size() + 1);
    infos.push_back(MakeNodeInfo(node));
  }
  ROWAN_RETURN_IF_ERROR(ValidateInitialNodes(infos));
  for (const std::string& entry :
       {GetAdminConfigPath(), path_ + "/nodes", path_ + "/tls", path_ + "/" + kSettingsFileName}) {
    if (!PathExists(entry)) continue;
    return MakeError(ErrorCode::kAlreadyExists, "cannot create a cluster in {:?}: {:?} exists", path_, entry);
  }
  // Of two concurrent calls, only one can create this directory.
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(path_, 0755));
  if (mkdir((path_ + "/nodes").c_str(), 0755) != 0) {
    return MakeSystemError(errno, fmt::format("cannot create a cluster in {:?}", path_));
  }

  ROWAN_ASSIGN_OR_RETURN(const auto runtime, PosixRuntime::Create({}));
  const ClusterId cluster_id(runtime->GetRandom() | 1);
  ROWAN_ASSIGN_OR_RETURN(const TlsCredentials credentials,
                         CreateCertificateAuthority(fmt::format("rowan-{:016x}", cluster_id), kAuthorityValidity));
  const TlsFiles tls = GetRelativeTlsFiles();
  const ClientConfig admin{
      .cluster_id = cluster_id,
      .tls = {path_ + "/" + tls.ca_certificate, path_ + "/" + tls.certificate, path_ + "/" + tls.private_key},
      .ca_private_key = path_ + "/tls/ca_private_key.pem"};
  const Authority authority{credentials, admin.ca_private_key};
  ROWAN_RETURN_IF_ERROR(WriteTlsFiles(authority, path_, "admin", Role::kAdmin));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(admin.ca_private_key, credentials.private_key_pem, 0600));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(
      path_ + "/" + kSettingsFileName,
      "# `rowan node add` gives these to new nodes.\n[settings]\n" + FormatSettings(shared_settings), 0644));

  const std::vector<GroupMember> catalog_members = SelectCatalogMembers(infos);
  for (const PlannedNode& node : nodes) {
    const bool runs_catalog = HasMember(catalog_members, node.info.id);
    ROWAN_RETURN_IF_ERROR(
        WriteNode(node, cluster_id, catalog_members, runs_catalog ? infos : std::vector<NodeInfo>(), authority));
    if (node.info.kind != NodeKind::kMeta) continue;
    ROWAN_RETURN_IF_ERROR(WriteBootstrapMarker(GetNodePath(node.info.name) + "/" + kDataDirectoryName));
  }
  return WriteAdminConfig(admin, infos, catalog_members);
}

Status ClusterDirectory::AddNode(const PlannedNode& node, ClusterId cluster_id, const Topology& topology,
                                 const Authority& authority) const {
  // The identity keeps a release that the cluster no longer supports from starting on the directory.
  const DirectoryIdentity identity{static_cast<uint32_t>(topology.feature_version.value()), cluster_id, node.info.id};
  const std::string data_path = GetNodePath(node.info.name) + "/" + kDataDirectoryName;
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(data_path, 0700));
  // Data that has outlasted its node's configuration must keep its own identity.
  if (std::error_code error; fs::is_empty(data_path, error)) {
    for (const char* name : kDirectoryIdentityPaths) {
      ROWAN_RETURN_IF_ERROR(WriteLocalFile(data_path + "/" + name, EncodeRecordFile(EncodeToString(identity)), 0644));
    }
  }
  return WriteNode(node, cluster_id, topology.groups.at(kCatalogGroup).members, {}, authority);
}

Status ClusterDirectory::ArchiveNode(const NodeInfo& node) const {
  if (!PathExists(GetNodeConfigPath(node.name))) return {};
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(path_ + "/removed", 0700));
  const std::string target = fmt::format("{}/removed/{}-{}", path_, node.name, node.id);
  if (rename(GetNodePath(node.name).c_str(), target.c_str()) == 0) return {};
  return MakeSystemError(errno, fmt::format("cannot move {:?} to {:?}", GetNodePath(node.name), target));
}

Status ClusterDirectory::UpdateAdminConfig(const Topology& topology) const {
  if (!IsInitialized()) return {};
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(GetAdminConfigPath()));
  std::vector<NodeInfo> nodes;
  for (const auto& [id, node] : topology.nodes) {
    if (node.state != NodeState::kRemoved) nodes.push_back(node);
  }
  return WriteAdminConfig(std::move(config), nodes, topology.groups.at(kCatalogGroup).members);
}

Status ClusterDirectory::WriteNode(const PlannedNode& node, ClusterId cluster_id,
                                   const std::vector<GroupMember>& catalog_members,
                                   const std::vector<NodeInfo>& initial_nodes, const Authority& authority) const {
  ServerConfig config{.node = {cluster_id, node.info, node.listen_address, catalog_members},
                      .tls = GetRelativeTlsFiles(),
                      .data_directory = kDataDirectoryName,
                      .pid_file = "pid"};
  config.node.meta.catalog.initial_nodes = initial_nodes;
  const fs::path settings_path = GetNodeSettingsPath(node.info.name);
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(settings_path.parent_path(), 0755));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(settings_path, FormatTopologyFile(node), 0644));
  const std::string node_path = GetNodePath(node.info.name);
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(node_path + "/" + kDataDirectoryName, 0700));
  ROWAN_RETURN_IF_ERROR(WriteTlsFiles(authority, node_path, node.info.name, Role::kServer));
  return WriteLocalFile(GetNodeConfigPath(node.info.name), FormatServerConfig(config, node.settings), 0644);
}

Status ClusterDirectory::WriteAdminConfig(ClientConfig config, const std::vector<NodeInfo>& nodes,
                                          const std::vector<GroupMember>& catalog_members) const {
  config.catalog = config.gateways = config.sites = {};
  for (const NodeInfo& node : nodes) {
    if (HasMember(catalog_members, node.id)) config.catalog.push_back({node.name, node.address});
    if (node.kind == NodeKind::kGateway) config.gateways.push_back({node.name, node.address});
    if (node.kind == NodeKind::kSite) config.sites.push_back({node.name, node.address});
  }
  // Relative paths keep the directory relocatable.
  for (std::string* path :
       {&config.tls.ca_certificate, &config.tls.certificate, &config.tls.private_key, &config.ca_private_key}) {
    if (path->starts_with(path_ + "/")) path->erase(0, path_.size() + 1);
  }
  return WriteLocalFile(GetAdminConfigPath(), FormatClientConfig(config), 0644);
}

}  // namespace rowan
