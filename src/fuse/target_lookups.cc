#include "fuse/target_lookups.h"

#include <fcntl.h>

#include <cstdio>

#include "fuse/kernel_stack.h"
#include "fuse/process_status.h"
#include "fuse/system_call.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 4096;
constexpr Duration kPauseAfterExistingName = 60s;

// A Landlock sandbox needs this flag, and may permit writing a file but not creating one.
bool MayBeSandboxed(pid_t thread_id) {
  return ParseStatusField(ReadProcessFile(thread_id, "status"), "NoNewPrivs", 10) != std::vector<uint64_t>{0};
}

// Returns false for a kernel whose functions have other names, which only costs the validation.
bool IsTargetLookup(pid_t thread_id, const std::string& name, bool allows_rename) {
  const SystemCall call = ReadSystemCall(thread_id);
  const bool is_creation = call.kind == CallKind::kOpen && (call.flags & (O_CREAT | O_PATH)) == O_CREAT &&
                           (call.flags & (O_EXCL | O_TRUNC)) != 0 && (call.flags & O_ACCMODE) != O_RDONLY;
  const bool is_rename = allows_rename && call.kind == CallKind::kRename && (call.flags & ~RENAME_NOREPLACE) == 0;
  if ((!is_creation && !is_rename) || ReadLastComponent(thread_id, call.address) != name) return false;
  if (is_rename) {
    const std::string source_name = ReadLastComponent(thread_id, call.source_address);
    if (source_name.empty() || source_name == name) return false;
  }
  // A symlink can put the same name in the middle of a path. That lookup, and that of a cached name, has other frames.
  const KernelStack stack = ReadKernelStack(thread_id);
  if (is_creation) {
    return stack.Contains("fuse_atomic_open") && ((call.flags & O_EXCL) != 0 || !MayBeSandboxed(thread_id));
  }
  return stack.Contains("fuse_lookup") && (stack.Contains("lookup_one_qstr_excl") || stack.Contains("__lookup_hash")) &&
         !stack.Contains("ovl_lookup");
}

}  // namespace

TargetLookups::TargetLookups(PosixRuntime& runtime) : runtime_(runtime), start_times_(kMaxDirectoryCount) {}

Task<bool> TargetLookups::MayClaimAbsence(pid_t thread_id, std::string name, bool allows_rename) {
  return InspectCaller(runtime_, std::bind_front(IsTargetLookup, thread_id, std::move(name), allows_rename));
}

bool TargetLookups::InspectsDirectory(InodeId directory) {
  const TimePoint* start_time = start_times_.Find(directory);
  return start_time != nullptr && runtime_.Now() >= *start_time;
}

void TargetLookups::RecordNewName(InodeId directory) {
  if (start_times_.Find(directory) == nullptr) start_times_.Insert(directory, TimePoint::min());
}

void TargetLookups::RecordExistingName(InodeId directory) {
  start_times_.Insert(directory, runtime_.Now() + kPauseAfterExistingName);
}

}  // namespace rowan
