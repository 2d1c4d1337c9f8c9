// What a live mount knows about a file while it is open: its handles, its locks and its queued writes.
#pragma once

#include <map>
#include <utility>

#include "client/volume_client.h"
#include "fuse/write_back_queue.h"

namespace rowan {

class OpenFile {
 public:
  OpenFile(Runtime& runtime, VolumeClient& client, InodeId inode, Semaphore& write_back_memory);

  void AddHandle(bool is_writable);
  // Releases the handle's locks. After the last writable handle it tells the volume that the file is finished.
  // It outlasts an outage, because nothing else would end those locks or that mark while the session lives.
  Task<> RemoveHandle(uint64_t handle, bool is_writable);
  bool has_handles() const { return handle_count_ > 0; }
  bool has_writable_handles() const { return writable_handle_count_ > 0; }

  // Call it before each change through a handle: the volume then counts the file as unfinished until Finish.
  Task<> BeginChange();
  // For a file that was created unfinished.
  void MarkUnfinished() { is_unfinished_ = true; }
  Task<Status> Finish();

  Task<Status> Write(WriteData write, Buffer data, bool uses_write_back);
  Task<Status> Truncate(bool is_writable, bool clears_privilege_bits);
  Task<> DrainWrites() { return write_back_.Drain(); }
  // Drains, and returns the error of any write that was acknowledged early.
  Task<Status> Flush();

  void MarkPageCached() { is_page_cached_ = true; }
  // Whether the kernel may have pages of the file, as for a mapping.
  bool is_page_cached() const { return is_page_cached_; }

  // Whether a shared writable mapping needs AcquireMappingLock before it gets a page.
  bool needs_mapping_lock() const {
    return writable_handle_count_ > 0 && !lock_handles_.empty() && held_lock_type_ != LockType::kMapping;
  }
  // Waits while another host has the file locked and mapped: see LockType::kMapping.
  Task<Status> AcquireMappingLock();

  // kWouldBlock on a conflict.
  Task<Status> SetLock(FileLock lock, uint64_t handle);
  Task<Result<FileLock>> TestLock(FileLock lock);
  // Completes when `lock` has no conflict, or with kInterrupted once `is_interrupted` returns true.
  Task<Status> WaitForLock(FileLock lock, std::function<bool()> is_interrupted);
  // Closing any descriptor of a file releases the process's fcntl locks on it.
  Task<Status> ReleaseProcessLocks(uint64_t owner);

 private:
  // The owner, and whether it is a flock.
  using LockHolder = std::pair<uint64_t, bool>;

  Task<Status> Commit(WriteData write, BufferList data);
  Task<Status> ReleaseHandleLocks(uint64_t handle);
  // These require `lock_mutex_`.
  Task<Status> CommitLock(FileLock lock);
  Task<Status> ReleaseLocks(LockHolder holder);

  Runtime& runtime_;
  VolumeClient& client_;
  InodeId inode_;
  size_t handle_count_ = 0;
  size_t writable_handle_count_ = 0;
  bool is_unfinished_ = false;
  bool is_page_cached_ = false;
  // Concurrent mutations apply in any order, so a change waits for a CloseFile that is in flight.
  Semaphore finish_mutex_{1};

  // Keeps lock requests in the kernel's order: it sends the RELEASE that ends a flock without waiting for the reply.
  Semaphore lock_mutex_{1};
  // Whoever may hold a lock, and the handle that it used.
  std::map<LockHolder, uint64_t> lock_handles_;
  LockType held_lock_type_ = LockType::kUnlocked;  // As in MutationResult.
  WaitQueue lock_changed_;

  WriteBackQueue write_back_;
};

}  // namespace rowan
