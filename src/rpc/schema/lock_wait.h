// The queue of the hosts that wait for a file's lock. Its answers are only hints: SetLock alone grants a lock.
#pragma once

#include "rpc/method.h"
#include "rpc/schema/file_types.h"

namespace rowan {

// The longest that a leader delays its reply.
inline constexpr Duration kMaxLockWait = 2s;

// From a client to a gateway. Returns true when `lock` has no conflict and it is this waiter's turn, and false after
// kMaxLockWait. A waiter that asks again keeps its position. After an error, the client polls with TestLockQuery.
struct WaitForLockRequest {
  static constexpr Method kMethod{532, "WaitForLock", Role::kClient};
  using Response = bool;

  VolumeId volume;
  InodeId inode;
  SessionId session;
  FileLock lock;
  PrincipalId principal;  // Set by the gateway.
};

struct WaitForShardLockRequest {
  static constexpr Method kMethod{353, "WaitForShardLock", Role::kServer};
  using Response = bool;

  GroupId group;
  WaitForLockRequest wait;
};

}  // namespace rowan
