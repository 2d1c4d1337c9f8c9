#include "fuse/directory_checks.h"

#include <unistd.h>

#include "fuse/kernel_stack.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 16 * 1024;
// A directory that has become quiet gets its lease back, which ends the inspections.
constexpr size_t kChecksPerLeaseRequest = 128;
constexpr size_t kMaxLeaseRequestCount = 16;

}  // namespace

DirectoryChecks::DirectoryChecks(PosixRuntime& runtime, ViewReader& reader)
    : runtime_(runtime),
      reader_(reader),
      can_read_stacks_(!ReadKernelStack(gettid()).empty()),
      check_counts_(kMaxDirectoryCount) {}

Task<bool> DirectoryChecks::IsUnleasedCheck(pid_t thread_id, InodeId inode) {
  if (thread_id == 0 || check_counts_.Find(inode) == nullptr ||
      reader_.FindLeasedAttributes(GetAttributesQuery{inode})) {
    co_return false;
  }
  const KernelStack stack = co_await FindStackOfDirectoryRequest(runtime_, thread_id);
  co_return stack.Contains("fuse_do_getattr") && stack.Contains("fuse_permission");
}

Task<Result<Attributes>> DirectoryChecks::AnswerCheck(InodeId directory) {
  size_t* const check_count = check_counts_.Find(directory);
  if (check_count != nullptr && ++*check_count % kChecksPerLeaseRequest == 0 &&
      lease_requests_.size() < kMaxLeaseRequestCount) {
    lease_requests_.Spawn(reader_.Prefetch(GetAttributesQuery{directory}));
  }
  co_return co_await reader_.RunQuery(GetAttributesQuery{directory, /*is_for_traversal=*/true});
}

void DirectoryChecks::RecordDirectory(InodeId directory) {
  if (can_read_stacks_ && check_counts_.Find(directory) == nullptr) check_counts_.Insert(directory, 0);
}

}  // namespace rowan
