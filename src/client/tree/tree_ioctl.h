// How a TreeCall reaches a live mount: as a transaction's call does, by an ioctl on the open directory.
#pragma once

#include "client/transactions/mount_protocol.h"
#include "client/tree/tree_calls.h"

namespace rowan {

// Its buffer has an encoded TreeCall, and then an encoded TreeOutcome.
inline constexpr unsigned kTreeIoctl = _IOWR('r', 0xa3, TransactionBuffer);

// The kernel checks a read-only bind mount for the removal of an xattr, but not for an ioctl. So a thread removes this
// one from the directory before each call that changes the volume. The mount notes that, and answers ENODATA.
inline constexpr const char* kWriteProbeXattrName = "system.rowan.write_probe";

struct TreeOutcome {
  ErrorCode error_code = ErrorCode::kOk;
  std::string error_message;
  TreeReply reply;
};

}  // namespace rowan
