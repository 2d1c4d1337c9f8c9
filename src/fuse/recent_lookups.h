// The last two names that each thread has looked up. The kernel looks up the source and then the target of a rename,
// and the name of an unlink or open, directly before it sends that request.
//
// They also keep two hosts that rename one name to the same target from both succeeding. The kernel returns success
// without a request if both lookups find one inode, which happens when the other host renames in between. So that
// second lookup fails with ESTALE, upon which the kernel repeats the whole call.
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
  // Call it first for a GETATTR. A call sends only one for its file, so a second one belongs to another call.
  void ForgetEarlierCall(pid_t thread_id);
  // For a GETATTR. It ends the thread's lookups, but the permission check of an open leaves `attributes` for
  // FindFileOfCall.
  void RecordAttributes(pid_t thread_id, const Attributes& attributes);
  // For a lookup that is answered without a result, so that Find returns no older one.
  void ForgetName(pid_t thread_id, const LookupQuery& lookup);
  // The result of `lookup`, if it is one of the thread's last two. It is valid until the next suspension.
  const Result<Attributes>* Find(pid_t thread_id, const LookupQuery& lookup);
  bool IsLastLookupIn(pid_t thread_id, InodeId directory);
  // The whole attributes of the file `inode`, if they have been fetched during the open or stat in which the thread
  // now waits.
  Task<std::optional<Attributes>> FindFileOfCall(pid_t thread_id, InodeId inode);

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
    bool has_sent_getattr = false;  // Since `last`.
  };

  // Null unless it has found `inode`.
  const Lookup* FindLastLookup(pid_t thread_id, InodeId inode);

  PosixRuntime& runtime_;
  ViewReader& reader_;
  LruCache<pid_t, ThreadLookups> threads_;
};

}  // namespace rowan
