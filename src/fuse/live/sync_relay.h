// Makes `sync` and `syncfs` save a block mount's buffered changes on a kernel that does not send SYNCFS.
//
// Both calls write the dirty pages of the mount's loop device, and wait for those under write-back. The device's one
// page is kept dirty. Its write-back arrives as a WRITE of the BackingConnection, whose reply follows a flush.
//
// Invariant: the gate is open only if the page was dirtied after the last WRITE arrived. So a change is buffered only
// while another WRITE is certain to follow it. Nothing but the gate depends on the dirtying, which may wait for a
// WRITE.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "client/write_back/buffering_gate.h"
#include "fuse/supervisor/mount_point.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

class SyncRelay {
 public:
  // `mount` has a BackingConnection. `flush` runs on `runtime`'s loop.
  SyncRelay(PosixRuntime& runtime, const KernelMount& mount, BufferingGate& gate, std::function<Task<Status>()> flush);
  // Closes the gate, and leaves the page clean.
  ~SyncRelay();

 private:
  // On the thread of `server_`.
  int HandleWrite();
  std::optional<int> WaitForFlush();
  // On the loop.
  Task<> ServeFlushRequests();
  // On a thread with private descriptors.
  Status KeepPageDirty(dev_t device_number, const std::string& label);

  void WaitForDirtyPage(std::unique_lock<std::mutex>& lock);

  PosixRuntime& runtime_;
  BufferingGate& gate_;
  const std::function<Task<Status>()> flush_;
  const KernelMount mount_;  // Without its BackingConnection.
  const FileDescriptor flush_request_event_;
  const FileDescriptor flush_result_event_;
  std::atomic<int> flush_error_number_ = 0;

  std::mutex mutex_;  // Also for changes of `gate_.is_open`.
  std::condition_variable changed_;
  uint64_t write_count_ = 0;
  bool is_stopping_ = false;  // The page is not dirtied again.

  TaskGroup flushes_;
  std::optional<BackingFileServer> server_;
  std::thread dirtying_thread_;
};

}  // namespace rowan
