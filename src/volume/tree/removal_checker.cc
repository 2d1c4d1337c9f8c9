#include "volume/tree/removal_checker.h"

#include "volume/operations/directory_accounts.h"

namespace rowan::volume {
namespace {

// It is part of the state machine's definition, like kReclamationBudget.
constexpr size_t kWorkPerDirectory = 8;

uint64_t CountSubdirectories(const Inode& directory) { return directory.attributes.link_count - 2; }

}  // namespace

Status RemovalChecker::CheckDirectory(const Inode& directory, InodeId parent) {
  if (job_.caller.user_id == 0 || directory.entry_count == 0) return {};
  ROWAN_RETURN_IF_ERROR(walk_.CheckAccess(directory, S_IRWXO, parent, directory.name));
  const bool is_sticky = IsStickyFor(directory, job_.caller);
  if (CountSubdirectories(directory) > 0 || is_sticky) {
    walk_.PushWork({.directory = {directory.id()}, .uses_index = !is_sticky && !NeedsDirectoryCount(volume_.header)});
  }
  return {};
}

std::vector<Entry> RemovalChecker::ListNextChildren(const QueuedWork& work, size_t max_count, bool& is_last) {
  const InodeId directory = work.directory.source;
  if (!work.uses_index) return walk_.ListNextEntries(directory, max_count, is_last);
  std::vector<Entry> children;
  for (const InodeId child : ListSubdirectories(volume_, directory, InodeId(job_.next_cookie), max_count)) {
    children.push_back({.inode = child});
    job_.next_cookie = child.value() + 1;
  }
  is_last = children.size() < max_count;
  return children;
}

Result<bool> RemovalChecker::Advance(size_t budget) {
  for (size_t work_count = 0; work_count < budget && walk_.HasWork();) {
    const QueuedWork work = walk_.GetFirstWork();
    const InodeId id = work.directory.source;
    const Inode& directory = volume_.map.Load<Inode>(id).value;
    const bool is_sticky = IsStickyFor(directory, job_.caller);
    bool is_last = false;
    const std::vector<Entry> entries = ListNextChildren(work, budget - work_count, is_last);
    work_count += kWorkPerDirectory + entries.size();
    for (const Entry& entry : entries) {
      const Inode& child = volume_.map.Load<Inode>(entry.inode).value;
      if (is_sticky && child.attributes.user_id != job_.caller.user_id) {
        return walk_.MakeEntryError(ErrorCode::kNotPermitted, id, entry.name,
                                    "is another user's in a sticky directory");
      }
      if (!child.IsDirectory() || !IsLinked(&child) || child.parent != id) continue;
      ++job_.found_count;
      ROWAN_RETURN_IF_ERROR(CheckDirectory(child, id));
    }
    const bool has_found_all = job_.found_count >= CountSubdirectories(directory);
    // No directory may go unchecked because the index is damaged.
    if (is_last && work.uses_index && !has_found_all) walk_.PushWork({work.directory});
    if (is_last || (has_found_all && !is_sticky)) walk_.PopWork();
  }
  return !walk_.HasWork();
}

void RemovalChecker::TouchRecords(size_t budget) {
  for (size_t work_count = 0; work_count < budget && walk_.HasWork(); walk_.PopWork()) {
    bool is_last = false;
    for (const Entry& entry : ListNextChildren(walk_.GetFirstWork(), budget - work_count, is_last)) {
      const Inode& child = volume_.map.Load<Inode>(entry.inode).value;
      if (child.IsDirectory() && child.attributes.has_xattrs) volume_.map.Load<Xattrs>(entry.inode);
      ++work_count;
    }
    work_count += kWorkPerDirectory;
  }
}

}  // namespace rowan::volume
