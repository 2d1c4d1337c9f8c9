// A command's connection to the cluster that --config names.
#pragma once

#include <memory>

#include "admin/connection_options.h"
#include "client/connection/server_pool.h"
#include "node/client_config.h"

namespace rowan {

// Fails with the remedy if neither --config nor ROWAN_CONFIG is set.
Result<ClientConfig> LoadClientConfig(const ConnectionOptions& options);

struct ClusterConnection {
  // Sends nothing yet. `state_directory`, if not empty, becomes the runtime's disk.
  static Result<std::unique_ptr<ClusterConnection>> Create(ClientConfig config,
                                                           const std::string& state_directory = {});

  // Connects to the gateways or sites of the configuration, which replace `options.servers`.
  Result<std::unique_ptr<ServerPool>> ConnectPool(ServerPoolOptions options) const;

  ClientConfig config;
  std::unique_ptr<PosixRuntime> runtime;
  std::unique_ptr<RpcClient> rpc_client;
};

// This machine's name, which identifies its sessions in messages.
std::string GetHostName();

}  // namespace rowan
