// The facts about a request's caller that the request itself lacks. Each may be unknown, so every user has a safe
// behavior without it. ProcInspector reads them from /proc, and the simulator has its own.
#pragma once

#include <memory>
#include <set>

#include "fuse/caller/call_layout.h"
#include "runtime/runtime.h"
#include "runtime/thread_activity.h"

namespace rowan {

// Why the kernel has sent a LOOKUP, a SETATTR or a GETATTR. All fields are false if that is unknown.
struct RequestOrigin {
  bool is_known = false;
  bool is_permission_check = false;
  bool is_revalidation = false;      // The kernel has the name cached.
  bool is_first_lookup = false;      // It does not.
  bool is_of_renamed_entry = false;  // Of a rename's source or target, and not of a directory on their paths.
  // Of a SETATTR with a size: the caller's own truncation, or the kernel's after a failed asynchronous write.
  bool is_of_truncation = false;
  bool is_of_write = false;
  bool is_of_attribute_change = false;  // Of a REMOVEXATTR: the SETATTR of the same call follows.
};

// The request for which a thread waits. It decides which kernel locks the thread can hold.
enum class WaitingRequest : uint8_t {
  kPathWalk,
  kOptionalPathWalk,  // The same, but the call is unknown wherever an execve could block the inspection.
  kTransfer,          // A direct READ or WRITE, but not of a program that execve has opened.
  kOther,
};

struct CallerCredentials {
  uid_t user_id = 0;  // For file systems.
  std::vector<uint64_t> group_ids;
  uint64_t capabilities = 0;
};

struct EntryName {
  std::string name;
  InodeId directory_inode;  // Set if the name may be that of a working directory.
};

// The directory of an ioctl.
struct CallerDirectory {
  uint64_t node = 0;
  uint64_t usual_node = 0;  // Differs from `node` for an alias.
  // The caller's claim, which may be false.
  std::optional<uint32_t> descriptor;
};

enum class ExitKind : uint8_t {
  kOther,  // Also for a running thread, and for the usual end of a pipeline's stage or of a pool's forked worker.
  kSuccessful,
  kTerminated,  // By SIGTERM.
  kKilled,
};

// The value of CallerInspector::CountSignals when a process last ran a handler, or 0 if none is known.
struct HandledSignals {
  uint64_t last_termination = 0;  // SIGINT or SIGTERM.
  uint64_t last_hangup = 0;       // SIGHUP, SIGQUIT or SIGXCPU, after which many programs continue.
};

class ProcessMonitor {
 public:
  virtual ~ProcessMonitor() = default;
  // As CallerInspector::IsBeingKilled. It also answers after the process has been reaped, as far as the kernel tells.
  virtual bool WasKilled() const = 0;
  // Empty until the process has ended. Then whether its exit status is known to differ from 0.
  virtual std::optional<bool> HasFailed() const = 0;
};

enum class WaitState : uint8_t {
  kRunnable,
  kPage,  // The thread sleeps until a page is unlocked or written.
  // It is in an uninterruptible sleep, as for a page, in a function that the kernel does not name.
  kUnknown,
  kOther,  // Also for a thread that has exited or is hidden.
};

class CallerInspector {
 public:
  virtual ~CallerInspector() = default;

  // The call in progress.
  virtual Task<RequestOrigin> FindRequestOrigin(pid_t thread_id) = 0;
  virtual Task<SystemCall> FindSystemCall(pid_t thread_id, WaitingRequest request) = 0;
  // True only if the call is certain to be an F_SETLKW whose descriptor has been closed.
  virtual Task<bool> IsLockDescriptorClosed(pid_t thread_id) = 0;
  // As ReadWriteCallCount, ReadCallLayout and ReadLaterParts.
  virtual Task<std::optional<uint64_t>> CountWriteCalls(pid_t thread_id) = 0;
  virtual Task<CallLayout> FindReadLayout(pid_t thread_id, size_t request_page_count) = 0;
  virtual Task<std::optional<Buffer>> FindLaterParts(CallPart write, bool may_be_continuation,
                                                     size_t request_page_count) = 0;

  // Its rights.
  virtual std::optional<CallerCredentials> FindCredentials(pid_t thread_id) = 0;
  // Whether the thread's user namespace has both ids.
  virtual bool AreIdsMapped(pid_t thread_id, uid_t user_id, gid_t group_id) = 0;
  // The setting fs.protected_SUBJECT, or its strictest level if that is unknown.
  virtual int GetProtectionLevel(std::string_view subject) = 0;
  // As ListSubmounts, for the thread's descriptor of `directory`. It fails unless it can prove the list complete.
  virtual Result<std::vector<std::string>> FindSubmounts(pid_t thread_id, const CallerDirectory& directory) = 0;
  // Its soft RLIMIT_FSIZE. UINT64_MAX if it has none, or that is unknown.
  virtual uint64_t FindFileSizeLimit(pid_t thread_id) = 0;

  // The state of a thread.
  virtual std::optional<ThreadActivity> FindActivity(pid_t thread_id) = 0;
  virtual WaitState FindWaitState(pid_t thread_id) = 0;
  // Those that are pending and not blocked. Bit N - 1 is signal N.
  virtual uint64_t FindSignals(pid_t thread_id) = 0;
  // Whether it is exiting because of a signal, or with a status that a signal handler may have chosen.
  virtual bool IsBeingKilled(pid_t thread_id) = 0;
  virtual ExitKind FindExitKind(pid_t thread_id) = 0;
  // Whether the file `node` is its descriptor 2, or its parent's if it has no descriptors left.
  virtual Task<bool> IsStandardError(pid_t thread_id, uint64_t node) = 0;
  virtual bool HasExited(pid_t thread_id) = 0;

  // Its process, whose id is 0 if it is unknown.
  virtual pid_t FindProcess(pid_t thread_id) = 0;
  // Grows whenever any process runs a handler for one of HandledSignals. Always 0 where that cannot be observed.
  virtual uint64_t CountSignals() = 0;
  virtual HandledSignals FindHandledSignals(pid_t process_id) = 0;
  // May return null, unless FindHandledSignals has returned a signal.
  virtual std::shared_ptr<ProcessMonitor> MonitorProcess(pid_t process_id) = 0;
  virtual bool IsUnmountCommand(pid_t thread_id) = 0;
  virtual bool IsSambaServer(pid_t process_id) = 0;
  // The inode numbers of the TCP sockets of an smbd. Empty for another program.
  virtual std::optional<std::set<uint64_t>> ListSambaSockets(pid_t process_id) = 0;
  // False only if the smbd is certain to close a file for its client's CLOSE.
  virtual bool MayBeSambaCleanup(pid_t process_id) = 0;

  // Searches of all processes. This one returns once each runnable thread with `node` open has run or slept.
  virtual Task<> WaitForPreemptedFileUsers(uint64_t node) = 0;
  // Whether the name leads to a mount point within a Rowan mount, or is that of a working directory.
  virtual Task<bool> IsEntryBusy(EntryName entry) = 0;
};

}  // namespace rowan
