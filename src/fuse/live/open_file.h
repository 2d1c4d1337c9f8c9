// What a live mount knows about a file while it is open: its handles, its locks and how its writing has gone.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "client/volume_client.h"
#include "fuse/caller/killed_writer_detector.h"
#include "fuse/device/kernel.h"
#include "rpc/schema/lock_list.h"

namespace rowan {

enum class DataChangeKind : uint8_t { kWrite, kSyncedWrite, kCopy, kAllocation, kTruncation };

class OpenFile {
 public:
  OpenFile(Kernel& kernel, VolumeClient& client, InodeId inode);
  // For a file that is open from the predecessor's time.
  OpenFile(Kernel& kernel, VolumeClient& client, RetainedRecord record);

  // Whether a successor needs `record`. Release 0.5 can leave one that it does not need beside the file's current one.
  static bool IsRecordNeeded(const RetainedRecord& record);
  // Ends the retained record for good. A task may keep this object beyond the close, and a successor must find at most
  // one record of an inode.
  void EraseRecord() { record_ = RetainedRecord(); }

  InodeId inode() const { return state_.inode; }
  const std::map<uint64_t, bool>& handles() const { return state_.handles; }
  // The handle is pending until ConfirmHandle, which precedes the reply that gives it to the kernel.
  void AddHandle(uint64_t handle, bool is_writable);
  void ConfirmHandle(uint64_t handle);
  bool IsPending(uint64_t handle) const { return state_.pending_handles.contains(handle); }
  // For an inherited handle whose request has failed. That may have been the creation of this file.
  void RecordFailedOpen(uint64_t handle);
  // smbd counts locks per process, but takes and releases them through any of its handles, as locks of that open file
  // description. So all of its handles get one lock owner, whose locks last until the last of them is removed.
  void RecordSambaHandle(uint64_t handle, pid_t process_id);
  uint64_t GetLockOwner(uint64_t handle, uint64_t kernel_owner) const;
  // Unlocks the handle's locks. After the last writable handle it calls Finish. It outlasts an outage, because nothing
  // else would end those locks or the file's mark while the session lives.
  Task<> RemoveHandle(uint64_t handle);
  bool has_handles() const { return !state_.handles.empty(); }
  bool has_writable_handles() const;
  bool IsWritable(uint64_t handle) const;

  // Call it before each change through a handle: the volume then counts the file as unfinished until Finish (I17).
  // `thread_id` is the caller, or 0 for the kernel's own writes of pages.
  Task<> BeginChange(pid_t thread_id);
  // Calls BeginChange and runs `change`. Its error or cancellation keeps the file unfinished beyond Finish, unless
  // programs answer that error with another call.
  Task<Status> RunChange(pid_t thread_id, uint64_t handle, DataChangeKind kind, Task<Status> change);
  // For a file that `thread_id` has created unfinished. It includes ExpectDescriptor.
  void RecordCreation(pid_t thread_id);
  // Call it when an open has changed the file. That call can still fail, and then sends no FLUSH.
  void ExpectDescriptor() { is_opening_ = true; }
  // The opener becomes a writer with the first change through `handle`, which may be that of its child.
  void RecordOpener(uint64_t handle, pid_t process_id) { killed_writers_.RecordOpener(handle, process_id); }
  bool is_unfinished() const { return state_.is_unfinished; }
  // Whether the smbd `process_id` has yet to close this changed file.
  bool AwaitsSambaClose(pid_t process_id) const {
    return state_.is_unfinished && std::ranges::any_of(state_.samba_handles, [&](const auto& entry) {
             return entry.second == process_id && IsWritable(entry.first);
           });
  }
  // Whether the last writable handle has gone, and the volume does not know yet.
  bool has_pending_close() const { return has_pending_close_; }
  // Keeps the file unfinished beyond Finish.
  void RecordFailure(UnfinishedCause cause);
  // Call it after a truncation to zero, which leaves nothing of what was cut short.
  void ClearFailure();
  // Call it when `thread_id` closes a descriptor or faults a page in through `handle`, so that the death of a writer is
  // noticed.
  Task<> RecordDescriptorClose(pid_t thread_id, uint64_t handle, uint64_t node);
  void RecordPageFault(pid_t thread_id, uint64_t handle) { killed_writers_.RecordPageFault(thread_id, handle); }
  // For a change by path: its caller may have no descriptor, so that its later death says nothing about the file.
  void ForgetUnclosedWriter(pid_t thread_id) { killed_writers_.ForgetUnclosedWriter(thread_id); }
  // Call it before an `ftruncate` through `handle`.
  void RecordTruncation(uint64_t handle, uint64_t size);
  // Whether RemoveHandle may wait for the exit of a process.
  bool HasSignaledWriters(uint64_t handle) const { return killed_writers_.HasKillCandidates(handle); }
  void RecordSync() { killed_writers_.RecordSync(); }
  // If has_pending_close, tells the volume that the writing has ended, and whether it was cut short.
  Task<Status> Finish();
  // For the result of a change of this file.
  void RecordResult(const MutationResult& result);
  // Whether a result has had the setgid bit, which another host may have set since the open.
  bool has_shown_setgid() const { return has_shown_setgid_; }
  // Returns a temporary file's quota before `close` does. The kernel does not wait for the RELEASE that leads to
  // Finish.
  Task<> UnchargeIfNameless();

  Task<Status> Write(pid_t thread_id, WriteData write, Buffer data, bool may_buffer);
  // Of the last successful Write. The volume chooses it for an append.
  uint64_t write_end_offset() const { return write_end_offset_; }
  // The kernel's range of the last request, if its call may have RWF_APPEND. The call's next part starts at its end,
  // even if the kernel's size has grown since. An append holds the inode's exclusive lock, so no write comes between.
  void SetLastAppend(std::optional<ByteRange> range);
  bool MayContinueAppend(uint64_t offset) const;
  // As in VolumeClient.
  Task<Status> Flush() { return client_.Flush(inode()); }

  // Call it when buffered changes are lost. The present handles may have seen them, so they fail until ClearFailure.
  void FailHandles();
  // kIoError if `handle` has failed, or the file has lost its cache lock. Call it after a read, because the read may be
  // what detects the loss.
  Status CheckHandle(uint64_t handle) const;
  // The same for the page cache, which all handles share.
  Status CheckAllHandles() const;

  // Call it when the write-back of mapped pages has failed. The kernel reports that to `fsync` and `msync` once per
  // handle, but to `close` only if no other process has closed or read the file first.
  void RecordPageWriteError(ErrorCode error);
  // For a FLUSH, which any holder of the descriptor may send, so the error stays.
  Status CheckPageWrites(uint64_t handle) const;
  // For an FSYNC, which the kernel sends only once it has reported the error.
  void ForgetPageWriteError(uint64_t handle);

  // The processes that may hold a lock, as far as their ids are known.
  std::set<pid_t> ListLockingProcesses() const;
  // While true, this object must be kept, because it repeats them.
  bool has_pending_unlocks() const { return !state_.pending_unlocks.empty(); }

  // kWouldBlock on a conflict. An unlock that fails or is cancelled is repeated until it commits.
  Task<Status> SetLock(FileLock lock, uint64_t handle);
  Task<Result<FileLock>> TestLock(FileLock lock);
  // Completes when `lock` has no conflict, or with kInterrupted once `is_interrupted` returns true.
  Task<Status> WaitForLock(FileLock lock, std::function<bool()> is_interrupted);
  // Starts to release the lock that SetLock may have taken with MakeCacheLock and handle 0.
  void StartCacheUnlock();
  // In lock_calls.cc. A call of a program that sets a lock, from its request to its reply.
  struct LockCall {
    FileLock lock;
    LockList new_ranges;  // The parts of `lock` that its owner can hold only because of this call.
  };
  std::shared_ptr<LockCall> BeginLockCall(const FileLock& lock);
  // Unlocks what a call may have been granted although its reply was an error.
  void UndoLockCall(const LockCall& call);
  // For a FLUSH of `handle`. If that has a flock, TryFlock on any host then waits for its RELEASE.
  Task<> AnnounceFlockClose(uint64_t handle);
  // SetLock for LOCK_NB. A flock whose last descriptor has been closed is no conflict.
  Task<Status> TryFlock(FileLock lock, uint64_t handle);
  // Closing any descriptor of a file releases the process's fcntl locks on it.
  Task<Status> RemoveProcessLocks(uint64_t owner);

 private:
  // The owner, and whether it is a flock.
  using LockHolder = std::pair<uint64_t, bool>;

  struct GrantedFlock {
    FileLock lock;
    uint64_t handle = 0;
    TimePoint release_deadline;
    std::optional<Future<Status>> closing_flag_result;  // Set from a FLUSH until `release_deadline`.
  };

  struct State {
    InodeId inode;
    std::map<uint64_t, bool> handles;  // To whether the handle can still write.
    bool is_unfinished = false;        // Whether the volume may have a mark of this connection.
    std::optional<UnfinishedCause> failure;
    WriterProcesses writers;
    // Whoever may hold a lock, and the handle that it used.
    std::map<LockHolder, uint64_t> lock_handles;

    static constexpr size_t kBaseFieldCount = 6;
    std::set<uint64_t> failed_handles;
    std::map<uint64_t, ErrorCode> page_write_errors;  // By handle.
    LockList lock_ranges;                             // What each of `lock_handles` may hold, always as kShared.
    std::vector<FileLock> pending_unlocks;            // In order.
    std::optional<ByteRange> last_append;
    bool awaits_first_data = false;           // Since a creation or a truncation to zero.
    EmptyFileHolders empty_file_holders;      // Valid while `awaits_first_data`.
    std::map<uint64_t, pid_t> samba_handles;  // To the smbd that has opened the handle.
    uint64_t announced_size = 0;              // To which an SMB client has extended the empty file.
    uint64_t max_write_end_offset = 0;        // Since then.
    // The parts of `lock_ranges` that each handle was the last to set. A new open file description can have the lock
    // owner of a closed one whose RELEASE is late.
    std::map<uint64_t, LockList> lock_ranges_by_handle;
    std::set<uint64_t> pending_handles;
    bool has_unsynced_data = false;     // Of any of `writers`.
    std::map<uint64_t, pid_t> openers;  // The process of each writable handle that has made no change yet.
  };

  // Call it after each change of `state_`.
  void RetainState();
  void MarkUnfinished(pid_t thread_id);
  void RecordProvisionalFailure(UnfinishedCause cause);
  std::optional<UnfinishedCause> GetProvisionalFailure() const;
  // Call it when no writable handle is left.
  void BeginClose();
  // If `handle` is of an smbd that has another handle, moves its locks to that one.
  void RemoveSambaHandle(uint64_t handle);
  Task<> ReleaseLocks(uint64_t handle);
  static FileLock MakeUnlock(LockHolder holder) { return {.is_flock = holder.second, .owner = holder.first}; }
  // Queues the unlocks of what `handle` has set for a holder that has used another handle since.
  Task<> QueueInheritedUnlocks(uint64_t handle);
  void RemoveHandleRanges(FileLock range);
  bool may_have_cache_lock() const { return state_.lock_handles.contains({kCacheLockOwner, false}); }
  // kIoError if the cache lock has been lost, so that the kernel's pages may be outdated.
  Status CheckCacheLock() const;
  bool HasLockRange(LockHolder holder) const;
  // Returns nullopt, without a change, if an unlock of the same holder is pending, which would end the new lock.
  Task<std::optional<Status>> AddLock(FileLock lock, uint64_t handle);
  // The parts of `lock` that its owner is certain not to hold.
  LockList ListUnheldRanges(FileLock lock) const;
  Task<> KeepClosingFlag(std::shared_ptr<GrantedFlock> flock, Future<Status> result);
  Task<Status> CommitFlockFlags(std::shared_ptr<GrantedFlock> flock, uint32_t flags);
  void QueueUnlock(const FileLock& unlock);
  // Returns the result of one attempt at all pending unlocks. Further ones follow in the background.
  Task<Status> CommitUnlocks();
  void StartUnlocks(Future<Status> first_result);
  Task<> RunUnlocks(Future<Status> first_result);
  Task<Status> TryUnlocks();

  Runtime& runtime_;
  VolumeClient& client_;
  State state_;
  RetainedRecord record_{client_.retained_memory(), RecordKind::kOpenFile};
  bool has_shown_setgid_ = false;
  bool is_nameless_ = false;
  uint64_t write_end_offset_ = 0;
  KilledWriterDetector killed_writers_;
  // It becomes `state_.failure` unless data is written after it. A successor takes it for final.
  std::optional<UnfinishedCause> provisional_failure_;
  bool is_opening_ = false;  // See ExpectDescriptor.
  bool has_pending_close_ = false;
  TimePoint mark_time_;  // When `state_.is_unfinished` was set.
  // Concurrent mutations apply in any order, so a change waits for a CloseFile that is in flight.
  Semaphore finish_mutex_{1};

  // Keeps lock requests in the kernel's order: it sends the RELEASE that ends a flock without waiting for the reply.
  Semaphore lock_mutex_{1};
  WaitQueue lock_changed_;
  std::vector<std::weak_ptr<LockCall>> lock_calls_;
  std::map<uint64_t, std::shared_ptr<GrantedFlock>> flocks_;  // By owner. A successor inherits none.
  // The type, `is_flock` and offsets of each lock for which a waiter polls.
  std::set<std::tuple<LockType, bool, uint64_t, uint64_t>> polled_locks_;
  uint64_t failed_poll_count_ = 0;
  bool is_repeating_unlocks_ = false;
  TaskGroup closes_;
  TaskGroup unlocks_;
};

}  // namespace rowan
