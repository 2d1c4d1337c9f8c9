// Waits for threads that may use a page of a file after the kernel has dropped it. A splice finds its page and then
// reads the file size, with no lock and no sleep in between, so no request or notification waits for a thread that is
// preempted there (journal/page-cache.md).
#pragma once

#include "base/ids.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// Returns once each runnable thread of the processes that have `inode` open has run or slept. It searches all
// processes, because one that has received its descriptor through a socket can splice a cached page without any
// request.
Task<> WaitForPreemptedFileUsers(PosixRuntime& runtime, InodeId inode);

}  // namespace rowan
