// Reads and lowers the size that the kernel has for a file, through a caller's link below /proc. No notification can
// lower that size, and the kernel may ignore a short read without telling the mount (journal/page-cache.md).
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class KernelSizeProbe {
 public:
  // Empty if /proc shows no descriptor of `inode` in that thread, or files of that number on several mounts.
  static Task<std::optional<KernelSizeProbe>> Find(PosixRuntime& runtime, pid_t thread_id, InodeId inode);

  // Sends no request. Empty once the descriptor has been closed.
  std::optional<uint64_t> ReadSize() const;
  // Makes the kernel send GETATTR for a new process, and returns its id, or 0. A thread of this process cannot do it:
  // it would survive SIGKILL until the reply, which no successor sends before this process has ended.
  pid_t StartStatProcess() const;
  static Task<> ReapProcess(PosixRuntime& runtime, pid_t process_id);

 private:
  KernelSizeProbe(std::string path, InodeId inode) : path_(std::move(path)), inode_(inode) {}

  std::string path_;
  InodeId inode_;
};

}  // namespace rowan
