#include "rpc/group_client.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "rpc/schema/relay.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kMinProbeInterval = 100ms;
constexpr Duration kMaxProbeInterval = 1s;
// A leader that runs answers a ping before this much silence.
constexpr Duration kSuspiciousSilence = 200ms;
constexpr Duration kSuccessorPollInterval = 40ms;

bool IsRoutingError(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown ||
         code == ErrorCode::kOverloaded;
}

}  // namespace

GroupClient::GroupClient(RpcClient& rpc_client, GroupId group, std::vector<Address> members)
    : rpc_client_(rpc_client), group_(group) {
  SetMembers(std::move(members));
}

void GroupClient::SetMembers(std::vector<Address> members) {
  members_ = std::move(members);
  if (std::ranges::count(members_, route_.leader) == 0) route_ = {members_.empty() ? Address() : members_.front()};
}

Task<Result<Buffer>> GroupClient::CallLeader(EncodedRequest request, Duration timeout, bool* has_lost_attempt) {
  Runtime& runtime = rpc_client_.runtime();
  const TimePoint deadline = runtime.Now() + timeout;
  Backoff backoff(runtime, 4ms, 50ms);
  Status error = MakeError(ErrorCode::kUnavailable, "no member is known");
  bool is_outcome_unknown = false;
  bool is_error_from_leader = false;
  ++call_count_;
  const absl::Cleanup end_call = [this] {
    if (--call_count_ == 0) successor_watch_.Cancel();
  };
  if (successor_watch_.size() == 0) successor_watch_.Spawn(WatchForSuccessor());
  for (size_t attempt = 0; runtime.Now() < deadline; ++attempt) {
    if (const Route route = route_; !route.leader.empty()) {
      const TimePoint send_time = runtime.Now();
      const Duration remaining = deadline - send_time;
      Task<Result<Buffer>> call =
          route.relay.empty()
              ? rpc_client_.CallEncoded(GetLoopAddress(route.leader), request, remaining, kSilenceTimeout)
              : rpc_client_.Call(GetLoopAddress(route.relay),
                                 RelayRequest{group_, route.leader, request.method.id, request.body, remaining},
                                 remaining, kSilenceTimeout);
      Result<Buffer> response = co_await call;
      if (response.ok() || !IsRoutingError(response.code())) co_return response;
      // An attempt that the deadline cut short says less about the cause than the one before it. So does a redirect or
      // an unreachable member after the leader's own refusal.
      const bool is_from_leader = response.code() != ErrorCode::kNotLeader &&
                                  rpc_client_.GetLastReceiveTime(GetLoopAddress(route.GetFirstHop())) > send_time;
      if (attempt == 0 || (runtime.Now() < deadline && (is_from_leader || !is_error_from_leader))) {
        error = response.status();
        is_error_from_leader = is_from_leader;
      }
      is_outcome_unknown |= response.code() == ErrorCode::kOutcomeUnknown;
      if (has_lost_attempt != nullptr) *has_lost_attempt = is_outcome_unknown;
      if (response.code() != ErrorCode::kOverloaded) HandleFailure(route, response.status());
    }
    // The first retry usually follows a redirect, and needs no delay.
    if (attempt > 0) co_await backoff.Wait();
  }
  co_return MakeError(is_outcome_unknown ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
                      "no leader answered {} within {:.3g} s (last error: {})", request.method.name,
                      ConvertToSeconds(timeout), error);
}

void GroupClient::HandleFailure(const Route& failed_route, const Status& error) {
  const TimePoint now = rpc_client_.runtime().Now();
  const Address& first_hop = failed_route.GetFirstHop();
  if (error.code != ErrorCode::kNotLeader &&
      now - rpc_client_.GetLastReceiveTime(GetLoopAddress(first_hop)) >= kSilenceTimeout &&
      failure_times_.insert_or_assign(first_hop, now).second) {
    tasks_.Spawn(MonitorUnreachableMember(first_hop));
  }
  if (failed_route != route_) return;  // A concurrent call has already moved on.
  if (error.leader_address) {
    route_ = {*error.leader_address, IsUnreachable(*error.leader_address) ? first_hop : Address()};
  } else {
    route_ = {ChooseNextMember(first_hop)};
  }
}

std::vector<Address> GroupClient::ListFollowerAddresses() const {
  std::vector<Address> addresses;
  for (const Address& member : members_) {
    if (member != route_.leader && !IsUnreachable(member)) addresses.push_back(GetLoopAddress(member));
  }
  return addresses;
}

Address GroupClient::ChooseNextMember(const Address& failed_member) {
  for (size_t count = 0; !members_.empty(); ++count) {
    const Address& candidate = members_[next_member_index_++ % members_.size()];
    if ((candidate != failed_member && !IsUnreachable(candidate)) || count == members_.size()) return candidate;
  }
  return {};
}

bool GroupClient::IsUnreachable(const Address& member) const {
  const auto found = failure_times_.find(member);
  return found != failure_times_.end() && rpc_client_.GetLastReceiveTime(GetLoopAddress(member)) < found->second;
}

Task<> GroupClient::WatchForSuccessor() {
  Runtime& runtime = rpc_client_.runtime();
  TaskGroup polls;
  for (Duration delay = kSuspiciousSilence;;) {
    co_await runtime.Sleep(delay);
    const TimePoint receive_time = rpc_client_.GetLastReceiveTime(GetLoopAddress(route_.GetFirstHop()));
    delay = receive_time + kSuspiciousSilence - runtime.Now();
    if (delay > Duration::zero()) continue;
    delay = kSuccessorPollInterval;
    for (const Address& member : members_) {
      if (member != route_.leader && !IsUnreachable(member)) polls.Spawn(SwitchIfLeader(member));
    }
  }
}

Task<> GroupClient::SwitchIfLeader(Address member) {
  const Route route = route_;
  const Result<bool> is_leader =
      co_await rpc_client_.Call(GetLoopAddress(member), IsLeaderRequest{group_}, kSilenceTimeout);
  if (!is_leader.ok() || !*is_leader || route != route_) co_return;
  route_ = {std::move(member)};
  rpc_client_.AbandonCalls(GetLoopAddress(route.GetFirstHop()));
}

Task<> GroupClient::MonitorUnreachableMember(Address member) {
  Backoff backoff(rpc_client_.runtime(), kMinProbeInterval, kMaxProbeInterval);
  while (member == route_.leader || std::ranges::count(members_, member) > 0) {
    co_await backoff.Wait();
    std::ignore = co_await rpc_client_.Call(GetLoopAddress(member), ProbeRequest{}, kSilenceTimeout);
    if (!IsUnreachable(member)) break;
    for (const Address& other : members_) {
      if (!IsUnreachable(other)) rpc_client_.Send(GetLoopAddress(other), UnreachableReport{group_, member});
    }
  }
  failure_times_.erase(member);
  if (route_.leader == member) route_.relay.clear();
}

}  // namespace rowan
