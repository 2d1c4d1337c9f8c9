// node.toml, the file that `rowan serve` runs from.
#pragma once

#include <string>

#include "base/log.h"
#include "node/config_file.h"
#include "node/node.h"
#include "runtime/posix_runtime.h"

namespace rowan {

struct ServerConfig {
  NodeConfig node;
  TlsFiles tls;
  std::string data_directory;
  std::string pid_file;  // May be empty.
  LogLevel log_level = LogLevel::kInfo;
  bool has_json_logs = false;
  bool is_polling_enabled = true;
  Address http_address;  // If empty, the node serves no HTTP.
};

Result<ServerConfig> LoadServerConfig(const std::string& path);
// Writes identity, addresses and paths from `config`. All tunables come from `settings`.
std::string FormatServerConfig(const ServerConfig& config, const Settings& settings);

}  // namespace rowan
