// Decides whether a file has stayed empty because the process that had inherited it to write it was killed (I17).
//
// Jobs also end helpers that inherit their descriptors and never write. So a kill does not count for a standard error,
// and SIGTERM does not count if the process that opened the file exits with 0 while it still has that file open.
#pragma once

#include "fuse/caller/caller_inspector.h"

namespace rowan {

struct EmptyFileHolders {
  // Call it for each FLUSH of a writable handle while the file `node` is empty.
  Task<> RecordClose(CallerInspector& inspector, pid_t thread_id, uint64_t node, bool is_opener);
  bool HasKilledWriter() const {
    return !is_standard_error && (has_killed_holder || (has_terminated_holder && !has_successful_opener));
  }

  bool operator==(const EmptyFileHolders&) const = default;

  bool is_standard_error = false;
  bool has_killed_holder = false;
  bool has_terminated_holder = false;
  bool has_successful_opener = false;
};

}  // namespace rowan
