// The last two names that each thread has looked up, which keep two hosts that rename one name to the same target from
// both succeeding. The kernel returns success without a request if the lookups of source and target find one inode,
// which happens when the other host renames in between. So that second lookup fails with ESTALE, upon which the kernel
// repeats the whole call.
//
// A recorded result may be of an earlier call, so it never answers a request (I19).
#pragma once

#include <sys/types.h>

#include "base/lru_cache.h"
#include "client/view_reader.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class RecentLookups {
 public:
  RecentLookups(PosixRuntime& runtime, ViewReader& reader);

  // Returns true if `lookup` has found the same inode as the thread's previous one, under another name.
  bool RecordLookup(pid_t thread_id, const LookupQuery& lookup, const Result<Attributes>& result);
  // After RecordLookup has returned true: whether that lookup must fail with ESTALE.
  Task<bool> IsRenameRace(pid_t thread_id);
  // For a request that cannot come between the two lookups of one rename.
  void ForgetThread(pid_t thread_id) { threads_.Erase(thread_id); }

 private:
  struct Lookup {
    LookupQuery query;
    Result<Attributes> result;
  };
  struct ThreadLookups {
    Lookup previous;
    Lookup last;
    int refusal_count = 0;  // Of `last`.
    bool is_last_refused = false;
  };

  PosixRuntime& runtime_;
  ViewReader& reader_;
  LruCache<pid_t, ThreadLookups> threads_;
};

}  // namespace rowan
