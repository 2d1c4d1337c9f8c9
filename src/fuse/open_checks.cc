#include "fuse/open_checks.h"

#include "fuse/caller.h"
#include "fuse/system_call.h"

namespace rowan {
namespace {

constexpr size_t kMaxThreadCount = 4096;

}  // namespace

OpenChecks::OpenChecks(PosixRuntime& runtime, ViewReader& reader)
    : runtime_(runtime), reader_(reader), last_files_(kMaxThreadCount) {}

Task<Result<Attributes>> OpenChecks::FetchAttributes(pid_t thread_id, InodeId inode, int flags) {
  const GetAttributesQuery query{inode};
  // An execve may hold the lock of /proc/TID/syscall.
  const bool can_inspect = thread_id != 0 && GetRequiredBits(flags) != S_IXOTH;
  const Attributes* const last_file = can_inspect ? last_files_.Find(thread_id) : nullptr;
  // A lease answers faster than an inspection.
  if (last_file != nullptr && last_file->inode == inode && !last_file->write_lease_holder &&
      !reader_.FindLeasedAttributes(query)) {
    const Attributes file = *last_file;
    if ((co_await FindSystemCall(runtime_, thread_id)).kind == CallKind::kOpen) co_return file;
  }
  co_return co_await reader_.RunQuery(query);
}

}  // namespace rowan
