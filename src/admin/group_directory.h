// The topology and the Raft groups of a cluster, for an administrator's process. Servers have ClusterView instead.
#pragma once

#include <map>

#include "admin/conditional_call.h"
#include "rpc/group_client.h"
#include "rpc/schema/catalog.h"

namespace rowan {

class GroupDirectory {
 public:
  // Long enough for several elections.
  static constexpr Duration kCallTimeout = 15s;

  // Until RefreshTopology, topology() is empty and only the catalog can be called.
  GroupDirectory(RpcClient& rpc_client, std::vector<Address> catalog_addresses);

  Task<Status> RefreshTopology(Duration timeout = kCallTimeout);
  const Topology& topology() const { return topology_; }

  // As GroupClient::Call, and a change is conditional. The message of an outage names `group`.
  template <typename Request>
  Task<Result<typename Request::Response>> CallGroup(GroupId group, Request request, Duration timeout = kCallTimeout) {
    auto result = co_await CallConditionally(
        rpc_client_.runtime(), topology_.feature_version, std::move(request),
        [this, group, timeout](const auto& message) { return GetGroupClient(group).Call(message, timeout); });
    if (!result.ok()) {
      co_return DescribeFailure(group, result.status());
    }
    co_return result;
  }

  // Calls `request.group`, and follows `request.volume` if that is moving to another shard.
  template <typename Request>
  Task<Result<typename Request::Response>> CallVolume(Request request) {
    Runtime& runtime = rpc_client_.runtime();
    const TimePoint deadline = runtime.Now() + kCallTimeout;
    while (true) {
      auto result = co_await CallGroup(request.group, request);
      if (result.code() != ErrorCode::kVolumeMoved || runtime.Now() >= deadline) {
        co_return result;
      }
      ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume,
                                co_await CallGroup(kCatalogGroup, LookUpVolumeRequest{request.volume}));
      if (std::exchange(request.group, volume.group) == volume.group) {
        co_await runtime.Sleep(kMovePollInterval);
      }
    }
  }

 private:
  static constexpr Duration kMovePollInterval = 50ms;

  GroupClient& GetGroupClient(GroupId group);
  static Status DescribeFailure(GroupId group, const Status& error);

  RpcClient& rpc_client_;
  Topology topology_;
  std::map<GroupId, GroupClient> group_clients_;
};

}  // namespace rowan
