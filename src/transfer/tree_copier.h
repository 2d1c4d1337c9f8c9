// Copies a file tree, with many files and chunks in flight and bounded memory.
//
// A copy is resumable because it skips the inodes whose metadata, hard links and content match, and an
// inode gets its modification time last. An existing file is never changed: its replacement is renamed over it. Names
// that exist only in the target are kept by default, unless they are below a directory that is no longer one in the
// source.
#pragma once

#include <string>

#include "transfer/copy_options.h"

namespace rowan {

// Makes `name` in `target_directory` a copy of `source`. After the first error that is not
// passed to `options.report_failure`, it starts no other file. In a dry run, `target_directory` is null if it is
// absent.
Task<Status> TransferTree(TreeInode& source, TreeInode* target_directory, std::string name, CopyOptions options,
                          CopyProgress& progress);

// Writes the data ranges of the regular file `source` to the same offsets of `target`.
Task<Status> CopyFileData(TreeInode& source, TreeInode& target, CopyProgress& progress);

}  // namespace rowan
