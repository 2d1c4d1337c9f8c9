#include "transfer/tree_remover.h"

namespace rowan {

Task<Status> TreeRemover::RemoveTree(TreeInode& parent, const TreeInode::Entry& entry, std::string path) {
  // A pattern such as "cache/" matches the target's directory, but not the source's file that would replace it.
  if (!path.empty() && options_.IsExcluded(path, entry)) {
    co_return MakeError(ErrorCode::kNotEmpty, "the target is an excluded directory, but the source is no directory");
  }
  Semaphore::Permit permit;
  if (entry.is_directory()) permit = co_await directory_slots_.Acquire();
  co_return co_await RemoveEntry(parent, entry, std::move(path));
}

// It enters a directory only after that has been refused as not empty, and so never enters a mount point, which is
// refused as busy.
Task<Status> TreeRemover::RemoveEntry(TreeInode& parent, const TreeInode::Entry& entry, std::string path) {
  ROWAN_CO_RETURN_IF_ERROR(fatal_error_);
  ROWAN_CO_RETURN_IF_ERROR(entry.inode);
  TreeInode& inode = **entry.inode;
  Status status;
  if (!options_.is_dry_run) status = co_await parent.Remove(entry.name, inode.is_directory());
  if (options_.is_dry_run ? inode.is_directory() : status.code == ErrorCode::kNotEmpty) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RemoveEntries(inode, path));
    if (!options_.is_dry_run) status = co_await parent.Remove(entry.name, /*is_directory=*/true);
  }
  if (!status.ok()) co_return status.code == ErrorCode::kNotFound ? Status() : status;
  ++progress_.removed_entry_count;
  if (options_.report_change) options_.report_change(TargetChange::kDelete, path);
  co_return status;
}

Task<Status> TreeRemover::RemoveEntries(TreeInode& directory, std::string path) {
  Status exclusion;
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<TreeInode::Entry> entries, co_await directory.ListNextEntries());
    if (entries.empty()) co_return exclusion;
    std::vector<Task<Status>> file_removals;
    for (const TreeInode::Entry& entry : entries) {
      std::string child_path = GetChildPath(path, entry.name);
      if (options_.IsExcluded(child_path, entry)) {
        exclusion = MakeError(ErrorCode::kNotEmpty, "the directory contains the excluded entry {:?}", child_path);
      } else if (entry.is_directory()) {
        // One subdirectory at a time bounds the requests in flight.
        Status status = co_await RemoveEntry(directory, entry, std::move(child_path));
        if (status.code == ErrorCode::kNotEmpty) exclusion = std::exchange(status, {});
        ROWAN_CO_RETURN_IF_ERROR(status);
      } else {
        file_removals.push_back(RemoveEntry(directory, entry, std::move(child_path)));
      }
    }
    for (const Status& status : co_await RunAll(std::move(file_removals))) ROWAN_CO_RETURN_IF_ERROR(status);
  }
}

}  // namespace rowan
