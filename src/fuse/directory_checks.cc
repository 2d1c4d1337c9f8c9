#include "fuse/directory_checks.h"

#include <unistd.h>

#include "fuse/kernel_stack.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 16 * 1024;
constexpr size_t kMaxThreadCount = 4096;
// A directory that has become quiet gets its lease back, which ends the inspections.
constexpr size_t kChecksPerLeaseRequest = 128;
constexpr size_t kMaxLeaseRequestCount = 16;

}  // namespace

DirectoryChecks::DirectoryChecks(PosixRuntime& runtime, ViewReader& reader)
    : runtime_(runtime),
      reader_(reader),
      can_read_stacks_(!ReadKernelStack(gettid()).empty()),
      check_counts_(kMaxDirectoryCount),
      last_checks_(kMaxThreadCount) {}

Task<bool> DirectoryChecks::IsUnleasedCheck(pid_t thread_id, InodeId inode) {
  last_checks_.Erase(thread_id);
  if (thread_id == 0 || check_counts_.Find(inode) == nullptr ||
      reader_.FindLeasedAttributes(GetAttributesQuery{inode})) {
    co_return false;
  }
  const KernelStack stack = co_await FindStackOfDirectoryRequest(runtime_, thread_id);
  co_return stack.Contains("fuse_do_getattr") && stack.Contains("fuse_permission");
}

Task<Result<Attributes>> DirectoryChecks::AnswerCheck(pid_t thread_id, InodeId directory) {
  size_t* const check_count = check_counts_.Find(directory);
  if (check_count != nullptr && ++*check_count % kChecksPerLeaseRequest == 0 &&
      lease_requests_.size() < kMaxLeaseRequestCount) {
    lease_requests_.Spawn(reader_.Prefetch(GetAttributesQuery{directory}));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes permissions,
                            co_await reader_.RunQuery(GetAttributesQuery{directory, /*is_for_traversal=*/true}));
  last_checks_.Insert(thread_id, permissions);
  co_return permissions;
}

void DirectoryChecks::RecordDirectory(InodeId directory) {
  if (can_read_stacks_ && check_counts_.Find(directory) == nullptr) check_counts_.Insert(directory, 0);
}

std::optional<Attributes> DirectoryChecks::FindCheckedPermissions(pid_t thread_id, InodeId directory) {
  const Attributes* const checked = last_checks_.Find(thread_id);
  if (checked == nullptr) return std::nullopt;
  const auto leased = reader_.FindLeasedAttributes(GetAttributesQuery{directory, /*is_for_traversal=*/true});
  return leased && leased->attributes == *checked ? std::optional(*checked) : std::nullopt;
}

}  // namespace rowan
