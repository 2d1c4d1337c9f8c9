#include "fuse/open_file.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kMinLockPollInterval = 1ms;
constexpr Duration kMaxLockPollInterval = 100ms;
constexpr Duration kRetryInterval = 1s;
// No caller waits for a CloseFile, but a commit of its own would delay the caller's next one.
constexpr Duration kMaxFinishDelay = 5ms;
// The other host may be waiting for a lock of this one.
constexpr Duration kMappingLockTimeout = 30s;

bool MaySucceedLater(const Status& status) {
  return IsRetryable(status.code) || status.code == ErrorCode::kOutcomeUnknown || status.code == ErrorCode::kFenced;
}

}  // namespace

OpenFile::OpenFile(Runtime& runtime, VolumeClient& client, InodeId inode, Semaphore& write_back_memory)
    : runtime_(runtime), client_(client), inode_(inode), write_back_(write_back_memory, [this](auto write, auto data) {
        return Commit(std::move(write), std::move(data));
      }) {}

void OpenFile::AddHandle(bool is_writable) {
  ++handle_count_;
  if (is_writable) ++writable_handle_count_;
}

Task<> OpenFile::RemoveHandle(uint64_t handle, bool is_writable) {
  while (MaySucceedLater(co_await ReleaseHandleLocks(handle))) co_await runtime_.Sleep(kRetryInterval);
  if (is_writable) --writable_handle_count_;
  if (is_writable && writable_handle_count_ == 0 && is_unfinished_) {
    co_await client_.WaitForNextMutation(kMaxFinishDelay);
  }
  while (is_writable && writable_handle_count_ == 0 && MaySucceedLater(co_await Finish())) {
    co_await runtime_.Sleep(kRetryInterval);
  }
  if (--handle_count_ == 0) client_.ForgetLocks(inode_);
}

Task<Status> OpenFile::ReleaseHandleLocks(uint64_t handle) {
  const auto permit = co_await lock_mutex_.Acquire();
  for (const auto& [holder, lock_handle] : std::map(lock_handles_)) {
    if (lock_handle != handle) continue;
    const Status status = co_await ReleaseLocks(holder);
    if (!status.ok()) LogWarning("cannot release a lock on inode {}: {}", inode_, status);
    if (MaySucceedLater(status)) co_return status;
  }
  co_return Status{};
}

Task<> OpenFile::BeginChange() {
  if (finish_mutex_.available() == 0) const auto permit = co_await finish_mutex_.Acquire();
  is_unfinished_ = true;
}

Task<Status> OpenFile::Finish() {
  const auto permit = co_await finish_mutex_.Acquire();
  if (const Status status = co_await Flush(); !status.ok()) LogError("lost writes to inode {}: {}", inode_, status);
  write_back_.ClearError();
  if (!std::exchange(is_unfinished_, false)) co_return Status{};
  const auto result = co_await client_.Mutate(CloseFile{inode_});
  if (result.ok() || result.code() == ErrorCode::kStale) co_return Status{};
  LogWarning("cannot mark inode {} as finished: {}", inode_, result.status());
  is_unfinished_ = true;
  co_return result.status();
}

Task<Status> OpenFile::Write(WriteData write, Buffer data, bool uses_write_back) {
  co_await BeginChange();
  if (uses_write_back) co_return co_await write_back_.Add(std::move(write), std::move(data));
  ROWAN_CO_RETURN_IF_ERROR(co_await Flush());
  co_return co_await Commit(std::move(write), std::move(data));
}

Task<Status> OpenFile::Commit(WriteData write, BufferList data) {
  co_return (co_await client_.Write(std::move(write), std::move(data))).status();
}

Task<Status> OpenFile::Truncate(bool is_writable, bool clears_privilege_bits) {
  co_await DrainWrites();
  if (is_writable) co_await BeginChange();
  const SetAttributes change{.inode = inode_,
                             .size = 0,
                             .sets_modification_time_to_now = true,
                             .is_open_for_writing = is_writable,
                             .clears_privilege_bits = clears_privilege_bits};
  co_return (co_await client_.Mutate(change)).status();
}

Task<Status> OpenFile::Flush() {
  co_await DrainWrites();
  co_return write_back_.error();
}

Task<Status> OpenFile::SetLock(FileLock lock, uint64_t handle) {
  const auto permit = co_await lock_mutex_.Acquire();
  const LockHolder holder{lock.owner, lock.is_flock};
  const bool was_holder = lock_handles_.contains(holder);
  if (lock.type == LockType::kUnlocked) {
    if (!was_holder) co_return Status{};
    if (lock.first_offset == 0 && lock.last_offset == kMaxFileBytes) co_return co_await ReleaseLocks(holder);
  }
  co_await DrainWrites();
  // Recorded first, because a request that fails or is cancelled may still apply.
  lock_handles_[holder] = handle;
  const Status status = co_await CommitLock(lock);
  if (status.ok()) lock_changed_.NotifyAll();
  if (status.code == ErrorCode::kWouldBlock) {
    if (!was_holder) lock_handles_.erase(holder);
    // As on Linux, a failed flock conversion drops the old lock: two converting holders would otherwise deadlock.
    if (was_holder && lock.is_flock) ROWAN_CO_RETURN_IF_ERROR(co_await ReleaseLocks(holder));
  }
  co_return status;
}

Task<Status> OpenFile::CommitLock(FileLock lock) {
  // An unlock that fails or is cancelled may still apply.
  if (lock.type == LockType::kUnlocked) held_lock_type_ = LockType::kUnlocked;
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client_.Mutate(rowan::SetLock{inode_, lock}));
  held_lock_type_ = result.held_lock_type;
  co_return Status{};
}

Task<Status> OpenFile::AcquireMappingLock() {
  const FileLock lock{.type = LockType::kMapping};
  const TimePoint deadline = runtime_.Now() + kMappingLockTimeout;
  while (true) {
    {
      const auto permit = co_await lock_mutex_.Acquire();
      const Status status = needs_mapping_lock() ? co_await CommitLock(lock) : Status{};
      if (status.code != ErrorCode::kWouldBlock) co_return status;
    }
    const auto is_overdue = [&] { return runtime_.Now() > deadline; };
    const Status status = co_await WaitForLock(lock, [&] { return !needs_mapping_lock() || is_overdue(); });
    if (is_overdue()) co_return MakeError(ErrorCode::kIoError, "another host has locked and mapped inode {}", inode_);
    if (status.code != ErrorCode::kInterrupted) ROWAN_CO_RETURN_IF_ERROR(status);
  }
}

Task<Result<FileLock>> OpenFile::TestLock(FileLock lock) {
  if (lock_mutex_.available() == 0) const auto permit = co_await lock_mutex_.Acquire();
  co_return co_await client_.reader().Ask(TestLockQuery{inode_, client_.session(), lock});
}

// Polls with a query, which costs no log entry. An unlock on this host ends the wait at once.
Task<Status> OpenFile::WaitForLock(FileLock lock, std::function<bool()> is_interrupted) {
  for (Duration interval = kMinLockPollInterval;; interval = std::min(2 * interval, kMaxLockPollInterval)) {
    co_await WaitUntil(runtime_, lock_changed_, runtime_.Now() + interval / 2 + runtime_.GetRandomDuration(interval));
    if (is_interrupted()) co_return MakeError(ErrorCode::kInterrupted);
    ROWAN_CO_ASSIGN_OR_RETURN(const FileLock conflict, co_await TestLock(lock));
    if (conflict.type == LockType::kUnlocked) co_return Status{};
  }
}

Task<Status> OpenFile::ReleaseProcessLocks(uint64_t owner) {
  const LockHolder holder{owner, false};
  if (!lock_handles_.contains(holder)) co_return Status{};
  const auto permit = co_await lock_mutex_.Acquire();
  co_return co_await ReleaseLocks(holder);
}

Task<Status> OpenFile::ReleaseLocks(LockHolder holder) {
  co_await DrainWrites();
  const FileLock unlock{.is_flock = holder.second, .owner = holder.first};
  ROWAN_CO_RETURN_IF_ERROR(co_await CommitLock(unlock));
  lock_handles_.erase(holder);
  if (lock_handles_.empty()) client_.ForgetLocks(inode_);
  lock_changed_.NotifyAll();
  co_return Status{};
}

}  // namespace rowan
