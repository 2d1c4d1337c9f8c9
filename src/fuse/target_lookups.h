// Spares a create or rename the validation of its new name.
//
// The kernel looks that name up first, and holds the directory's lock meanwhile. In a directory that hosts share, no
// lease proves a name absent. But the commit decides whether it exists anyway, so that one lookup may claim that it
// does not. No other lookup may, so the caller's kernel stack must show it (journal/permissions.md).
#pragma once

#include <sys/types.h>

#include <string>

#include "base/ids.h"
#include "base/lru_cache.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class TargetLookups {
 public:
  explicit TargetLookups(PosixRuntime& runtime);

  // True if the kernel has no entry for `name`, and answers ENOENT with a CREATE of that name or, if
  // `allows_rename`, a RENAME to it.
  Task<bool> MayClaimAbsence(pid_t thread_id, std::string name, bool allows_rename);
  // Only directories to which this host has added a name are worth the inspection.
  bool InspectsDirectory(InodeId directory);
  void RecordNewName(InodeId directory);
  // For a CREATE that has found its name. It has wasted a commit, and needs a true lookup if the kernel repeats it.
  void RecordExistingName(InodeId directory);

 private:
  PosixRuntime& runtime_;
  // By directory, the time from which its lookups are inspected.
  LruCache<InodeId, TimePoint> start_times_;
};

}  // namespace rowan
