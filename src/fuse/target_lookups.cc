#include "fuse/target_lookups.h"

#include <fcntl.h>

#include <cstdio>

#include "fuse/system_call.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 4096;
constexpr Duration kPauseAfterExistingName = 60s;

// Returns false for a kernel whose functions have other names, which only costs the validation.
bool IsTargetLookup(pid_t thread_id, const std::string& name) {
  const SystemCall call = ReadSystemCall(thread_id);
  const bool is_creation = call.kind == CallKind::kOpen && (call.flags & (O_CREAT | O_PATH)) == O_CREAT &&
                           (call.flags & (O_EXCL | O_TRUNC)) != 0 && (call.flags & O_ACCMODE) != O_RDONLY;
  const bool is_rename = call.kind == CallKind::kRename && (call.flags & ~RENAME_NOREPLACE) == 0;
  if ((!is_creation && !is_rename) || ReadLastComponent(thread_id, call.address) != name) return false;
  if (is_rename) {
    const std::string source_name = ReadLastComponent(thread_id, call.source_address);
    if (source_name.empty() || source_name == name) return false;
  }
  // A symlink can put the same name in the middle of a path. That lookup, and that of a cached name, has other frames.
  const auto frames = ReadKernelFrames(thread_id);
  if (is_creation) return frames.contains("fuse_atomic_open");
  return frames.contains("fuse_lookup") &&
         (frames.contains("lookup_one_qstr_excl") || frames.contains("__lookup_hash")) &&
         !frames.contains("ovl_lookup");
}

}  // namespace

TargetLookups::TargetLookups(PosixRuntime& runtime) : runtime_(runtime), start_times_(kMaxDirectoryCount) {}

Task<bool> TargetLookups::MayClaimAbsence(pid_t thread_id, std::string name) {
  return InspectCaller(runtime_, [thread_id, name = std::move(name)] { return IsTargetLookup(thread_id, name); });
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
