// If no update can reach an open file (KernelPermissions), the kernel gets its permissions only from the reply to a
// check, and discards that reply if a write of this host returns meanwhile. The check follows a LOOKUP in the same
// call. So the file's writes pause from before the LOOKUP's reply until the check's reply has been applied.
#pragma once

#include <map>
#include <set>

#include "fuse/page_cache/pending_replies.h"
#include "runtime/synchronization.h"

namespace rowan {

class WritePauses {
 public:
  explicit WritePauses(Kernel& kernel) : kernel_(kernel) {}

  // `write` includes its reply.
  Task<Status> RunWrite(InodeId inode, pid_t thread_id, Task<Status> write);
  // Completes when the writes in progress have returned. Later ones wait for RecordCheck, but only for a short time.
  Task<> PauseWrites(InodeId inode, pid_t thread_id);
  // Call it right before the reply to a GETATTR. Returns whether that reply ends a pause.
  bool RecordCheck(InodeId inode, pid_t thread_id);

 private:
  struct Pause {
    TimePoint end_time;
    std::set<pid_t> checker_ids;  // The threads whose GETATTR is expected.
    PendingReplies replies;
  };

  bool IsPaused(Pause& pause);

  Kernel& kernel_;
  std::map<InodeId, Pause> pauses_;
  std::multimap<InodeId, pid_t> running_writes_;
};

}  // namespace rowan
