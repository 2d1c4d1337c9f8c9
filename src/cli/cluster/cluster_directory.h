// The directory that `cluster up` and `cluster init` create:
//
//   admin.toml, tls/               the administrator's configuration and keys, including the CA key
//   nodes/NAME/{node.toml, tls/}   all that one node needs; `data/`, `pid` and `log` are beside them
//   settings.toml                  the settings that all nodes share, for those that are added later
//   node-settings/NAME.toml        a topology file of one node, which stays here when nodes/NAME moves to its machine
//
// admin.toml is written last, so a directory that has it is complete.
#pragma once

#include <string>
#include <vector>

#include "cli/access/authority.h"
#include "node/topology_file.h"

namespace rowan {

class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::string& path);
  // The directory that holds an administrator's configuration file. Fails if its admin.toml, and so its nodes, belong
  // to a cluster other than `cluster_id`.
  static Result<ClusterDirectory> FromConfigPath(const std::string& config_path, ClusterId cluster_id);

  const std::string& path() const { return path_; }
  std::string GetAdminConfigPath() const { return path_ + "/admin.toml"; }
  std::string GetNodePath(const std::string& name) const { return path_ + "/nodes/" + name; }
  std::string GetNodeConfigPath(const std::string& name) const { return GetNodePath(name) + "/node.toml"; }
  std::string GetPidPath(const std::string& name) const { return GetNodePath(name) + "/pid"; }
  std::string GetLogPath(const std::string& name) const { return GetNodePath(name) + "/log"; }
  std::string GetNodeSettingsPath(const std::string& name) const { return path_ + "/node-settings/" + name + ".toml"; }

  bool IsInitialized() const;
  // Sorted. kNotFound unless the directory is initialized.
  Result<std::vector<std::string>> ListNodes() const;
  // Empty without a settings.toml.
  Result<Settings> LoadSettings() const;

  // Creates a new cluster's CA, configurations and bootstrap markers. Writes nothing if `nodes` is no valid cluster.
  Status Initialize(std::vector<PlannedNode> nodes, const Settings& shared_settings) const;
  // Writes the directory of a node that joins a running cluster, or has lost its directory.
  Status AddNode(const PlannedNode& node, ClusterId cluster_id, const Topology& topology,
                 const Authority& authority) const;
  // Moves a node's directory, with its data, to removed/NAME-ID, where `cluster up` does not start it.
  Status ArchiveNode(const NodeInfo& node) const;
  // Rewrites the server lists in admin.toml, if the directory is initialized.
  Status UpdateAdminConfig(const Topology& topology) const;

 private:
  Status WriteNode(const PlannedNode& node, ClusterId cluster_id, const std::vector<GroupMember>& catalog_members,
                   const std::vector<NodeInfo>& initial_nodes, const Authority& authority) const;
  Status WriteAdminConfig(ClientConfig config, const std::vector<NodeInfo>& nodes,
                          const std::vector<GroupMember>& catalog_members) const;

  std::string path_;
};

}  // namespace rowan
