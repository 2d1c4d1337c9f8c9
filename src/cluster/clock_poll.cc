#include "cluster/clock_poll.h"

#include <algorithm>

#include "rpc/schema/clock_poll.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kPollTimeout = 1s;

struct Poll {
  std::vector<WallTime> times;
  size_t pending_count = 0;
  WaitQueue call_ended;
};

Task<> ReadMemberClock(RpcClient& rpc_client, Address address, Poll& poll) {
  const Result<WallTime> time = co_await rpc_client.Call(address, GetWallTimeRequest{}, kPollTimeout);
  if (time.ok()) poll.times.push_back(*time);
  --poll.pending_count;
  poll.call_ended.NotifyAll();
}

}  // namespace

void ServeClockPolls(NodeContext context) {
  context.rpc_server.Register<GetWallTimeRequest>(
      [&runtime = context.runtime](const PeerIdentity&, GetWallTimeRequest) -> Task<Result<WallTime>> {
        co_return runtime.GetWallTime();
      });
}

Task<Result<ClockRange>> PollClocks(NodeContext context, GroupId group) {
  const auto& groups = context.cluster.topology().groups;
  const auto found = groups.find(group);
  if (found == groups.end()) co_return MakeError(ErrorCode::kUnavailable, "the members of group {} are unknown", group);
  const size_t majority_count = found->second.members.size() / 2 + 1;
  Poll poll;
  TaskGroup calls;
  for (const GroupMember& member : found->second.members) {
    if (member.node == context.cluster.self().id) {
      poll.times.push_back(context.runtime.GetWallTime());
    } else {
      ++poll.pending_count;
      calls.Spawn(ReadMemberClock(context.rpc_client, AddRouteKey(member.address, group.value()), poll));
    }
  }
  while (poll.times.size() < majority_count && poll.pending_count > 0) co_await poll.call_ended.Wait();
  if (poll.times.size() < majority_count) {
    co_return MakeError(ErrorCode::kUnavailable, "only {} members of group {} have reported their wall time",
                        poll.times.size(), group);
  }
  const auto [earliest, latest] = std::ranges::minmax(poll.times);
  co_return ClockRange{earliest, latest};
}

Task<WallTime> GetDeletionTime(NodeContext context, GroupId group) {
  const Result<ClockRange> clocks = co_await PollClocks(context, group);
  co_return clocks.ok() ? clocks->latest : context.runtime.GetWallTime();
}

}  // namespace rowan
