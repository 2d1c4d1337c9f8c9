// The system call in which another thread sleeps, from /proc/TID/syscall.
//
// The file needs the right to trace the thread, and shows nothing of AIO or io_uring. So every user of it has a safe
// behavior for an unknown call.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "runtime/file_descriptor.h"

namespace rowan {

enum class CallKind : uint8_t {
  kUnknown,
  kRead,
  kWrite,
  kSplice,  // Also sendfile and copy_file_range.
  kOpen,
  kHandleOpen,  // open_by_handle_at.
  kRename,
  kTruncate,       // Only ftruncate.
  kOtherPathCall,  // Such as stat, unlink and chmod.
};

struct SystemCall {
  CallKind kind = CallKind::kUnknown;
  int flags = 0;  // RWF_*, or O_* for kOpen. The other fields are those of kRead and kWrite.
  // A buffer and its length, or an array of iovec and its element count.
  bool is_vectored = false;
  uint64_t address = 0;
  uint64_t count = 0;
  std::optional<uint64_t> offset;  // Empty if the call uses the file position.
  // For kUnknown: the call is io_submit or io_uring_enter, as opposed to one that could not be inspected.
  bool is_submission = false;
  bool is_aio_submission = false;  // It is io_submit.
  // For kUnknown: the descriptor of an fcntl with F_SETLKW.
  std::optional<uint32_t> lock_descriptor;

  bool operator==(const SystemCall&) const = default;
};

SystemCall ParseSystemCall(std::string_view text);

// These take kernel locks that the thread's process may hold for as long as it sleeps: use CallOnWorker.
// `file` is a /proc/TID/syscall. Empty while the thread is running.
std::optional<SystemCall> TryReadSystemCall(const FileDescriptor& file);
SystemCall ReadSystemCall(pid_t thread_id);
// How many write calls the thread has completed. Empty if that is unknown.
std::optional<uint64_t> ReadWriteCallCount(pid_t thread_id);
// The buffers of a kRead or kWrite, as addresses of the thread. Empty if they cannot be read.
std::vector<iovec> ReadCallBuffers(pid_t thread_id, const SystemCall& call);
std::optional<Buffer> ReadCallerMemory(pid_t thread_id, const std::vector<iovec>& buffers);

}  // namespace rowan
