#include "gateway/term_poll.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kPollTimeout = 100ms;

}  // namespace

TermPoll::TermPoll(NodeContext context, GroupId group) {
  for (const Address& address : context.cluster.GetGroupClient(group).ListFollowerAddresses()) {
    calls_.Spawn(PollFollower(context.rpc_client.Call(address, GetTermRequest{group}, kPollTimeout)));
    ++pending_count_;
  }
}

Task<> TermPoll::PollFollower(Task<Result<TermReport>> call) {
  if (const Result<TermReport> report = co_await call; report.ok()) reports_.push_back(*report);
  --pending_count_;
  call_completed_.NotifyAll();
}

Task<bool> TermPoll::WaitForMajority(const std::vector<TermReport>& expected_reports) {
  const auto is_reported = [&](const TermReport& expected) { return std::ranges::count(reports_, expected) > 0; };
  const ptrdiff_t voter_count = std::ssize(expected_reports) + 1;
  while (1 + std::ranges::count_if(expected_reports, is_reported) <= voter_count / 2) {
    if (pending_count_ == 0) co_return false;
    co_await call_completed_.Wait();
  }
  co_return true;
}

}  // namespace rowan
