#include "gateway/term_poll.h"

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kPollTimeout = 100ms;
constexpr Duration kMinHedgeDelay = 1ms;

}  // namespace

TermPoll::TermPoll(NodeContext context, GroupId group, size_t& first_follower_index)
    : context_(context), group_(group), first_follower_index_(first_follower_index) {
  AskFollowers((followers_.size() + 1) / 2);
}

void TermPoll::AskFollowers(size_t count) {
  for (; asked_count_ < count; ++asked_count_) {
    const Address& address = followers_[(start_index_ + asked_count_) % followers_.size()];
    calls_.Spawn(PollFollower(context_.rpc_client.Call(address, GetTermRequest{group_}, kPollTimeout)));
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
  // A follower is late once it has taken twice as long as the leader.
  const TimePoint now = context_.runtime.Now();
  const TimePoint hedge_time = now + std::max(now - start_time_, kMinHedgeDelay);
  while (1 + std::ranges::count_if(expected_reports, is_reported) <= voter_count / 2) {
    if (asked_count_ == followers_.size()) {
      if (pending_count_ == 0) co_return false;
      co_await call_completed_.Wait();
    } else if (pending_count_ == 0 || !co_await WaitUntil(context_.runtime, call_completed_, hedge_time)) {
      first_follower_index_ = start_index_ + 1;
      AskFollowers(followers_.size());
    }
  }
  co_return true;
}

}  // namespace rowan
