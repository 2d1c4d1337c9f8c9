// Makes a write of up to kMaxIoBytes one commit (I2) on a kernel that splits it into several requests.
//
// The kernel sends a part only after the previous one has succeeded, and then reports that one as written whatever
// follows. So the first part cannot wait for the others. Instead their bytes are read from the caller's memory and
// committed with it, and their requests are only acknowledged. A call that /proc does not show commits part by part.
#pragma once

#include "base/lru_cache.h"
#include "client/state/retained_memory.h"
#include "fuse/caller/caller_inspector.h"

namespace rowan {

class SplitWrites {
 public:
  SplitWrites(CallerInspector& inspector, RetainedMemory& memory, size_t request_page_count);

  // Calls `commit` with `data` and the later parts of its call, unless an earlier part has included `data`.
  Task<Status> Write(CallPart part, Buffer data, std::function<Task<Status>(Buffer)> commit);

 private:
  // What may follow a thread's last request.
  struct Continuation {
    pid_t thread_id = 0;
    uint64_t request_id = 0;
    uint64_t handle = 0;  // 0 after the last part.
    uint64_t offset = 0;
    uint64_t committed_bytes = 0;  // From `offset` on. 0 if the last request's call is unknown.
  };

  // What was read of a request's call. Requests that differ in a field that both have are of different calls.
  struct CallIdentity {
    std::optional<std::pair<uint64_t, uint64_t>> buffer;  // The address and the count in its arguments.
    std::optional<uint64_t> call_count;                   // The thread's CountWriteCalls.
  };

  struct RetainedContinuation : Continuation {
    RetainedRecord record;
    CallIdentity call;  // Of the last request.
  };

  struct LaterParts {
    std::optional<Buffer> data;
    CallIdentity call;
  };

  // As ReadLaterParts, which most writes are too short to need.
  Task<LaterParts> FindLaterParts(CallPart part, bool may_be_continuation, CallIdentity previous_call);
  void SetContinuation(const Continuation& continuation, CallIdentity call);

  CallerInspector& inspector_;
  RetainedMemory& memory_;
  size_t request_page_count_;
  LruCache<pid_t, RetainedContinuation> continuations_;
};

}  // namespace rowan
