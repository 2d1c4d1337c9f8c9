// The methods of OpenFile that align a lock with its caller's view, where the kernel's requests alone would not: after
// a lock call that has failed, and between the last `close` of a flock and its RELEASE (journal/lock-calls.md).
#include <algorithm>

#include "fuse/live/open_file.h"

namespace rowan {
namespace {

// In the `process_id` of a flock: its holder has just closed a descriptor, which may have been the last one.
constexpr uint32_t kClosingFlag = uint32_t{1} << 31;
// The time from a FLUSH within which its RELEASE is expected to commit.
constexpr Duration kReleaseTimeout = 2s;
// In an outage, `close` of a read-only descriptor does not wait for --io-timeout.
constexpr Duration kClosingFlagTimeout = 1s;
constexpr Duration kClosingPollInterval = 5ms;

}  // namespace

LockList OpenFile::ListUnheldRanges(FileLock lock) const {
  if (lock.type == LockType::kUnlocked) return {};
  LockList ranges{lock};
  for (FileLock held : state_.lock_ranges) {
    held.type = LockType::kUnlocked;
    ranges = ChangeLocks(std::move(ranges), held);
  }
  return ranges;
}

std::shared_ptr<OpenFile::LockCall> OpenFile::BeginLockCall(const FileLock& lock) {
  const auto call = std::make_shared<LockCall>(LockCall{lock, ListUnheldRanges(lock)});
  std::erase_if(lock_calls_, [](const std::weak_ptr<LockCall>& entry) { return entry.expired(); });
  for (const std::weak_ptr<LockCall>& entry : lock_calls_) {
    LockCall& other = *entry.lock();
    if (other.lock.owner != lock.owner || other.lock.is_flock != lock.is_flock) continue;
    if (other.lock.first_offset > lock.last_offset || lock.first_offset > other.lock.last_offset) continue;
    // Either may be granted the ranges for which the other fails.
    other.new_ranges.clear();
    call->new_ranges.clear();
  }
  lock_calls_.push_back(call);
  return call;
}

void OpenFile::UndoLockCall(const LockCall& call) {
  // AddLock records the whole range unless it is certain that the lock has not applied.
  if (call.new_ranges.empty() || !ListUnheldRanges(call.lock).empty()) return;
  for (FileLock range : call.new_ranges) {
    range.type = LockType::kUnlocked;
    QueueUnlock(range);
  }
  StartUnlocks({});
}

Task<> OpenFile::AnnounceFlockClose(uint64_t handle) {
  const auto found = std::ranges::find(flocks_, handle, [](const auto& entry) { return entry.second->handle; });
  if (found == flocks_.end()) co_return;
  const std::shared_ptr<GrantedFlock> flock = found->second;
  flock->release_deadline = runtime_.Now() + kReleaseTimeout;
  const Future<Status> result = flock->closing_flag_result.value_or(Future<Status>());
  if (!std::exchange(flock->closing_flag_result, result)) {
    const uint64_t request_id = std::exchange(current_task_context, 0);
    unlocks_.Spawn(KeepClosingFlag(flock, result));
    current_task_context = request_id;
  }
  std::ignore = co_await RunWithTimeout(runtime_, kClosingFlagTimeout, result.Get());
}

// Without the flag, a conflict is reported early, so errors are ignored. With a stale flag, it is reported late.
Task<> OpenFile::KeepClosingFlag(std::shared_ptr<GrantedFlock> flock, Future<Status> result) {
  result.Set(co_await CommitFlockFlags(flock, kClosingFlag));
  while (runtime_.Now() < flock->release_deadline) co_await runtime_.Sleep(flock->release_deadline - runtime_.Now());
  flock->closing_flag_result.reset();
  std::ignore = co_await CommitFlockFlags(flock, 0);
}

Task<Status> OpenFile::CommitFlockFlags(std::shared_ptr<GrantedFlock> flock, uint32_t flags) {
  const auto permit = co_await lock_mutex_.Acquire();
  FileLock lock = flock->lock;
  const auto found = flocks_.find(lock.owner);
  // It must not take a lock that has ended or been lost.
  if (found == flocks_.end() || found->second != flock || client_.HasLostLocks(inode())) co_return Status{};
  lock.process_id |= flags;
  co_return (co_await client_.Mutate(rowan::SetLock{inode(), lock})).status();
}

Task<Status> OpenFile::TryFlock(FileLock lock, uint64_t handle) {
  const TimePoint deadline = runtime_.Now() + kReleaseTimeout;
  Status status = co_await SetLock(lock, handle);
  while (status.code == ErrorCode::kWouldBlock && runtime_.Now() < deadline) {
    const Result<FileLock> conflict = co_await TestLock(lock);
    if (conflict.ok() && conflict->type == LockType::kUnlocked) {
      status = co_await SetLock(lock, handle);
      if (status.code != ErrorCode::kWouldBlock) break;
    } else if (!conflict.ok() || (conflict->process_id & kClosingFlag) == 0) {
      break;
    }
    co_await runtime_.Sleep(kClosingPollInterval);
  }
  co_return status;
}

}  // namespace rowan
