#include "gateway/recall_relay.h"

namespace rowan {
namespace {

constexpr Duration kCallTimeout = kMaxRecallWait + 1s;
constexpr BatcherOptions kWatchOptions{
    .max_in_flight = 1024, .max_batch_cost = 16 * kMaxRecallsPerNotice, .timeout = kCallTimeout, .min_interval = 5ms};

}  // namespace

RecallRelay::RecallRelay(NodeContext context, GroupId group)
    : context_(context),
      group_(group),
      watches_(context.runtime, kWatchOptions, std::bind_front(&RecallRelay::SendWatches, this)) {}

Task<Result<RecallNotice>> RecallRelay::ForwardWatch(WatchRecallsRequest watch) {
  const size_t recall_count = watch.known_recalls.size();
  if (recall_count > kMaxRecallsPerNotice) {
    co_return MakeError(ErrorCode::kTooLarge, "{} known recalls exceed {}", recall_count, kMaxRecallsPerNotice);
  }
  co_return co_await watches_.Submit(std::move(watch), 1 + recall_count);
}

Task<Result<RecallState>> RecallRelay::ForwardRecall(RecallRequest recall) {
  const RecallFromShardRequest request{group_, recall};
  co_return co_await context_.cluster.GetGroupClient(group_).Call(request, kCallTimeout);
}

Task<Result<bool>> RecallRelay::ForwardLockWait(WaitForLockRequest wait) {
  // A leader of release 0.4 would refuse it as it refuses any request during its start, until the timeout.
  ROWAN_CO_RETURN_IF_ERROR(
      CheckFeatureVersion(context_.cluster.topology().feature_version, kFeatureVersion5, "a queue of lock waiters"));
  const WaitForShardLockRequest request{group_, wait};
  co_return co_await context_.cluster.GetGroupClient(group_).Call(request, kMaxLockWait + 1s);
}

Task<Result<std::vector<Result<RecallNotice>>>> RecallRelay::SendWatches(std::vector<WatchRecallsRequest> watches,
                                                                         Duration timeout) {
  const WatchShardRecallsRequest request{group_, std::move(watches)};
  co_return co_await context_.cluster.GetGroupClient(group_).Call(request, timeout);
}

}  // namespace rowan
