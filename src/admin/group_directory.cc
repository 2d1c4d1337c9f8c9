#include "admin/group_directory.h"

#include "catalog/state/names.h"
#include "cluster/topology_change.h"

namespace rowan {

GroupDirectory::GroupDirectory(RpcClient& rpc_client, std::vector<Address> catalog_addresses)
    : rpc_client_(rpc_client) {
  GetGroupClient(kCatalogGroup).SetMembers(std::move(catalog_addresses));
}

Task<Status> GroupDirectory::RefreshTopology(Duration timeout) {
  ROWAN_CO_ASSIGN_OR_RETURN(topology_, co_await GetGroupClient(kCatalogGroup).Call(GetTopologyRequest{}, timeout));
  rpc_client_.SetPeerDirectory(CreatePeerDirectory(topology_));
  for (const auto& [id, group] : topology_.groups) {
    std::vector<Address> addresses;
    for (const GroupMember& member : group.members) {
      addresses.push_back(member.address);
    }
    GetGroupClient(id).SetMembers(std::move(addresses));
  }
  co_return Status();
}

GroupClient& GroupDirectory::GetGroupClient(GroupId group) {
  return group_clients_.try_emplace(group, rpc_client_, group, std::vector<Address>()).first->second;
}

Status GroupDirectory::DescribeFailure(GroupId group, const Status& error) {
  if (!IsRetryable(error.code)) {
    return error;
  }
  return MakeError(error.code, "{} is unavailable{}: {}", GetGroupName(group),
                   error.code == ErrorCode::kOutcomeUnknown ? ", and the request may still take effect" : "", error);
}

}  // namespace rowan
