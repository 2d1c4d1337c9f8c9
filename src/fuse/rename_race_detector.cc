#include "fuse/rename_race_detector.h"

#include <sys/stat.h>

namespace rowan {
namespace {

// If the kernel has an old entry for the name, it ignores the error of its revalidation and looks the name up again.
constexpr int kMaxRefusalCount = 2;

}  // namespace

bool RenameRaceDetector::RecordLookup(pid_t thread, const LookupQuery& lookup, const Result<Attributes>& result) {
  if (thread == 0) return false;  // Any thread outside this process's namespace.
  LastLookup* last = last_lookups_.Find(thread);
  if (last == nullptr) last = &last_lookups_.Insert(thread, {});
  if (lookup.directory != last->directory || lookup.name != last->name) {
    *last = {.directory = lookup.directory, .name = lookup.name, .previous_inode = last->inode};
  }
  const bool has_moved =
      result.ok() && result->inode == last->previous_inode && (S_ISDIR(result->mode) || result->link_count == 1);
  if (has_moved && last->refusal_count++ < kMaxRefusalCount) return true;
  last->inode = result.ok() ? result->inode : InodeId();
  return false;
}

void RenameRaceDetector::RecordGetAttributes(pid_t thread) { last_lookups_.Erase(thread); }

}  // namespace rowan
