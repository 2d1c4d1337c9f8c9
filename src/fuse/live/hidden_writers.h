// Notices killed writers outside the mount's PID namespace, whose requests have a lock owner but no thread id (I17).
//
// The signal that has killed a process stays pending while it exits, unless it dumps core, so an INTERRUPT follows its
// FLUSH at once. But so does one for a handled signal during `close`, and a dying process may be preempted before it
// sends its own. So a late INTERRUPT is only a suspicion, which a later request of that lock owner refutes. An
// immediate one cannot be refuted in that way, because the next process often gets the lock owner of the dead one.
//
// For the same reason, a lock owner that has closed the file since its last write may be a helper that has never
// written, as well as a writer that has closed a duplicate descriptor. Any later write to the file refutes that one.
#pragma once

#include <map>

#include "base/lru_cache.h"
#include "fuse/device/fuse_connection.h"

namespace rowan {

class HiddenWriters {
 public:
  explicit HiddenWriters(Runtime& runtime);

  void RecordWrite(InodeId inode, uint64_t lock_owner);
  // For the FLUSH of a writable handle of an unfinished file. Returns whether its sender counts as killed.
  Task<bool> RecordClose(fuse_req_t request, InodeId inode, uint64_t lock_owner);
  // For the RELEASE of a writable handle. Returns whether a suspicion has timed out.
  Task<bool> WaitForSuspects(InodeId inode);
  // Call it when the file is truncated to zero, and when its last writable handle is gone.
  void ForgetFile(InodeId inode);

 private:
  struct Suspect {
    TimePoint deadline;
    bool is_writer = false;
    bool may_be_helper = false;
    bool has_exited = false;  // Its INTERRUPT was immediate.
  };

  void RecordSurvival(uint64_t lock_owner);
  void ForgetNonWriters(InodeId inode);

  Runtime& runtime_;
  // For each file with a WRITE, the lock owners that have sent one, and whether each has sent a FLUSH since.
  std::map<InodeId, std::map<uint64_t, bool>> writers_;
  std::map<std::pair<InodeId, uint64_t>, Suspect> suspects_;  // By file and lock owner.
  // The lock owners that have survived an INTERRUPT, and the time until which further ones do not count.
  LruCache<uint64_t, TimePoint> signal_handlers_;
  WaitQueue suspects_changed_;
};

}  // namespace rowan
