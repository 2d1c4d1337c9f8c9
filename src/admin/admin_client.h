// An administrator's blocking calls to the catalog and the shards.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "admin/connection.h"
#include "admin/group_directory.h"
#include "catalog/state/names.h"
#include "client/read/view_reader.h"
#include "rpc/schema/request_id.h"
#include "rpc/schema/topology.h"

namespace rowan {

// Refuses a configuration that does not name the catalog.
Result<ClientConfig> LoadAdminConfig(const ConnectionOptions& options);

class AdminClient {
 public:
  static constexpr Duration kCallTimeout = GroupDirectory::kCallTimeout;

  // Fetches the topology, so it fails within a few seconds if the cluster is down.
  static Result<std::unique_ptr<AdminClient>> Open(const ConnectionOptions& options);
  // The same, but it also accepts a cluster of Rowan 0.4 whose own upgrade has not been confirmed.
  static Result<std::unique_ptr<AdminClient>> OpenAnyVersion(const ConnectionOptions& options);
  // Sends nothing yet; topology() is empty until RefreshTopology.
  static Result<std::unique_ptr<AdminClient>> Create(ClientConfig config);
  explicit AdminClient(std::unique_ptr<ClusterConnection> connection);

  bool IsClient() const { return connection_->config.catalog.empty(); }
  Status RefreshTopology();
  const Topology& topology() const { return groups_.topology(); }
  GroupDirectory& groups() { return groups_; }
  ClusterConnection& connection() { return *connection_; }
  PosixRuntime& runtime() { return *connection_->runtime; }
  RequestId CreateRequestId() { return MakeRequestId(runtime()); }

  template <typename Request>
  Result<typename Request::Response> CallCatalog(const Request& request, Duration timeout = kCallTimeout) {
    return runtime().Run(CallGroup(kCatalogGroup, request, timeout));
  }
  template <typename Request>
  Result<typename Request::Response> CallShard(const Request& request, Duration timeout = kCallTimeout) {
    return runtime().Run(CallGroup(request.group, request, timeout));
  }
  template <typename Request>
  Task<Result<typename Request::Response>> CallGroup(GroupId group, Request request, Duration timeout = kCallTimeout) {
    return groups_.CallGroup(group, std::move(request), timeout);
  }
  // As CallShard, and follows `request.volume` to another shard.
  template <typename Request>
  Result<typename Request::Response> CallVolume(const Request& request) {
    return runtime().Run(groups_.CallVolume(request));
  }
  template <typename Request>
  Result<typename Request::Response> CallGateway(const Request& request) {
    ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, GetGatewayPool());
    return runtime().Run(pool->Call(request));
  }

  std::vector<GroupId> ListShards() const;
  Result<NodeInfo> FindNode(const std::string& name) const;
  Result<VolumeInfo> FindVolume(const std::string& name);

  // kBusy unless `count_sessions` reaches 0 within a second. `subject` names the volume or channel.
  Status CheckUnmounted(std::string_view subject, const std::function<Result<uint64_t>()>& count_sessions);

  // Asks a gateway about the live volume.
  template <typename TypedQuery>
  Result<typename TypedQuery::Answer> RunVolumeQuery(const VolumeInfo& volume, TypedQuery query) {
    ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, GetGatewayPool());
    ViewReader reader(*pool, {.volume = volume.id});
    return runtime().Run(reader.RunQuery(std::move(query)));
  }
  Result<ServerPool*> GetGatewayPool();

 private:
  Status DescribeCatalogOutage(const Status& error) const;

  std::unique_ptr<ClusterConnection> connection_;
  GroupDirectory groups_;
  std::unique_ptr<ServerPool> gateway_pool_;
};

}  // namespace rowan
