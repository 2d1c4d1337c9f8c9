#include "client/session/lock_delegations.h"

namespace rowan {
namespace {

// Short, because the delegation of a host that dies blocks other hosts until its session expires.
constexpr Duration kIdleTimeout = 1s;
constexpr Duration kRetryInterval = 1s;
// More would not fit into one mutation.
constexpr size_t kMaxLocalLockCount = 1024;

}  // namespace

LockDelegations::LockDelegations(Runtime& runtime, RecallWatcher& watcher, SessionKeeper& keeper)
    : runtime_(runtime), watcher_(watcher), keeper_(keeper) {
  for (RetainedRecord& record : TakeInheritedRecords(keeper.retained_memory(), RecordKind::kLockDelegation)) {
    auto [inode, epoch, locks] = record.Load<ReturnLockDelegation>();
    File& file = *GetFile(inode);
    file.epoch = epoch;
    file.locks = std::move(locks);
    file.record = std::move(record);
    HandleRecall({LeaseKind::kLockDelegation, inode, epoch});
  }
}

std::shared_ptr<LockDelegations::File> LockDelegations::GetFile(InodeId inode) {
  std::shared_ptr<File>& file = files_[inode];
  if (!file) file = std::make_shared<File>();
  return file;
}

bool LockDelegations::CanGrantLocally(const File& file) const {
  return file.epoch && !file.is_recalled && file.locks.size() < kMaxLocalLockCount &&
         watcher_.AreLeasesValid(file.session);
}

Task<Result<MutationResult>> LockDelegations::ApplyLock(SetLock operation) {
  const InodeId inode = operation.inode;
  const FileLock& lock = operation.lock;
  ROWAN_CO_RETURN_IF_ERROR(ValidateLock(lock));
  const std::shared_ptr<File> file = GetFile(inode);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  const bool is_repeated = std::exchange(file->use_time, runtime_.Now()) > runtime_.Now() - kIdleTimeout;
  // The shard enforces a cache lock, so it must know it.
  const bool is_delegable = lock.owner != kCacheLockOwner;
  if (!is_delegable || !CanGrantLocally(*file)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ReturnDelegation(inode, *file));
    operation.requests_delegation = is_delegable && is_repeated && lock.type != LockType::kUnlocked &&
                                    !keeper_.mutation_journal().HasInheritedMutation() &&
                                    co_await watcher_.ShouldRequestLease(LeaseKind::kLockDelegation, inode);
    Result<MutationResult> result = co_await keeper_.Commit(operation, {}, {});
    if (result.code() == ErrorCode::kWouldBlock) watcher_.RecordSharing(LeaseKind::kLockDelegation, inode);
    if (!result.ok() || !result->lease_epoch) co_return result;
    // A delegation that may have been recalled, or that a predecessor has requested, is replaced with the lock itself.
    if (!std::exchange(operation.requests_delegation, false) || watcher_.MayHaveMissedRecall(result->lease_epoch)) {
      co_return co_await keeper_.Commit(operation, {}, {});
    }
    file->session = result->session;
    file->epoch = result->lease_epoch;
    if (IsCacheLock(result->held_lock_type)) file->locks = {MakeCacheLock(result->held_lock_type)};
    file->record = RetainedRecord(keeper_.retained_memory(), RecordKind::kLockDelegation);
  }
  if (FindConflictInSession(file->locks, lock).type != LockType::kUnlocked) co_return MakeError(ErrorCode::kWouldBlock);
  file->locks = ChangeLocks(std::move(file->locks), lock);
  file->record.Store(ReturnLockDelegation{inode, file->epoch, file->locks});
  keeper_.RecordLocks(inode, file->session, !file->locks.empty());
  co_return MutationResult{.held_lock_type = GetHighestLockType(file->locks)};
}

Task<std::optional<FileLock>> LockDelegations::TestLock(InodeId inode, FileLock lock) {
  if (!files_.contains(inode)) co_return std::nullopt;
  const std::shared_ptr<File> file = GetFile(inode);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  if (CanGrantLocally(*file)) co_return FindConflictInSession(file->locks, lock);
  // After a failure, the shard's answer names the delegation, and the caller recalls it.
  std::ignore = co_await ReturnDelegation(inode, *file);
  co_return std::nullopt;
}

Task<Status> LockDelegations::ReturnDelegation(InodeId inode, File& file) {
  if (!file.epoch) co_return Status();
  file.is_recalled = true;
  const Result<MutationResult> result =
      co_await keeper_.Commit(ReturnLockDelegation{inode, file.epoch, file.locks}, {}, {});
  // kStale means that the inode is gone.
  if (result.code() != ErrorCode::kStale) ROWAN_CO_RETURN_IF_ERROR(result);
  file.epoch = Version();
  file.is_recalled = false;
  file.locks.clear();
  file.record.Erase();
  co_return Status();
}

void LockDelegations::HandleRecall(const Recall& recall) {
  const std::shared_ptr<File> file = GetFile(recall.inode);
  if (file->epoch == recall.epoch) file->is_recalled = true;
  returns_.Spawn(RunReturn(recall.inode, file, recall.epoch));
}

Task<> LockDelegations::RunReturn(InodeId inode, std::shared_ptr<File> file, Version epoch) {
  for (;; co_await runtime_.Sleep(kRetryInterval)) {
    const Semaphore::Permit permit = co_await file->mutex.Acquire();
    // The reply that granted it may have been lost. No lock was granted under it then.
    if (!file->epoch) file->epoch = epoch;
    if (file->epoch != epoch || !IsRetryable((co_await ReturnDelegation(inode, *file)).code)) co_return;
  }
}

void LockDelegations::ReturnIdleDelegations() {
  const auto is_idle = [&](const File& file) { return file.use_time < runtime_.Now() - kIdleTimeout; };
  for (const auto& [inode, file] : files_) {
    if (file->epoch) watcher_.KeepWatching();
    if (file->epoch && !file->is_recalled && is_idle(*file)) {
      HandleRecall({LeaseKind::kLockDelegation, inode, file->epoch});
    }
  }
  std::erase_if(files_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && !entry.second->epoch && is_idle(*entry.second);
  });
}

}  // namespace rowan
