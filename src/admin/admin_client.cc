#include "admin/admin_client.h"

#include "rpc/schema/catalog.h"

namespace rowan {
namespace {

// Covers an election after the loss of the catalog's leader.
constexpr Duration kOpenTimeout = 4s;

std::vector<Address> ListAddresses(const std::vector<Endpoint>& endpoints) {
  std::vector<Address> addresses;
  std::ranges::transform(endpoints, std::back_inserter(addresses), &Endpoint::address);
  return addresses;
}

}  // namespace

Result<ClientConfig> LoadAdminConfig(const ConnectionOptions& options) {
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
  if (config.catalog.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "this command needs an administrator's configuration, but {} has no key \"catalog\"",
                     options.config_path);
  }
  return config;
}

Result<std::unique_ptr<AdminClient>> AdminClient::Open(const ConnectionOptions& options) {
  ROWAN_ASSIGN_OR_RETURN(auto admin, OpenAnyVersion(options));
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin->topology().feature_version, kMinFeatureVersion, "this command"));
  return admin;
}

Result<std::unique_ptr<AdminClient>> AdminClient::OpenAnyVersion(const ConnectionOptions& options) {
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadAdminConfig(options));
  ROWAN_ASSIGN_OR_RETURN(auto admin, Create(std::move(config)));
  ROWAN_RETURN_IF_ERROR(admin->RefreshTopology());
  return admin;
}

Result<std::unique_ptr<AdminClient>> AdminClient::Create(ClientConfig config) {
  ROWAN_ASSIGN_OR_RETURN(auto connection, ClusterConnection::Create(std::move(config)));
  return std::make_unique<AdminClient>(std::move(connection));
}

AdminClient::AdminClient(std::unique_ptr<ClusterConnection> connection)
    : connection_(std::move(connection)),
      groups_(*connection_->rpc_client, ListAddresses(connection_->config.catalog)) {}

Status AdminClient::RefreshTopology() {
  return DescribeCatalogOutage(runtime().Run(groups_.RefreshTopology(kOpenTimeout)));
}

Status AdminClient::DescribeCatalogOutage(const Status& error) const {
  if (!IsRetryable(error.code)) return error;
  std::vector<std::string> silent_servers;
  for (const Endpoint& endpoint : connection_->config.catalog) {
    if (connection_->rpc_client->GetLastReceiveTime(AddRouteKey(endpoint.address, kCatalogGroup.value())) !=
        TimePoint()) {
      continue;
    }
    silent_servers.push_back(fmt::format("{} ({})", endpoint.name, endpoint.address));
  }
  if (silent_servers.empty()) return MakeError(ErrorCode::kUnavailable, "the catalog is unavailable: {}", error);
  const bool is_down = silent_servers.size() == connection_->config.catalog.size();
  return MakeError(ErrorCode::kUnavailable, "{}: no answer from {}; start or reconnect them ({})",
                   is_down ? "the cluster is down or unreachable" : "the catalog has no quorum",
                   fmt::join(silent_servers, ", "), error);
}

std::vector<GroupId> AdminClient::ListShards() const {
  std::vector<GroupId> shards;
  for (const auto& [id, group] : topology().groups) {
    if (id != kCatalogGroup) shards.push_back(id);
  }
  return shards;
}

Result<NodeInfo> AdminClient::FindNode(const std::string& name) const {
  for (const auto& [id, node] : topology().nodes) {
    if (node.name == name && node.state != NodeState::kRemoved) return node;
  }
  return MakeError(ErrorCode::kNotFound, "node {:?} does not exist; `rowan status` lists the nodes", name);
}

Result<VolumeInfo> AdminClient::FindVolume(const std::string& name) {
  return IsClient() ? CallGateway(FindVolumeRequest{name}) : CallCatalog(LookUpVolumeRequest{.name = name});
}

// A client closes its client just after umount has returned.
Status AdminClient::CheckUnmounted(std::string_view subject, const std::function<Result<uint64_t>()>& count_sessions) {
  for (const TimePoint deadline = runtime().Now() + 1s;; runtime().Run(runtime().Sleep(50ms))) {
    ROWAN_ASSIGN_OR_RETURN(const uint64_t session_count, count_sessions());
    if (session_count == 0) return {};
    if (runtime().Now() >= deadline) {
      return MakeError(ErrorCode::kBusy, "{} is mounted (session count {}); unmount it first, or pass --force", subject,
                       session_count);
    }
  }
}

Result<ServerPool*> AdminClient::GetGatewayPool() {
  if (!gateway_pool_) {
    ROWAN_ASSIGN_OR_RETURN(gateway_pool_, connection_->ConnectPool({.io_timeout = kCallTimeout}));
  }
  return gateway_pool_.get();
}

}  // namespace rowan
