#include "fuse/open_file.h"

#include <sys/stat.h>

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kMinLockPollInterval = 1ms;
constexpr Duration kMaxLockPollInterval = 100ms;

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
  {
    const auto permit = co_await lock_mutex_.Acquire();
    for (const auto& [holder, lock_handle] : std::map(lock_handles_)) {
      if (lock_handle != handle) continue;
      if (const Status status = co_await ReleaseLocks(holder); !status.ok()) {
        LogWarning("cannot release a lock on inode {}: {}", inode_, status);
      }
    }
  }
  if (is_writable && --writable_handle_count_ == 0) co_await Finish();
  if (--handle_count_ == 0) client_.ForgetLocks(inode_);
}

Task<> OpenFile::BeginChange() {
  if (finish_mutex_.available() == 0) const auto permit = co_await finish_mutex_.Acquire();
  is_unfinished_ = true;
}

Task<> OpenFile::Finish() {
  const auto permit = co_await finish_mutex_.Acquire();
  if (const Status status = co_await Flush(); !status.ok()) LogError("lost writes to inode {}: {}", inode_, status);
  write_back_.ClearError();
  has_unprivileged_writer_ = false;
  if (!std::exchange(is_unfinished_, false)) co_return;
  const auto result = co_await client_.Mutate(CloseFile{inode_});
  if (!result.ok() && result.code() != ErrorCode::kStale) {
    LogWarning("inode {} stays marked as unfinished: {}", inode_, result.status());
  }
}

Task<Status> OpenFile::Write(WriteData write, Buffer data, bool is_privileged, bool uses_write_back) {
  co_await BeginChange();
  if (!is_privileged) has_unprivileged_writer_ = true;
  if (uses_write_back) co_return co_await write_back_.Add(std::move(write), std::move(data));
  ROWAN_CO_RETURN_IF_ERROR(co_await Flush());
  co_return co_await Commit(std::move(write), std::move(data));
}

Task<Status> OpenFile::Commit(WriteData write, BufferList data) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client_.Write(std::move(write), std::move(data)));
  co_return has_unprivileged_writer_ ? co_await ClearPrivilegeBits(result) : Status{};
}

Task<Status> OpenFile::Truncate(bool is_writable, bool is_privileged) {
  co_await DrainWrites();
  if (is_writable) co_await BeginChange();
  const SetAttributes change{
      .inode = inode_, .size = 0, .sets_modification_time_to_now = true, .is_open_for_writing = is_writable};
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client_.Mutate(change));
  co_return is_privileged ? Status{} : co_await ClearPrivilegeBits(result);
}

Task<Status> OpenFile::ClearPrivilegeBits(const MutationResult& result) {
  const uint32_t mode = result.attributes ? result.attributes->mode & ALLPERMS : 0;
  const uint32_t cleared_bits = mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
  if (cleared_bits == 0) co_return Status{};
  co_return (co_await client_.Mutate(SetAttributes{.inode = inode_, .mode = mode & ~cleared_bits})).status();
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
  const auto result = co_await client_.Mutate(rowan::SetLock{inode_, lock});
  if (result.ok()) lock_changed_.NotifyAll();
  if (result.code() == ErrorCode::kWouldBlock) {
    if (!was_holder) lock_handles_.erase(holder);
    // As on Linux, a failed flock conversion drops the old lock: two converting holders would otherwise deadlock.
    if (was_holder && lock.is_flock) ROWAN_CO_RETURN_IF_ERROR(co_await ReleaseLocks(holder));
  }
  co_return result.status();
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
  ROWAN_CO_RETURN_IF_ERROR(co_await client_.Mutate(rowan::SetLock{inode_, unlock}));
  lock_handles_.erase(holder);
  lock_changed_.NotifyAll();
  co_return Status{};
}

}  // namespace rowan
