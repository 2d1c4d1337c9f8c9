#include "admin/connection.h"

#include <sys/utsname.h>

namespace rowan {

Result<ClientConfig> LoadClientConfig(const ConnectionOptions& options) {
  if (options.config_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "no cluster configuration: pass --config FILE or set ROWAN_CONFIG, for example to the admin.toml "
                     "that `rowan cluster up` writes");
  }
  Result<ClientConfig> config = LoadClientConfig(options.config_path);
  if (config.ok() || config.code() == ErrorCode::kNotFound) return config;
  return MakeError(config.code(), "{}; --config takes an admin.toml or a client.toml", config.status());
}

Result<std::unique_ptr<ClusterConnection>> ClusterConnection::Create(ClientConfig config,
                                                                     const std::string& state_directory) {
  auto connection = std::make_unique<ClusterConnection>(std::move(config));
  ROWAN_ASSIGN_OR_RETURN(connection->runtime,
                         PosixRuntime::Create({.data_directory = state_directory, .tls = connection->config.tls}));
  connection->rpc_client =
      std::make_unique<RpcClient>(*connection->runtime, RpcClientOptions{.host_name = GetHostName()});
  return connection;
}

Result<std::unique_ptr<ServerPool>> ClusterConnection::ConnectPool(ServerPoolOptions options) const {
  const bool is_site = options.kind == NodeKind::kSite;
  options.servers = is_site ? config.sites : config.gateways;
  options.other_servers = is_site ? config.gateways : config.sites;
  if (options.servers.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the configuration lists no {}", is_site ? "sites" : "gateways");
  }
  auto pool = std::make_unique<ServerPool>(*rpc_client, std::move(options));
  ROWAN_RETURN_IF_ERROR(runtime->Run(pool->Connect()));
  return pool;
}

std::string GetHostName() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

}  // namespace rowan
