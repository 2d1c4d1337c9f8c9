// Compares two files, since equal sizes and times do not prove equal content: any program can set a time.
#pragma once

#include "runtime/synchronization.h"
#include "transfer/tree_inode.h"

namespace rowan {

// Both are regular files of one size. A `target` that cannot be read differs, so that a copy repairs it. The bytes in
// memory are charged to `buffer_bytes`.
Task<Result<bool>> HasEqualContent(TreeInode& source, TreeInode& target, Semaphore& buffer_bytes);

}  // namespace rowan
