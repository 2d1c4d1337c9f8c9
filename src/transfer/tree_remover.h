// Removes entries from the target of a copy, with a bounded number of requests in flight.
#pragma once

#include "runtime/synchronization.h"
#include "transfer/copy_options.h"

namespace rowan {

class TreeRemover {
 public:
  // Once `fatal_error` is set, no other removal starts.
  TreeRemover(const CopyOptions& options, CopyProgress& progress, const Status& fatal_error)
      : options_(options), progress_(progress), fatal_error_(fatal_error) {}

  // Removes `entry` of `parent` with everything below it. An excluded entry stays, which is kNotEmpty.
  Task<Status> RemoveTree(TreeInode& parent, const TreeInode::Entry& entry, std::string path);

 private:
  static constexpr size_t kMaxConcurrentDirectories = 8;

  Task<Status> RemoveEntry(TreeInode& parent, const TreeInode::Entry& entry, std::string path);
  Task<Status> RemoveEntries(TreeInode& directory, std::string path);

  const CopyOptions& options_;
  CopyProgress& progress_;
  const Status& fatal_error_;
  Semaphore directory_slots_{kMaxConcurrentDirectories};
};

}  // namespace rowan
