#include "meta/snapshots/merge_space.h"

#include "base/quantities.h"
#include "cluster/topology_change.h"
#include "rpc/schema/move_space.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kPollTimeout = 500ms;

Task<Result<uint64_t>> SumPages(Runtime& runtime, Shard& shard,
                                std::function<volume::SizePage(ShardState&, const std::string& cursor)> measure) {
  uint64_t byte_count = 0;
  for (std::string cursor;; co_await runtime.Yield()) {
    const auto measure_page = [&](ShardState& state) { return measure(state, cursor); };
    ROWAN_CO_ASSIGN_OR_RETURN(volume::SizePage page, co_await shard.RunScan(measure_page));
    byte_count += page.byte_count;
    if (page.next_cursor.empty()) co_return byte_count;
    cursor = std::move(page.next_cursor);
  }
}

}  // namespace

Task<Result<uint64_t>> EstimateCommitBytes(NodeContext context, Shard& shard, VolumeId volume, BranchTag tag) {
  return SumPages(context.runtime, shard, [=](ShardState& state, const std::string& cursor) {
    return state.transactions().MeasureCommit(volume, tag, cursor);
  });
}

Task<Result<uint64_t>> EstimateRevertBytes(NodeContext context, Shard& shard, VolumeId volume, Version target) {
  return SumPages(context.runtime, shard, [=](ShardState& state, const std::string& cursor) {
    return state.backups().MeasureRevert(volume, target, cursor);
  });
}

Task<bool> HasRoomForMerge(NodeContext context, GroupId group, uint64_t byte_count) {
  if (byte_count < kMinLargeMergeBytes) co_return true;
  std::vector<Task<Result<uint64_t>>> polls;
  for (const Address& address : GetMemberAddresses(context.cluster.topology(), group)) {
    polls.push_back(context.rpc_client.Call(address, GetAvailableDiskBytesRequest{}, kPollTimeout));
  }
  size_t answer_count = 0;
  size_t short_count = 0;
  for (const Result<uint64_t>& available_bytes : co_await RunAll(std::move(polls))) {
    answer_count += available_bytes.ok();
    short_count += available_bytes.ok() && *available_bytes < byte_count;
  }
  co_return short_count == 0 || 2 * short_count < answer_count;
}

Task<Status> CheckRevertSpace(NodeContext context, Shard& shard, RevertVolumeCommand command) {
  const auto find_target = [&](ShardState& state) { return state.backups().FindRevertTarget(command); };
  ROWAN_CO_ASSIGN_OR_RETURN(const Version target, co_await shard.RunScan(find_target));
  if (!target) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                            co_await EstimateRevertBytes(context, shard, command.volume, target));
  if (co_await HasRoomForMerge(context, shard.group().id(), byte_count)) co_return Status();
  co_return MakeError(ErrorCode::kNoSpace,
                      "the revert needs {} on the meta servers' disks, which lack that room; free space there, or use "
                      "`rowan volume clone` of the snapshot",
                      FormatSize(byte_count));
}

}  // namespace rowan
