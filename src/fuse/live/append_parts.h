// Orders the parts of an asynchronous write that may be an append.
//
// The kernel sends all parts at once, at offsets that follow its own file size. Only the first can show that this size
// is outdated. So each later part waits for the previous one, and is refused with it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/lru_cache.h"
#include "fuse/caller/caller_inspector.h"
#include "runtime/synchronization.h"

namespace rowan {

class AppendParts {
 public:
  explicit AppendParts(CallerInspector& inspector);

  // Runs the `handler` of each direct WRITE, from its arrival on. `may_be_at_end` says whether it may have the offset
  // of an append then.
  Task<Status> RunWrite(CallPart part, bool may_be_at_end, Task<Status> handler);
  // For the current request. Otherwise its offset is the caller's, even if a parallel write has made it the size.
  bool MayBeAppend() const { return !overwrite_request_ids_.contains(current_task_context); }

 private:
  struct Part {
    uint64_t end_offset = 0;
    Future<bool> is_refused;
  };

  // Whether `part` is certain to begin a synchronous call, and so to be no part of an earlier one.
  Task<bool> IsSynchronousCall(CallPart part);

  CallerInspector& inspector_;
  // By thread and handle, the last write, if it may be a part of an append with further parts.
  LruCache<std::pair<pid_t, uint64_t>, Part> last_parts_;
  absl::flat_hash_set<uint64_t> overwrite_request_ids_;
};

}  // namespace rowan
