// Spares the kernel's permission checks their validation, in a directory that other hosts keep changing.
//
// The kernel sends a GETATTR before it passes or changes a directory, often under the directory's lock. The request is
// the same as that of a `stat`, which needs fresh times, but the caller's kernel stack tells them apart. A check is
// answered from the lease on the directory's permissions, which changes of its entries do not revoke. The stale times
// in that reply reach no `stat`, which returns only the reply to its own request (journal/permissions.md).
#pragma once

#include <sys/types.h>

#include "base/lru_cache.h"
#include "client/view_reader.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class DirectoryChecks {
 public:
  DirectoryChecks(PosixRuntime& runtime, ViewReader& reader);

  // Returns true if `inode` is a directory whose attributes are not leased, and the thread's GETATTR of it is certain
  // to be a permission check.
  Task<bool> IsUnleasedCheck(pid_t thread_id, InodeId inode);
  // The reply to such a request. Only the type, mode and owner are fresh.
  Task<Result<Attributes>> AnswerCheck(InodeId directory);
  // A GETATTR does not name the type of its inode, so only recorded directories are inspected.
  void RecordDirectory(InodeId directory);

 private:
  PosixRuntime& runtime_;
  ViewReader& reader_;
  const bool can_read_stacks_;
  LruCache<InodeId, size_t> check_counts_;
  TaskGroup lease_requests_;
};

}  // namespace rowan
