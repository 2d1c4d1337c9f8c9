// Threads with a descriptor table of their own, for calls that wait for this process's own FUSE replies.
//
// Such a thread may stay in the kernel even after SIGKILL. The process's descriptors must be closed all the same,
// because only then does a successor start, or the kernel end the requests.
#pragma once

#include <functional>

namespace rowan {

// Runs `function` on a new thread, and waits for it. Apart from the standard streams, that thread has only the
// descriptor `device`, which there refers to a clone of the FUSE device. A negative `device` means none.
void RunWithPrivateDescriptors(int device, const std::function<void()>& function);

}  // namespace rowan
