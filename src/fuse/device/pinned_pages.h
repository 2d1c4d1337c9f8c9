// The kernel pins the caller's buffer before it sends a direct READ. If that buffer lies in a shared mapping, an
// invalidation of the mapped file still removes its pages from the cache, and the reply then fills pages that are never
// written back. No request shows when the pages were pinned, so a READ is refused, and its caller repeats it, if its
// buffer may be in a file whose pages have been dropped since the thread's previous reply.
#pragma once

#include <map>

#include "base/lru_cache.h"
#include "fuse/device/kernel.h"
#include "fuse/page_cache/pending_replies.h"
#include "runtime/synchronization.h"

namespace rowan {

class PinnedPages {
 public:
  // What a READ knows at its arrival.
  struct Read {
    pid_t thread_id = 0;
    uint64_t drop_count = 0;  // Of the drops that had ended before the thread could pin its buffer.
    TimePoint arrival_time;
  };

  explicit PinnedPages(Kernel& kernel);

  // Only files that may have a shared writable mapping matter.
  void AddFile(uint64_t node) { files_.try_emplace(node); }
  void RemoveFile(uint64_t node) {
    files_.erase(node);
    dropping_replies_.erase(node);
  }
  // `drop` continues if the caller is cancelled, as its notification does.
  Task<> RunDrop(uint64_t node, Task<> drop);
  // For pages that the kernel drops itself.
  void RecordDrop(uint64_t node);
  // Call it before the reply to a write or copy, whose thread drops the pages of its range when it next runs.
  void RecordDroppingReply(uint64_t node, pid_t thread_id);
  // Call it before the reply to a request for which the thread has pinned nothing.
  void RecordReply(pid_t thread_id);

  Read BeginRead(pid_t thread_id);
  // Call it right before the reply. kInterrupted if that reply might be lost.
  Task<Status> CheckRead(Read read);

 private:
  struct File {
    size_t running_drop_count = 0;
    uint64_t last_drop_number = 0;
    TimePoint last_drop_time = TimePoint::min();
  };

  Task<> TrackDrop(uint64_t node, Task<> drop, Future<bool> finished);

  Kernel& kernel_;
  std::map<uint64_t, File> files_;
  std::map<uint64_t, PendingReplies> dropping_replies_;  // By node.
  uint64_t drop_count_ = 0;
  size_t running_drop_count_ = 0;
  LruCache<pid_t, uint64_t> thread_drop_counts_;
  TaskGroup drops_;
};

}  // namespace rowan
