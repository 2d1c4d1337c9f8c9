// Finds shared writable mappings. The kernel tells a FUSE server nothing about mmap, so they are read from /proc.
#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/ids.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// Parses the text of /proc/PID/maps. It ignores the device, so another file system's inode may match.
bool ListsSharedWritableMapping(std::string_view maps_text, InodeId inode);
// True also if the thread's mappings cannot be read.
Task<bool> MayHaveSharedWritableMapping(PosixRuntime& runtime, pid_t thread_id, InodeId inode);

}  // namespace rowan
