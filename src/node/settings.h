// The tunables that an administrator may set, in the table [settings] of a node or topology file, or with --set.
// docs/configuration.md lists them.
#pragma once

#include <string>
#include <vector>

#include "node/server_config.h"

namespace rowan {

// How many nodes share this node's machine, and therefore its memory.
inline constexpr char kMachineNodeCountKey[] = "machine_node_count";
inline constexpr char kStoreClassKey[] = "store.class";

// Settings of other roles are valid and have no effect, so that one table can serve a whole cluster.
void ReadSettings(const ConfigTable& table, ServerConfig& config);
// Checks the table as ReadSettings does, and returns its content.
Settings ReadRawSettings(const ConfigTable& table);

// Parses and checks KEY=VALUE assignments.
Result<Settings> ParseSettings(const std::vector<std::string>& assignments);
std::string FormatSettings(const Settings& settings);

}  // namespace rowan
