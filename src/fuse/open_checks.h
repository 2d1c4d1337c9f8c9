// Lets an OPEN use the validation of its own call's permission check.
//
// The attributes of a file have a zero timeout, so the `open` system call is certain to send a GETATTR of the file
// before the OPEN. If /proc shows that the thread is in that call, its last GETATTR of the file was therefore answered
// after the call began (I19). Other sources of an OPEN, such as fanotify, may make no check.
#pragma once

#include <sys/types.h>

#include "base/lru_cache.h"
#include "client/view_reader.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class OpenChecks {
 public:
  OpenChecks(PosixRuntime& runtime, ViewReader& reader);

  // Call it for every GETATTR of a regular file.
  void RecordAttributes(pid_t thread_id, const Attributes& file) { last_files_.Insert(thread_id, file); }
  // Fresh attributes for the thread's OPEN of `inode` with `flags`.
  Task<Result<Attributes>> FetchAttributes(pid_t thread_id, InodeId inode, int flags);

 private:
  PosixRuntime& runtime_;
  ViewReader& reader_;
  LruCache<pid_t, Attributes> last_files_;
};

}  // namespace rowan
