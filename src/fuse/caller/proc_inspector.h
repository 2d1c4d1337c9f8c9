// The CallerInspector of a real mount. The longer methods have their own source files in this directory.
#pragma once

#include "base/lru_cache.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/exit_listener.h"
#include "fuse/caller/signal_tracer.h"
#include "fuse/caller/thread_progress.h"
#include "runtime/batcher.h"
#include "runtime/process_status.h"
#include "runtime/worker_call.h"

namespace rowan {

// For a worker's read of /proc that takes a kernel lock which the caller's process may hold until it gets a reply.
inline constexpr Duration kInspectionTimeout = 1s;

// Parses the text of /proc/PID/mountinfo: whether `name` is on the path from the root of any Rowan mount to a mount
// point within it.
bool LeadsToMountPoint(std::string_view mount_table, std::string_view name);

class ProcInspector final : public CallerInspector {
 public:
  explicit ProcInspector(PosixRuntime& runtime);

  // For a mount that can have writers: subscribes to the kernel's events about signals and exits.
  void StartProcessEvents();
  void set_device_number(dev_t device_number) { device_number_ = device_number; }

  Task<RequestOrigin> FindRequestOrigin(pid_t thread_id) override;
  Task<SystemCall> FindSystemCall(pid_t thread_id, WaitingRequest request) override;
  Task<bool> IsLockDescriptorClosed(pid_t thread_id) override;
  Task<std::optional<uint64_t>> CountWriteCalls(pid_t thread_id) override;
  Task<CallLayout> FindReadLayout(pid_t thread_id, size_t request_page_count) override;
  Task<std::optional<Buffer>> FindLaterParts(CallPart write, bool may_be_continuation,
                                             size_t request_page_count) override;
  std::optional<CallerCredentials> FindCredentials(pid_t thread_id) override;
  bool AreIdsMapped(pid_t thread_id, uid_t user_id, gid_t group_id) override;
  int GetProtectionLevel(std::string_view subject) override;
  Result<std::vector<std::string>> FindSubmounts(pid_t thread_id, const CallerDirectory& directory) override;
  uint64_t FindFileSizeLimit(pid_t thread_id) override;
  std::optional<ThreadActivity> FindActivity(pid_t thread_id) override { return ReadThreadActivity(thread_id); }
  WaitState FindWaitState(pid_t thread_id) override;
  uint64_t FindSignals(pid_t thread_id) override;
  bool IsBeingKilled(pid_t thread_id) override;
  ExitKind FindExitKind(pid_t thread_id) override;
  Task<bool> IsStandardError(pid_t thread_id, uint64_t node) override;
  bool HasExited(pid_t thread_id) override { return HasThreadExited(thread_id); }
  pid_t FindProcess(pid_t thread_id) override;
  std::shared_ptr<ProcessMonitor> MonitorProcess(pid_t process_id) override;
  uint64_t CountSignals() override;
  HandledSignals FindHandledSignals(pid_t process_id) override;
  bool IsUnmountCommand(pid_t thread_id) override;
  bool IsSambaServer(pid_t process_id) override;
  std::optional<std::set<uint64_t>> ListSambaSockets(pid_t process_id) override;
  bool MayBeSambaCleanup(pid_t process_id) override;
  Task<> WaitForPreemptedFileUsers(uint64_t node) override;
  Task<bool> IsEntryBusy(EntryName entry) override;

 private:
  class PidfdMonitor;
  using FileUsers = Result<std::vector<ThreadProgress>>;

  Task<> DrainSignalRings();
  // For an exiting thread. False only if no signal that could make a program fail has reached its process.
  bool MayHaveHandledSignal(pid_t thread_id);
  void RecordFailedExit(pid_t process_id, int wait_status);
  static Task<Result<std::vector<Result<bool>>>> ScanForEntries(PosixRuntime& runtime, std::vector<EntryName> entries,
                                                                Duration timeout);
  static Task<Result<std::vector<FileUsers>>> ScanForFileUsers(PosixRuntime& runtime, std::vector<InodeId> inodes,
                                                               Duration timeout);
  // Empty unless a short poll finds the thread asleep.
  std::optional<SystemCall> TryReadTransferCall(pid_t thread_id);

  PosixRuntime& runtime_;
  dev_t device_number_ = 0;                       // Of the mount.
  Batcher<EntryName, Result<bool>> entry_scans_;  // Concurrent calls share one scan of /proc.
  Batcher<InodeId, FileUsers> user_scans_;        // The same.
  LruCache<pid_t, FileDescriptor> call_files_;    // The /proc/TID/syscall of recent readers and writers.
  LruCache<pid_t, std::weak_ptr<PidfdMonitor>> process_monitors_;
  uint64_t signal_count_ = 0;
  SignalTracer termination_signals_{signal_count_};
  SignalTracer hangup_signals_{signal_count_};
  SignalTracer other_signals_{signal_count_};  // Separate, because a JVM handles so many that their ring overflows.
  SignalTracer queued_signals_{signal_count_};
  SignalTracer kill_signals_{signal_count_};  // Started only if no exit status is available.
  ExitListener exit_listener_{[this](pid_t process_id, int wait_status) { RecordFailedExit(process_id, wait_status); }};
  TaskGroup ring_drains_;
};

}  // namespace rowan
