#include "fuse/caller/empty_file_holders.h"

namespace rowan {

Task<> EmptyFileHolders::RecordClose(CallerInspector& inspector, pid_t thread_id, uint64_t node, bool is_opener) {
  if (thread_id == 0 || is_standard_error) co_return;
  const ExitKind kind = inspector.FindExitKind(thread_id);
  has_killed_holder |= kind == ExitKind::kKilled;
  has_terminated_holder |= kind == ExitKind::kTerminated;
  has_successful_opener |= kind == ExitKind::kSuccessful && is_opener;
  // A redirection closes the original descriptor, so this runs while the process still has its descriptor 2.
  if (co_await inspector.IsStandardError(thread_id, node)) is_standard_error = true;
}

}  // namespace rowan
