#pragma once

#include "client/tree/tree_ioctl.h"
#include "fuse/caller/caller.h"

namespace rowan {

// The handler of a kTreeIoctl on the open `directory`.
Task<Status> AnswerTreeCall(fuse_req_t request, CallerInspector& inspector, VolumeClient& client,
                            InodeId mounted_directory, InodeId directory, TreeCall call);

}  // namespace rowan
