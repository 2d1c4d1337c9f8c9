// Calls the leader of one Raft group, wherever it is.
//
// A member that has not answered counts as unreachable until a background probe gets through. If the other members
// name it as their leader, calls go through one of them (rpc/schema/relay.h).
#pragma once

#include <map>
#include <vector>

#include "rpc/rpc_client.h"
#include "rpc/schema/group_status.h"

namespace rowan {

class GroupClient {
 public:
  // Below the election timeout, so that the search for a paused leader's successor has begun when it is elected.
  static constexpr Duration kSilenceTimeout = 400ms;

  GroupClient(RpcClient& rpc_client, GroupId group, std::vector<Address> members);

  void SetMembers(std::vector<Address> members);
  // The address of the event loop that runs this group on `member`.
  Address GetLoopAddress(const Address& member) const { return AddRouteKey(member, group_.value()); }
  // The loop addresses of the reachable members other than the presumed leader.
  std::vector<Address> ListFollowerAddresses() const;
  // As the presumed leader last announced it. Zero while calls are relayed.
  Duration GetQueueingDelay() const {
    return route_.relay.empty() ? rpc_client_.GetQueueingDelay(GetLoopAddress(route_.leader)) : Duration();
  }
  double GetLeaderUtilization() const {
    return route_.relay.empty() ? rpc_client_.GetServerUtilization(GetLoopAddress(route_.leader)) : 0;
  }

  // Follows redirects and retries, also after an unknown outcome, so the request must be safe to repeat. When `timeout`
  // passes it returns kOutcomeUnknown if any attempt may have had an effect, and otherwise kUnavailable.
  // `has_lost_attempt`, if not null, is set when the outcome of any attempt was unknown.
  template <typename Request>
  Task<Result<typename Request::Response>> Call(const Request& request, Duration timeout,
                                                bool* has_lost_attempt = nullptr) {
    return RpcClient::DecodeResponse<typename Request::Response>(
        CallLeader(rpc_client_.EncodeRequest(request), timeout, has_lost_attempt));
  }

 private:
  struct Route {
    Address leader;
    Address relay;  // Empty for a direct call.

    const Address& GetFirstHop() const { return relay.empty() ? leader : relay; }
    bool operator==(const Route&) const = default;
  };

  Task<Result<Buffer>> CallLeader(EncodedRequest request, Duration timeout, bool* has_lost_attempt);
  // Chooses the next route after an attempt on `failed_route` ended with `error`.
  void HandleFailure(const Route& failed_route, const Status& error);
  // Round robin. It returns `failed_member` or an unreachable member only if there is no other.
  Address ChooseNextMember(const Address& failed_member);
  bool IsUnreachable(const Address& member) const;
  // Probes `member`, and reports it to the others, until it answers.
  Task<> MonitorUnreachableMember(Address member);
  // While calls wait for a silent leader, asks the other members whether one has succeeded it. A leader that runs in
  // short bursts never reaches kSilenceTimeout.
  Task<> WatchForSuccessor();
  Task<> SwitchIfLeader(Address member);

  RpcClient& rpc_client_;
  const GroupId group_;
  std::vector<Address> members_;
  Route route_;
  size_t next_member_index_ = 0;
  // The members that MonitorUnreachableMember runs for, with the time of their last failure.
  std::map<Address, TimePoint> failure_times_;
  size_t call_count_ = 0;
  TaskGroup successor_watch_;
  TaskGroup tasks_;
};

}  // namespace rowan
