// How a TreeCall reaches a live mount: as a transaction's call does, by an ioctl on the open directory.
#pragma once

#include "client/transactions/mount_protocol.h"
#include "client/tree/tree_calls.h"

namespace rowan {

// Its buffer has an encoded TreeCall, and then an encoded TreeOutcome.
inline constexpr unsigned kTreeIoctl = _IOWR('r', 0xa3, TransactionBuffer);

struct TreeOutcome {
  ErrorCode error_code = ErrorCode::kOk;
  std::string error_message;
  TreeReply reply;
};

}  // namespace rowan
