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
  // See PosixRuntime::SetBatchDelay. At moderate load, 1 ms halves the CPU time per operation but triples the latency,
  // so it is off. Set it where servers share their cores with other work (journal/small-operations.md).
  Duration batch_delay{};
  Address http_address;  // If empty, the node serves no HTTP.
};

Result<ServerConfig> LoadServerConfig(const std::string& path);
// Writes identity, addresses and paths from `config`. All tunables come from `settings`.
std::string FormatServerConfig(const ServerConfig& config, const Settings& settings);

}  // namespace rowan
