#include "fuse/live/open_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "client/session/session.h"

namespace rowan {
namespace {

constexpr Duration kMinLockPollInterval = 1ms;
constexpr Duration kMaxLockPollInterval = 100ms;
constexpr Duration kLockQueueRetryInterval = 2s;
constexpr Duration kRetryInterval = 1s;
// No caller waits for a CloseFile, but a commit of its own would delay the caller's next one.
constexpr Duration kMaxFinishDelay = 5ms;
// A file that is reopened at once keeps a mark of up to this age, which saves a commit. An older mark must end, or a
// drain could never stop that writer.
constexpr Duration kMaxContinuedMarkAge = 100ms;
// Plus a process id. The kernel's lock owners are pseudorandom.
constexpr uint64_t kSambaLockOwnerBase = uint64_t{0x736d6264} << 32;

bool MaySucceedLater(const Status& status) {
  return IsRetryable(status.code) || status.code == ErrorCode::kOutcomeUnknown || status.code == ErrorCode::kFenced;
}

// Whether programs repeat a call that has failed with `error`, or do its work with `write`.
bool HasFallback(DataChangeKind kind, const Status& error) {
  return error.code == ErrorCode::kInterrupted ||
         (kind == DataChangeKind::kAllocation && error.code == ErrorCode::kNotSupported) ||
         (kind == DataChangeKind::kCopy && error.code == ErrorCode::kInvalidArgument);
}

Task<> ForwardNotifications(WaitQueue& source, bool& is_notified, WaitQueue& target) {
  while (true) {
    co_await source.Wait();
    is_notified = true;
    target.NotifyAll();
  }
}

Task<> WaitForTurn(ViewReader& reader, TestLockQuery query, std::optional<Status>& result, WaitQueue& completed) {
  result = co_await reader.WaitForLockTurn(query);
  completed.NotifyAll();
}

}  // namespace

OpenFile::OpenFile(Kernel& kernel, VolumeClient& client, InodeId inode)
    : runtime_(kernel.runtime()),
      client_(client),
      state_{inode},
      killed_writers_(runtime_, kernel.inspector(),
                      {state_.handles, state_.awaits_first_data, state_.writers, state_.empty_file_holders,
                       state_.openers, state_.has_unsynced_data, state_.announced_size, state_.max_write_end_offset},
                      [this] { RetainState(); }) {}

OpenFile::OpenFile(Kernel& kernel, VolumeClient& client, RetainedRecord record)
    : OpenFile(kernel, client, record.Load<State>().inode) {
  state_ = record.Load<State>();
  record_ = std::move(record);
  killed_writers_.RestoreWriters();
  if (!has_writable_handles()) BeginClose();
  if (has_pending_unlocks()) StartUnlocks({});
}

bool OpenFile::IsRecordNeeded(const RetainedRecord& record) {
  const auto state = record.Load<State>();
  return !state.handles.empty() || state.is_unfinished || !state.pending_unlocks.empty();
}

void OpenFile::RetainState() {
  const std::optional<UnfinishedCause> failure =
      std::exchange(state_.failure, std::max(state_.failure, GetProvisionalFailure()));
  // A successor could not learn how a kill candidate ends.
  if (!state_.failure && killed_writers_.has_kill_candidates()) state_.failure = UnfinishedCause::kWriterKilled;
  record_.Store(state_);
  state_.failure = failure;
}

void OpenFile::SetLastAppend(std::optional<ByteRange> range) {
  if (std::exchange(state_.last_append, range) || range) RetainState();
}

bool OpenFile::MayContinueAppend(uint64_t offset) const {
  const std::optional<ByteRange>& range = state_.last_append;
  if (!range) return false;
  // The kernel repeats the last request if the predecessor has not replied to it.
  return offset == range->offset + range->length ||
         (offset == range->offset && client_.mutation_journal().HasInheritedMutation());
}

void OpenFile::AddHandle(uint64_t handle, bool is_writable) {
  state_.handles[handle] = is_writable;
  state_.pending_handles.insert(handle);
  RetainState();
}

void OpenFile::ConfirmHandle(uint64_t handle) {
  state_.pending_handles.erase(handle);
  RetainState();
}

void OpenFile::RecordFailedOpen(uint64_t handle) {
  if (state_.awaits_first_data && state_.handles.size() == 1 && IsWritable(handle)) ExpectDescriptor();
}

void OpenFile::RecordSambaHandle(uint64_t handle, pid_t process_id) {
  state_.samba_handles[handle] = process_id;
  RetainState();
}

uint64_t OpenFile::GetLockOwner(uint64_t handle, uint64_t kernel_owner) const {
  const auto found = state_.samba_handles.find(handle);
  return found != state_.samba_handles.end() ? kSambaLockOwnerBase + found->second : kernel_owner;
}

void OpenFile::RemoveSambaHandle(uint64_t handle) {
  const auto removed = state_.samba_handles.extract(handle);
  if (removed.empty()) return;
  const auto lock = state_.lock_handles.find({kSambaLockOwnerBase + removed.mapped(), false});
  if (lock == state_.lock_handles.end()) return;
  for (const auto& [other_handle, process_id] : state_.samba_handles) {
    if (process_id == removed.mapped()) lock->second = other_handle;
  }
}

bool OpenFile::has_writable_handles() const {
  return std::ranges::any_of(state_.handles, [](const auto& handle) { return handle.second; });
}

bool OpenFile::IsWritable(uint64_t handle) const {
  const auto found = state_.handles.find(handle);
  return found != state_.handles.end() && found->second;
}

Task<> OpenFile::ReleaseLocks(uint64_t handle) {
  RemoveSambaHandle(handle);
  for (const auto& [holder, lock_handle] : state_.lock_handles) {
    if (lock_handle == handle) QueueUnlock(MakeUnlock(holder));
  }
  if (state_.lock_ranges_by_handle.contains(handle)) co_await QueueInheritedUnlocks(handle);
  while (MaySucceedLater(co_await CommitUnlocks())) co_await runtime_.Sleep(kRetryInterval);
}

Task<> OpenFile::RemoveHandle(uint64_t handle) {
  const bool had_kill_candidates = HasSignaledWriters(handle);
  if (had_kill_candidates) {
    co_await ReleaseLocks(handle);  // They must not last until a kill candidate has exited.
    const bool has_killed_writer = co_await killed_writers_.WaitForKillCandidates(handle);
    // A change that the signal has made fail is the more exact cause.
    if (has_killed_writer && !state_.failure) RecordFailure(UnfinishedCause::kWriterKilled);
  }
  const bool was_writable = std::exchange(state_.handles[handle], false);
  state_.failed_handles.erase(handle);
  if (killed_writers_.RecordRelease(handle, was_writable)) RecordFailure(UnfinishedCause::kWriterKilled);
  if (had_kill_candidates) RetainState();
  if (!has_writable_handles()) BeginClose();
  co_await ReleaseLocks(handle);
  if (was_writable && has_pending_close_) co_await client_.WaitForNextMutation(kMaxFinishDelay);
  while (has_pending_close_) {
    const Status status = co_await Finish();
    if (!status.ok()) LogWarning("cannot mark inode {} as finished: {}", inode(), status);
    if (!MaySucceedLater(status)) break;
    co_await runtime_.Sleep(kRetryInterval);
  }
  state_.handles.erase(handle);
  state_.pending_handles.erase(handle);
  state_.page_write_errors.erase(handle);
  state_.failed_handles.erase(handle);  // Finish may have detected a loss.
  if (!has_handles()) client_.ForgetLocks(inode());
  RetainState();
}

Task<> OpenFile::BeginChange(pid_t thread_id) {
  if (has_pending_close_ && finish_mutex_.available() > 0 && runtime_.Now() >= mark_time_ + kMaxContinuedMarkAge) {
    // The close belongs to no request. Otherwise a repeated append would take its journal entry for its own.
    const uint64_t request_id = std::exchange(current_task_context, 0);
    closes_.Spawn([](OpenFile& file) -> Task<> { std::ignore = co_await file.Finish(); }(*this));
    current_task_context = request_id;
    co_await closes_.Join();
  }
  if (finish_mutex_.available() == 0) const auto permit = co_await finish_mutex_.Acquire();
  MarkUnfinished(thread_id);
  if (thread_id == 0 && killed_writers_.HasKilledMapper()) RecordFailure(UnfinishedCause::kWriterKilled);
}

Task<Status> OpenFile::RunChange(pid_t thread_id, uint64_t handle, DataChangeKind kind, Task<Status> change) {
  absl::Cleanup on_failure = [this] {
    MarkUnfinished(/*thread_id=*/0);
    RecordFailure(UnfinishedCause::kWriteFailed);
  };
  // Only `write` reports its end offset.
  if (thread_id == 0 || kind == DataChangeKind::kCopy || kind == DataChangeKind::kAllocation) {
    killed_writers_.SetAnnouncedSize(0);
  }
  co_await BeginChange(thread_id);
  is_opening_ = false;
  const bool has_data = kind != DataChangeKind::kAllocation && kind != DataChangeKind::kTruncation;
  killed_writers_.RecordChange(thread_id, handle,
                               /*has_unsynced_data=*/has_data && kind != DataChangeKind::kSyncedWrite);
  const Status status = co_await change;
  if (status.ok() && has_data && (state_.awaits_first_data || provisional_failure_)) {
    state_.awaits_first_data = false;
    provisional_failure_.reset();
    RetainState();
  }
  // A program may reserve more space than it needs, and continue without it.
  const bool is_provisional = kind == DataChangeKind::kAllocation && status.code == ErrorCode::kQuotaExceeded;
  if (is_provisional) RecordProvisionalFailure(UnfinishedCause::kWriteFailed);
  if (status.ok() || is_provisional || HasFallback(kind, status)) std::move(on_failure).Cancel();
  co_return status;
}

void OpenFile::MarkUnfinished(pid_t thread_id) {
  if (!std::exchange(state_.is_unfinished, true)) mark_time_ = runtime_.Now();
  has_pending_close_ = false;
  killed_writers_.AddWriter(thread_id);
  RetainState();
}

void OpenFile::RecordCreation(pid_t thread_id) {
  state_.awaits_first_data = true;
  killed_writers_.ForgetEmptyFileHolders();
  MarkUnfinished(thread_id);
  ExpectDescriptor();
}

void OpenFile::RecordProvisionalFailure(UnfinishedCause cause) {
  provisional_failure_ = std::max<std::optional<UnfinishedCause>>(provisional_failure_, cause);
  RetainState();
}

std::optional<UnfinishedCause> OpenFile::GetProvisionalFailure() const {
  if (!killed_writers_.HasKilledEmptyFileHolder()) return provisional_failure_;
  return std::max<std::optional<UnfinishedCause>>(provisional_failure_, UnfinishedCause::kWriterKilled);
}

void OpenFile::RecordTruncation(uint64_t handle, uint64_t size) {
  killed_writers_.SetAnnouncedSize(state_.awaits_first_data && state_.samba_handles.contains(handle) ? size : 0);
}

void OpenFile::BeginClose() {
  if (killed_writers_.RecordLastClose() && !state_.failure) RecordFailure(UnfinishedCause::kWriterKilled);
  if (std::exchange(is_opening_, false)) RecordFailure(UnfinishedCause::kWriteFailed);
  const std::optional<UnfinishedCause> cause = GetProvisionalFailure();
  provisional_failure_.reset();
  state_.awaits_first_data = false;
  if (cause) RecordFailure(*cause);
  has_pending_close_ = state_.is_unfinished;
}

void OpenFile::RecordFailure(UnfinishedCause cause) {
  if (state_.is_unfinished && cause > state_.failure) state_.failure = cause;
  RetainState();
}

void OpenFile::ClearFailure() {
  state_.failure.reset();
  provisional_failure_.reset();
  state_.awaits_first_data = has_writable_handles();
  killed_writers_.ForgetEarlierWriting();
  state_.failed_handles.clear();
  RetainState();
}

void OpenFile::FailHandles() {
  for (const auto& [handle, is_writable] : state_.handles) state_.failed_handles.insert(handle);
  RecordFailure(UnfinishedCause::kWriteBackFailed);  // The client forgets the loss even if the close is refused.
}

Status OpenFile::CheckHandle(uint64_t handle) const {
  if (!state_.failed_handles.contains(handle)) return CheckCacheLock();
  return MakeError(ErrorCode::kIoError, "inode {} has lost buffered writes since handle {} was opened", inode(),
                   handle);
}

Status OpenFile::CheckAllHandles() const {
  return state_.failed_handles.empty() ? CheckCacheLock() : CheckHandle(*state_.failed_handles.begin());
}

void OpenFile::RecordPageWriteError(ErrorCode error) {
  for (const auto& [handle, is_writable] : state_.handles) {
    if (is_writable) state_.page_write_errors.try_emplace(handle, error);
  }
  RetainState();
}

Status OpenFile::CheckPageWrites(uint64_t handle) const {
  const auto found = state_.page_write_errors.find(handle);
  if (found == state_.page_write_errors.end()) return {};
  const bool is_out_of_space = found->second == ErrorCode::kNoSpace || found->second == ErrorCode::kQuotaExceeded;
  return MakeError(is_out_of_space ? found->second : ErrorCode::kIoError,
                   "mapped pages of inode {} could not be saved: {}", inode(), GetErrorName(found->second));
}

void OpenFile::ForgetPageWriteError(uint64_t handle) {
  if (state_.page_write_errors.erase(handle) > 0) RetainState();
}

Task<> OpenFile::RecordDescriptorClose(pid_t thread_id, uint64_t handle, uint64_t node) {
  if (!state_.is_unfinished) co_return;
  if (killed_writers_.RecordDescriptorClose(thread_id, handle)) RecordFailure(UnfinishedCause::kWriterKilled);
  if (!IsWritable(handle)) co_return;
  is_opening_ = false;
  // An empty file with a lock is a lock file, which no holder was to write.
  if (!state_.awaits_first_data || state_.lock_handles.size() > (may_have_cache_lock() ? 1 : 0)) co_return;
  co_await killed_writers_.RecordEmptyFileClose(thread_id, node);
}

Task<Status> OpenFile::Finish() {
  const auto permit = co_await finish_mutex_.Acquire();
  if (!has_pending_close_) co_return Status{};
  const auto result = co_await client_.Mutate(CloseFile{inode(), state_.failure});
  const bool is_file_deleted = result.code() == ErrorCode::kStale && !IsVolumeDeleted(result.status());
  if (!result.ok() && !is_file_deleted) co_return result.status();
  // A change that was cancelled while it waited for this close has left a failure for the next one.
  if (!std::exchange(has_pending_close_, false)) co_return Status{};
  state_.is_unfinished = false;
  state_.failure.reset();
  RetainState();
  co_return Status{};
}

void OpenFile::RecordResult(const MutationResult& result) {
  has_shown_setgid_ |= result.attributes && (result.attributes->mode & S_ISGID) != 0;
  // A buffered write has no version, and its link count may be old.
  if (result.attributes && (result.version || !is_nameless_)) is_nameless_ = result.attributes->link_count == 0;
}

Task<> OpenFile::UnchargeIfNameless() {
  if (is_nameless_ && state_.is_unfinished) {
    std::ignore = co_await client_.Mutate(UnchargeFile{inode()});  // After a failure, Finish does it.
  }
}

Task<Status> OpenFile::Write(pid_t thread_id, WriteData write, Buffer data, bool may_buffer) {
  co_await BeginChange(thread_id);
  const Result<MutationResult> result =
      co_await (may_buffer ? client_.WriteBuffered(write, std::move(data)) : client_.Write(write, std::move(data)));
  if (result.ok()) {
    RecordResult(*result);
    write_end_offset_ = result->range.offset + result->range.length;
    killed_writers_.RecordWriteEnd(write_end_offset_);
  }
  co_return result.status();
}

Task<Status> OpenFile::SetLock(FileLock lock, uint64_t handle) {
  const LockHolder holder{lock.owner, lock.is_flock};
  if (lock.type == LockType::kUnlocked) {
    if (!state_.lock_handles.contains(holder)) co_return Status{};
    QueueUnlock(lock);
    co_return co_await CommitUnlocks();
  }
  std::optional<Status> result;
  while (!result) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CommitUnlocks());
    ROWAN_CO_RETURN_IF_ERROR(CheckCacheLock());
    result = co_await AddLock(lock, handle);
  }
  const Status status = *result;
  // As on Linux, a failed flock conversion drops the old lock: two converting holders would otherwise deadlock.
  if (status.code == ErrorCode::kWouldBlock && lock.is_flock) {
    ROWAN_CO_RETURN_IF_ERROR(co_await SetLock(MakeUnlock(holder), handle));
  }
  co_return status;
}

Task<std::optional<Status>> OpenFile::AddLock(FileLock lock, uint64_t handle) {
  const auto permit = co_await lock_mutex_.Acquire();
  const LockHolder holder{lock.owner, lock.is_flock};
  // What a lock has guarded is saved before an unlock or a downgrade. An error stays for fsync and close.
  if (lock.type != LockType::kExclusive) std::ignore = co_await Flush();
  // A new open file can have the lock owner of a closed one, whose release may have arrived meanwhile.
  if (std::ranges::any_of(state_.pending_unlocks, [&](const FileLock& unlock) {
        return LockHolder(unlock.owner, unlock.is_flock) == holder;
      })) {
    co_return std::nullopt;
  }
  // Recorded first, because a request that fails or is cancelled may still apply.
  FileLock range = lock;
  range.type = LockType::kShared;
  LockList previous_ranges = std::exchange(state_.lock_ranges, ChangeLocks(state_.lock_ranges, range));
  auto previous_ranges_by_handle = state_.lock_ranges_by_handle;
  RemoveHandleRanges(range);
  if (!state_.samba_handles.contains(handle)) {
    LockList& handle_ranges = state_.lock_ranges_by_handle[handle];
    handle_ranges = ChangeLocks(std::move(handle_ranges), range);
  }
  state_.lock_handles[holder] = handle;
  RetainState();
  if (lock.is_flock) flocks_.erase(lock.owner);
  const Status status = (co_await client_.Mutate(rowan::SetLock{inode(), lock})).status();
  if (status.ok()) lock_changed_.NotifyAll();
  if (status.ok() && lock.is_flock) flocks_[lock.owner] = std::make_shared<GrantedFlock>(GrantedFlock{lock, handle});
  if (status.code == ErrorCode::kWouldBlock || status.code == ErrorCode::kNoSpace) {
    state_.lock_ranges = std::move(previous_ranges);
    state_.lock_ranges_by_handle = std::move(previous_ranges_by_handle);
    if (!HasLockRange(holder)) state_.lock_handles.erase(holder);
    RetainState();
  }
  co_return status;
}

// It keeps empty lists, because a refused lock restores their ranges.
void OpenFile::RemoveHandleRanges(FileLock range) {
  range.type = LockType::kUnlocked;
  for (auto& [handle, ranges] : state_.lock_ranges_by_handle) ranges = ChangeLocks(std::move(ranges), range);
}

Task<> OpenFile::QueueInheritedUnlocks(uint64_t handle) {
  const auto permit = co_await lock_mutex_.Acquire();
  const auto entry = state_.lock_ranges_by_handle.extract(handle);
  if (entry.empty()) co_return;
  for (FileLock range : entry.mapped()) {
    const auto holder = state_.lock_handles.find({range.owner, range.is_flock});
    if (holder == state_.lock_handles.end() || holder->second == handle) continue;
    range.type = LockType::kUnlocked;
    state_.pending_unlocks.push_back(range);
  }
  RetainState();
}

bool OpenFile::HasLockRange(LockHolder holder) const {
  return std::ranges::any_of(state_.lock_ranges,
                             [&](const FileLock& range) { return LockHolder(range.owner, range.is_flock) == holder; });
}

std::set<pid_t> OpenFile::ListLockingProcesses() const {
  std::set<pid_t> process_ids;
  for (const FileLock& range : state_.lock_ranges) {
    if (range.process_id != 0) process_ids.insert(static_cast<pid_t>(range.process_id));
  }
  return process_ids;
}

Task<Result<FileLock>> OpenFile::TestLock(FileLock lock) {
  if (lock_mutex_.available() == 0) const auto permit = co_await lock_mutex_.Acquire();
  co_return co_await client_.reader().RunQuery(TestLockQuery{inode(), client_.session(), lock});
}

// Waits in the leader's queue. While that fails, it polls with a query, which also finds another gateway. An unlock on
// this host ends the wait at once.
// Waiters for the same lock whose owners hold none have the same conflicts, so only one of them polls. Otherwise each
// would commit an attempt whenever the lock is free, and the next unlock would wait for all of those.
Task<Status> OpenFile::WaitForLock(FileLock lock, std::function<bool()> is_interrupted) {
  const std::tuple key(lock.type, lock.is_flock, lock.first_offset, lock.last_offset);
  const uint64_t failed_poll_count = failed_poll_count_;
  bool is_poller = false;
  const absl::Cleanup stop_polling = [&] {
    if (is_poller) polled_locks_.erase(key);
  };
  WaitQueue woken;
  bool has_local_change = false;
  bool is_queued = false;
  std::optional<Status> turn;
  TimePoint next_queue_time = TimePoint::min();
  TaskGroup tasks;
  tasks.Spawn(ForwardNotifications(lock_changed_, has_local_change, woken));
  for (Duration interval = kMinLockPollInterval;; interval = std::min(2 * interval, kMaxLockPollInterval)) {
    if (!has_local_change && !turn) {
      co_await WaitUntil(runtime_, woken, runtime_.Now() + interval / 2 + runtime_.GetRandomDuration(interval));
    }
    if (is_interrupted()) co_return MakeError(ErrorCode::kInterrupted);
    if (turn && turn->ok()) co_return Status();
    if (std::exchange(turn, std::nullopt)) {
      is_queued = false;
      next_queue_time = runtime_.Now() + kLockQueueRetryInterval;
    }
    if (!std::exchange(has_local_change, false) && is_queued) continue;
    // After a failure all waiters poll, so that their timeouts do not add up.
    if (!is_poller && failed_poll_count_ == failed_poll_count &&
        !state_.lock_handles.contains({lock.owner, lock.is_flock})) {
      is_poller = polled_locks_.insert(key).second;
      if (!is_poller) continue;
    }
    const Result<FileLock> conflict = co_await TestLock(lock);
    if (!conflict.ok()) ++failed_poll_count_;
    if (!conflict.ok() || conflict->type == LockType::kUnlocked) co_return conflict.status();
    if (runtime_.Now() >= next_queue_time && !std::exchange(is_queued, true)) {
      tasks.Spawn(WaitForTurn(client_.reader(), {inode(), client_.session(), lock}, turn, woken));
    }
  }
}

Task<Status> OpenFile::RemoveProcessLocks(uint64_t owner) { return SetLock(MakeUnlock({owner, false}), /*handle=*/0); }

void OpenFile::StartCacheUnlock() {
  if (!may_have_cache_lock()) return;
  QueueUnlock(MakeCacheLock(LockType::kUnlocked));
  StartUnlocks({});
}

Status OpenFile::CheckCacheLock() const {
  if (!may_have_cache_lock() || !client_.HasLostLocks(inode())) return {};
  return MakeError(ErrorCode::kIoError,
                   "another host has used the mappable file with inode {} since this session expired; close it",
                   inode());
}

void OpenFile::QueueUnlock(const FileLock& unlock) {
  state_.pending_unlocks.push_back(unlock);
  RetainState();
}

Task<Status> OpenFile::CommitUnlocks() {
  if (!has_pending_unlocks()) co_return Status{};
  const Future<Status> result;
  StartUnlocks(result);
  co_return co_await result.Get();
}

// The unlocks belong to no request, so none ends with its caller.
void OpenFile::StartUnlocks(Future<Status> first_result) {
  const uint64_t request_id = std::exchange(current_task_context, 0);
  unlocks_.Spawn(RunUnlocks(std::move(first_result)));
  current_task_context = request_id;
}

Task<> OpenFile::RunUnlocks(Future<Status> first_result) {
  const Status status = co_await TryUnlocks();
  first_result.Set(status);
  if (!has_pending_unlocks() || status.ok() || std::exchange(is_repeating_unlocks_, true)) co_return;
  LogWarning("cannot release a lock on inode {} yet: {}", inode(), status);
  while (has_pending_unlocks()) {
    co_await runtime_.Sleep(kRetryInterval);
    std::ignore = co_await TryUnlocks();
  }
  is_repeating_unlocks_ = false;
}

Task<Status> OpenFile::TryUnlocks() {
  const auto permit = co_await lock_mutex_.Acquire();
  while (has_pending_unlocks()) {
    const FileLock unlock = state_.pending_unlocks.front();
    if (unlock.is_flock) flocks_.erase(unlock.owner);
    std::ignore = co_await Flush();  // As in AddLock.
    const Status status = (co_await client_.Mutate(rowan::SetLock{inode(), unlock})).status();
    const bool is_unlocked = status.ok() || (status.code == ErrorCode::kStale && !IsVolumeDeleted(status));
    // An unlock that would split a range beyond the limit on locks has failed for good.
    const bool is_refused = status.code == ErrorCode::kNoSpace && unlock.first_offset > 0;
    if (!is_unlocked && !is_refused) co_return status;
    state_.pending_unlocks.erase(state_.pending_unlocks.begin());
    if (is_unlocked) {
      state_.lock_ranges = ChangeLocks(std::move(state_.lock_ranges), unlock);
      RemoveHandleRanges(unlock);
    }
    if (const LockHolder holder{unlock.owner, unlock.is_flock}; !HasLockRange(holder)) {
      state_.lock_handles.erase(holder);
    }
    if (state_.lock_handles.empty()) client_.ForgetLocks(inode());
    RetainState();
    lock_changed_.NotifyAll();
    if (is_refused) co_return status;
  }
  co_return Status{};
}

}  // namespace rowan
