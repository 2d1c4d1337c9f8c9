#include "meta/moves/target_space_monitor.h"

#include "base/legacy_errors.h"
#include "base/quantities.h"
#include "cluster/topology_change.h"
#include "rpc/schema/move_space.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kPollTimeout = 2s;
// A compaction or another program may need the space only briefly.
constexpr Duration kMaxShortageDuration = 15s;
// For the log, the unflushed records and the shard's other volumes.
constexpr uint64_t kMinAvailableBytes = 64 * kMiB;
// The key-value store rewrites what it has received before it frees the old files, also in order to delete it.
constexpr uint64_t kMaxRewrittenBytes = 1 * kGiB;

}  // namespace

TargetSpaceMonitor::TargetSpaceMonitor(NodeContext context, GroupId target) : context_(context) {
  for (const Address& address : GetMemberAddresses(context.cluster.topology(), target)) {
    tasks_.Spawn(PollMember(address));
  }
}

Task<> TargetSpaceMonitor::PollMember(Address address) {
  while (true) {
    const Result<uint64_t> byte_count =
        co_await context_.rpc_client.Call(address, GetAvailableDiskBytesRequest{}, kPollTimeout);
    if (byte_count.ok()) available_bytes_[address] = *byte_count;
    // After a timeout the member may only be busy, so its last answer still counts.
    if (byte_count.code() == ErrorCode::kUnavailable) available_bytes_.erase(address);
    co_await context_.runtime.Sleep(byte_count.ok() ? kPollInterval : 10 * kPollInterval);
  }
}

Task<Status> TargetSpaceMonitor::WaitForSpace(uint64_t byte_count) {
  copied_bytes_ += byte_count;
  const TimePoint deadline = context_.runtime.Now() + kMaxShortageDuration;
  while (!CheckSpace().ok() && context_.runtime.Now() < deadline) co_await context_.runtime.Sleep(kPollInterval);
  co_return CheckSpace();
}

Status TargetSpaceMonitor::CheckSpace() const {
  const uint64_t required_bytes = kMinAvailableBytes + std::min(copied_bytes_, kMaxRewrittenBytes);
  for (const auto& [address, available_bytes] : available_bytes_) {
    if (available_bytes >= required_bytes) continue;
    return MakeError(ErrorCode::kNoSpace, ErrorCause::kMoveCancelled,
                     "the disk of {} has {} available, but must keep {} after a copy of {}; {}", address,
                     FormatSize(available_bytes), FormatSize(required_bytes), FormatSize(copied_bytes_),
                     kMoveCancelledMessage);
  }
  return {};
}

}  // namespace rowan
