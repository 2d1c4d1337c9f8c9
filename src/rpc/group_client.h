// Calls the leader of one Raft group, wherever it is.
#pragma once

#include <vector>

#include "rpc/rpc_client.h"
#include "rpc/schema/group_status.h"

namespace rowan {

class GroupClient {
 public:
  GroupClient(RpcClient& rpc_client, std::vector<Address> members);

  void SetMembers(std::vector<Address> members);

  // Follows redirects and retries, also after an unknown outcome, so the request must be safe to repeat. When `timeout`
  // passes it returns kOutcomeUnknown if any attempt may have had an effect, and otherwise kUnavailable.
  // `has_lost_attempt`, if not null, is set when the outcome of any attempt was unknown.
  template <typename Request>
  Task<Result<typename Request::Response>> Call(const Request& request, Duration timeout,
                                                bool* has_lost_attempt = nullptr) {
    return RpcClient::DecodeResponse<typename Request::Response>(
        CallLeader(Request::kMethod, EncodeToBuffers(request), timeout, has_lost_attempt));
  }

 private:
  Task<Result<Buffer>> CallLeader(Method method, BufferList request, Duration timeout, bool* has_lost_attempt);
  // Chooses the next member to try after `failed_address` answered `error`.
  void HandleFailure(const Address& failed_address, const Status& error);

  RpcClient& rpc_client_;
  std::vector<Address> members_;
  Address leader_;
  size_t next_member_index_ = 0;
  // A member that did not answer is not tried on another's word until it has been heard from again.
  Address silent_address_;
  TimePoint silent_since_;
};

}  // namespace rowan
