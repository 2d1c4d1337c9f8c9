// The LOOKUPs of "." and "..", with which the kernel resolves a file handle.
#pragma once

#include <cerrno>
#include <string_view>

#include "base/log.h"
#include "fuse/device/replies.h"
#include "runtime/task.h"

namespace rowan {

inline bool IsHandleLookup(std::string_view name) { return name == "." || name == ".."; }

// exportfs_decode_fh turns every error but ENOMEM into ESTALE, which would report the file as removed.
inline Task<Status> RunHandleLookup(fuse_req_t request, Task<Status> handler) {
  const Status status = co_await handler;
  if (status.ok() || ConvertToErrno(status.code) != EIO) co_return status;
  LogWarning("the lookup of a file handle failed with ENOMEM: {}", status);
  co_return ReplyError(request, ENOMEM);
}

}  // namespace rowan
