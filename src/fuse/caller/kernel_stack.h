// The kernel functions in which a thread waits for a FUSE reply, from /proc/TID/stack. They show why the kernel has
// sent a request. Only root can read them, and their names vary, so every user has a safe behavior without a match.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "fuse/caller/system_call.h"

namespace rowan {

class KernelStack {
 public:
  KernelStack() = default;
  explicit KernelStack(std::string text) : text_(std::move(text)) {}

  bool empty() const { return text_.empty(); }
  // Also true for the compiler's copies of the function, such as NAME.isra.0.
  bool Contains(std::string_view function_name) const;

 private:
  std::string text_;
};

// It takes a kernel lock that the thread's process may hold until it gets a reply: use InspectCaller.
KernelStack ReadKernelStack(pid_t thread_id);
// For a thread that waits for a LOOKUP, or for the GETATTR of a directory. It needs no thread hop from Linux 5.8 on.
Task<KernelStack> FindStackOfDirectoryRequest(PosixRuntime& runtime, pid_t thread_id);
// As FindSystemCall, for such a thread. It delays an execve by milliseconds at most.
Task<SystemCall> FindCallOfDirectoryRequest(PosixRuntime& runtime, pid_t thread_id);

}  // namespace rowan
