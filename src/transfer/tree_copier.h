// Copies a file tree, with many files and chunks in flight and bounded memory.
//
// A copy is resumable because it skips the inodes whose size, modification time, mode, owner and xattrs match, and an
// inode gets its modification time last. An existing file is never changed: its replacement is renamed over it. Names
// that exist only in the target are kept, unless they are below a directory that is no longer one in the source.
#pragma once

#include <functional>
#include <string>

#include "transfer/tree_inode.h"

namespace rowan {

struct CopyOptions {
  // Copies also the files that appear to be unchanged.
  bool ignores_times = false;
  // Reduces a source's metadata to what the target can hold. May be empty.
  std::function<void(InodeMetadata&)> adapt_metadata;
};

struct CopyProgress {
  uint64_t directory_count = 0;
  // Of everything but directories.
  uint64_t copied_file_count = 0;
  uint64_t unchanged_file_count = 0;
  uint64_t copied_bytes = 0;
  // The target's directories that another type of inode has replaced, and all entries below them.
  uint64_t removed_entry_count = 0;
};

// Makes `name` in `target_directory` a copy of `source`. After the first error it starts no other file.
Task<Status> CopyTree(TreeInode& source, TreeInode& target_directory, std::string name, CopyOptions options,
                      CopyProgress& progress);

// Writes the data ranges of the regular file `source` to the same offsets of `target`.
Task<Status> CopyFileData(TreeInode& source, TreeInode& target, CopyProgress& progress);

}  // namespace rowan
