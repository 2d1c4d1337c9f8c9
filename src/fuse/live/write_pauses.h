// If no update can reach an open file (KernelPermissions), the kernel gets its permissions only from the reply to a
// check, and discards that reply if a write of this host returns meanwhile. The check follows a LOOKUP in the same
// call. So the file's writes pause from before the LOOKUP's reply until the check's reply has been applied.
//
// Writes and pauses take turns in the order of their arrival, so neither can starve the other.
#pragma once

#include <map>
#include <set>

#include "base/lru_cache.h"
#include "fuse/page_cache/pending_replies.h"
#include "runtime/synchronization.h"

namespace rowan {

class WritePauses {
 public:
  explicit WritePauses(Kernel& kernel);

  // `write` includes its reply.
  Task<Status> RunWrite(InodeId inode, pid_t thread_id, Task<Status> write);
  // Completes when the earlier writes have returned. Later ones wait for RecordCheck, unless the thread sends no check.
  // Keep the result until the reply to the LOOKUP.
  Task<std::shared_ptr<void>> PauseWrites(InodeId inode, pid_t thread_id);
  // Keep the result during a GETATTR, so that a pause lasts however long its check takes.
  std::shared_ptr<void> BeginCheck(InodeId inode, pid_t thread_id);
  // Call it right before the reply to a GETATTR. Returns whether no write can make the kernel discard that reply.
  bool RecordCheck(InodeId inode, pid_t thread_id);

 private:
  // The inode, and the position in the order of arrival.
  using Key = std::pair<InodeId, uint64_t>;
  struct Pause {
    ThreadProgress checker;
    PendingReplies check_reply;
    bool has_drained_writes = false;
    bool is_checked = false;
    // It has other owners during the LOOKUP and during the check.
    std::shared_ptr<void> requests = std::make_shared<bool>();
    std::optional<TimePoint> check_deadline;
  };

  bool HasEnded(Pause& pause);
  bool HasEarlierPause(Key key);
  bool HasEarlierWrite(Key key) const;
  // The pause that waits for a check by `thread_id`, or `pauses_.end()`.
  std::map<Key, Pause>::iterator FindUncheckedPause(InodeId inode, pid_t thread_id);
  void RecordWriteReply(InodeId inode, pid_t thread_id);

  Kernel& kernel_;
  uint64_t arrival_count_ = 0;
  std::map<Key, Pause> pauses_;
  std::set<Key> writes_;  // Waiting or running.
  // The threads that have last been answered. Each touches the attributes when it next runs.
  LruCache<InodeId, std::vector<pid_t>> writer_ids_;
};

}  // namespace rowan
