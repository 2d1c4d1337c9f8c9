// Keeps two hosts that rename one name to the same target from both succeeding.
//
// The kernel looks up the source, then the target, and returns success without a request if both are one inode. That
// happens when the other host renames in between. So a thread that finds an inode with a single link under two names
// in a row gets ESTALE, upon which the kernel repeats the whole call.
#pragma once

#include <sys/types.h>

#include "base/lru_cache.h"
#include "rpc/schema/query.h"

namespace rowan {

class RenameRaceDetector {
 public:
  // True if the lookup must fail with ESTALE. The caller then makes sure that the next path walk through the directory
  // sends a GETATTR, which tells the repeated call from a second lookup of the first.
  bool RecordLookup(pid_t thread, const LookupQuery& lookup, const Result<Attributes>& result);
  // A new call begins with a GETATTR of a directory. None comes between the two lookups of one rename.
  void RecordGetAttributes(pid_t thread);
  void RecordMutation(pid_t thread) { last_lookups_.Erase(thread); }

 private:
  static constexpr size_t kMaxThreadCount = 4096;

  struct LastLookup {
    InodeId directory;
    std::string name;
    InodeId inode;
    InodeId previous_inode;  // Found under the name before this one.
    int refusal_count = 0;
  };

  LruCache<pid_t, LastLookup> last_lookups_{kMaxThreadCount};
};

}  // namespace rowan
