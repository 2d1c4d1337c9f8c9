#include "fuse/caller/proc_inspector.h"

#include <unistd.h>

#include "fuse/caller/kernel_stack.h"
#include "fuse/caller/process_status.h"

namespace rowan {
namespace {

// Each line of the map has the first id inside the namespace, the first id in the reader's, and a count.
bool IsIdMapped(pid_t thread_id, std::string_view map_name, uint64_t id) {
  const std::vector<uint64_t> numbers = ParseNumbers(ReadProcessFile(thread_id, map_name), 10);
  for (size_t index = 0; index + 2 < numbers.size(); index += 3) {
    if (id - numbers[index + 1] < numbers[index + 2]) return true;
  }
  return false;
}

}  // namespace

Task<RequestOrigin> ProcInspector::FindRequestOrigin(pid_t thread_id) {
  static const bool kCanReadStacks = !ReadKernelStack(gettid()).empty();
  if (!kCanReadStacks) co_return RequestOrigin::kUnknown;
  const KernelStack stack = co_await FindStackOfDirectoryRequest(runtime_, thread_id);
  if (stack.Contains("fuse_do_getattr") && stack.Contains("fuse_permission")) co_return RequestOrigin::kPermissionCheck;
  co_return stack.Contains("fuse_dentry_revalidate") ? RequestOrigin::kRevalidation : RequestOrigin::kUnknown;
}

Task<CallKind> ProcInspector::FindCallKind(pid_t thread_id, bool is_in_path_walk) {
  const auto find_call = is_in_path_walk ? FindCallOfDirectoryRequest : FindSystemCall;
  co_return (co_await find_call(runtime_, thread_id)).kind;
}

std::optional<Credentials> ProcInspector::FindCredentials(pid_t thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  const std::vector<uint64_t> user_ids = ParseStatusField(status, "Uid", 10);  // Real, effective, saved, file system.
  const std::vector<uint64_t> effective = ParseStatusField(status, "CapEff", 16);
  if (user_ids.empty() || effective.empty()) return std::nullopt;
  return Credentials{static_cast<uid_t>(user_ids.back()), ParseStatusField(status, "Groups", 10), effective.front()};
}

bool ProcInspector::AreIdsMapped(pid_t thread_id, uid_t user_id, gid_t group_id) {
  return IsIdMapped(thread_id, "uid_map", user_id) && IsIdMapped(thread_id, "gid_map", group_id);
}

}  // namespace rowan
