// Threads with a descriptor table of their own, for calls that wait for this process's own FUSE replies.
//
// Such a thread may stay in the kernel even after SIGKILL. The process's descriptors must be closed all the same,
// because only then does a successor start, or the kernel end the requests.
#pragma once

#include <functional>

namespace rowan {

// Runs `function` on another thread, and waits for it. Apart from the standard streams, that thread has only the
// descriptor `device`, which there refers to a clone of the FUSE device. Later calls may reuse such a thread.
// With a negative `device`, the thread is new and has no further descriptor.
void RunWithPrivateDescriptors(int device, const std::function<void()>& function);

}  // namespace rowan
