#include "rpc/schema/lock_list.h"

#include <algorithm>

namespace rowan {
namespace {

bool AreOverlapping(const FileLock& left, const FileLock& right) {
  return left.is_flock == right.is_flock && left.first_offset <= right.last_offset &&
         right.first_offset <= left.last_offset;
}

bool AreConflicting(const FileLock& held, const FileLock& lock, bool is_first_lock) {
  if (lock.type == LockType::kUnlocked) return false;
  if (IsCacheLock(held.type) || IsCacheLock(lock.type)) {
    return std::min(held.type, lock.type) >= LockType::kMapping &&
           (held.type != LockType::kSharedCache || lock.type != LockType::kSharedCache);
  }
  if (held.type == LockType::kMapping) return is_first_lock || lock.type == LockType::kMapping;
  if (lock.type == LockType::kMapping) return false;
  return AreOverlapping(held, lock) && (held.type == LockType::kExclusive || lock.type == LockType::kExclusive);
}

// Replaces the owner's locks in the range of `lock`, and merges it with adjacent ones of its type.
LockList ReplaceLocks(const LockList& held_locks, FileLock lock) {
  lock.last_offset = std::min(lock.last_offset, kMaxFileBytes);
  FileLock merged = lock;
  LockList locks;
  for (const FileLock& held : held_locks) {
    const bool is_same_owner = held.owner == lock.owner && held.is_flock == lock.is_flock;
    if (is_same_owner && held.type == lock.type && held.first_offset <= lock.last_offset + 1 &&
        lock.first_offset <= held.last_offset + 1) {
      merged.first_offset = std::min(merged.first_offset, held.first_offset);
      merged.last_offset = std::max(merged.last_offset, held.last_offset);
    } else if (is_same_owner && AreOverlapping(held, lock)) {
      if (held.first_offset < lock.first_offset) locks.emplace_back(held).last_offset = lock.first_offset - 1;
      if (held.last_offset > lock.last_offset) locks.emplace_back(held).first_offset = lock.last_offset + 1;
    } else {
      locks.push_back(held);
    }
  }
  if (lock.type != LockType::kUnlocked) locks.push_back(merged);
  return locks;
}

}  // namespace

bool HasCacheLock(const LockList& locks) { return std::ranges::any_of(locks, IsCacheLock, &FileLock::type); }

Status ValidateLock(const FileLock& lock) {
  if (lock.type <= LockType::kExclusiveCache && lock.first_offset <= lock.last_offset &&
      lock.first_offset <= kMaxFileBytes && !lock.delegation_epoch) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "lock of type {} on offsets {} to {} is invalid",
                   static_cast<int>(lock.type), lock.first_offset, lock.last_offset);
}

FileLock FindConflictInSession(const LockList& held_locks, const FileLock& lock) {
  for (const FileLock& held : held_locks) {
    if (held.owner != lock.owner && held.type != LockType::kMapping && AreConflicting(held, lock, false)) return held;
  }
  return {};
}

FileLock FindConflictWithSession(const LockList& held_locks, const FileLock& lock, bool is_first_lock) {
  for (const FileLock& held : held_locks) {
    if (AreConflicting(held, lock, is_first_lock)) return held;
  }
  return {};
}

LockType GetHighestLockType(const LockList& locks) {
  return locks.empty() ? LockType::kUnlocked : std::ranges::max(locks, {}, &FileLock::type).type;
}

LockList ChangeLocks(LockList locks, const FileLock& lock) {
  const auto is_mapping = [](const FileLock& held) { return held.type == LockType::kMapping; };
  const bool is_mapped = std::erase_if(locks, is_mapping) > 0 || is_mapping(lock);
  if (!is_mapping(lock)) locks = ReplaceLocks(locks, lock);
  if (is_mapped && !locks.empty()) locks.push_back({.type = LockType::kMapping});
  return locks;
}

}  // namespace rowan
