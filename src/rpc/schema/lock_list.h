// The rules of advisory locks, for the shard and for a host that has a lock delegation.
#pragma once

#include <vector>

#include "base/status.h"
#include "rpc/schema/file_types.h"

namespace rowan {

// The locks that the owners within one session hold on one file.
using LockList = std::vector<FileLock>;

inline constexpr size_t kMaxLocksPerList = 4096;
// The owner in a request for kMapping that also conflicts with other sessions' exclusive locks.
inline constexpr uint64_t kDeferringMappingOwner = 1;
// The owner of a session's cache lock. The kernel's lock owners are pseudorandom.
inline constexpr uint64_t kCacheLockOwner = uint64_t{0x63616368} << 32;

// `type` may be kUnlocked.
inline FileLock MakeCacheLock(LockType type) { return {.type = type, .owner = kCacheLockOwner}; }
bool HasCacheLock(const LockList& locks);

Status ValidateLock(const FileLock& lock);
// Returns a lock in the caller's own session that conflicts with `lock`, or one of type kUnlocked.
FileLock FindConflictInSession(const LockList& held_locks, const FileLock& lock);
// The same for the locks of another session. `is_first_lock` says that the caller's session has none on the file.
FileLock FindConflictWithSession(const LockList& held_locks, const FileLock& lock, bool is_first_lock);
// Returns `locks` after the owner of `lock` has locked or unlocked its range.
LockList ChangeLocks(LockList locks, const FileLock& lock);
LockType GetHighestLockType(const LockList& locks);

}  // namespace rowan
