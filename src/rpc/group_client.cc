#include "rpc/group_client.h"

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {
namespace {

// Below the election timeout, so that the search for a paused leader's successor has begun when it is elected.
constexpr Duration kSilenceTimeout = 400ms;
constexpr Duration kSilentMemberPenalty = 1500ms;

bool IsRoutingError(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown;
}

}  // namespace

GroupClient::GroupClient(RpcClient& rpc_client, std::vector<Address> members) : rpc_client_(rpc_client) {
  SetMembers(std::move(members));
}

void GroupClient::SetMembers(std::vector<Address> members) {
  members_ = std::move(members);
  if (std::ranges::find(members_, leader_) == members_.end()) leader_ = members_.empty() ? Address() : members_.front();
}

Task<Result<Buffer>> GroupClient::CallLeader(Method method, BufferList request, Duration timeout,
                                             bool* has_lost_attempt) {
  Runtime& runtime = rpc_client_.runtime();
  const TimePoint deadline = runtime.Now() + timeout;
  Backoff backoff(runtime, 4ms, 50ms);
  Status error = MakeError(ErrorCode::kUnavailable, "no member is known");
  bool is_outcome_unknown = false;
  for (size_t attempt = 0; runtime.Now() < deadline; ++attempt) {
    if (const Address address = leader_; !address.empty()) {
      Result<Buffer> response =
          co_await rpc_client_.CallEncoded(address, method, request, deadline - runtime.Now(), kSilenceTimeout);
      if (response.ok() || !IsRoutingError(response.code())) co_return response;
      // An attempt that the deadline cut short says less about the cause than the one before it.
      if (attempt == 0 || runtime.Now() < deadline) error = response.status();
      is_outcome_unknown |= response.code() == ErrorCode::kOutcomeUnknown;
      if (has_lost_attempt != nullptr) *has_lost_attempt = is_outcome_unknown;
      HandleFailure(address, response.status());
    }
    // The first retry usually follows a redirect, and needs no delay.
    if (attempt > 0) co_await backoff.Wait();
  }
  co_return MakeError(is_outcome_unknown ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
                      "no leader answered {} within {:.3g} s (last error: {})", method.name, ConvertToSeconds(timeout),
                      error);
}

void GroupClient::HandleFailure(const Address& failed_address, const Status& error) {
  const TimePoint now = rpc_client_.runtime().Now();
  if (error.code != ErrorCode::kNotLeader && now - rpc_client_.GetLastReceiveTime(failed_address) >= kSilenceTimeout) {
    silent_address_ = failed_address;
    silent_since_ = now;
  }
  if (failed_address != leader_) return;  // A concurrent call has already moved on.

  const auto is_silent = [&](const Address& address) {
    return address == silent_address_ && now - silent_since_ < kSilentMemberPenalty &&
           rpc_client_.GetLastReceiveTime(address) < silent_since_;
  };
  if (error.leader_address && !is_silent(*error.leader_address)) {
    leader_ = *error.leader_address;
    return;
  }
  for (size_t count = 0; count < members_.size(); ++count) {
    const Address& candidate = members_[next_member_index_++ % members_.size()];
    if (candidate != failed_address && !is_silent(candidate)) {
      leader_ = candidate;
      return;
    }
  }
}

}  // namespace rowan
