// Advisory locks. One record holds all locks of one session on one inode; they are not versioned.
#include <algorithm>

#include "volume/operations.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxLocksPerRecord = 4096;
constexpr uint64_t kMaxLockRecords = 1 << 24;

using LockList = std::vector<FileLock>;

Status ValidateLock(const FileLock& lock) {
  if (lock.type <= LockType::kExclusive && lock.first_offset <= lock.last_offset &&
      lock.first_offset <= kMaxFileBytes) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "lock of type {} on offsets {} to {} is invalid",
                   static_cast<int>(lock.type), lock.first_offset, lock.last_offset);
}

bool AreOverlapping(const FileLock& left, const FileLock& right) {
  return left.is_flock == right.is_flock && left.first_offset <= right.last_offset &&
         right.first_offset <= left.last_offset;
}

// Returns a lock of type kUnlocked if there is no conflict.
FileLock FindConflict(LiveVolume& volume, InodeId inode, SessionId session, const FileLock& lock) {
  FileLock conflict;
  if (lock.type == LockType::kUnlocked || volume.header.lock_record_count == 0) return conflict;
  ScanPrefix(
      volume.store(), volume.MakeKey(VolumeTable::kLocks, inode), [&](std::string_view key, std::string_view value) {
        const bool is_same_session = key == volume.MakeKey(VolumeTable::kLocks, inode, session).view();
        for (const FileLock& held : DecodeStored<LockList>(volume.store(), value)) {
          if (is_same_session && held.owner == lock.owner) continue;
          if (AreOverlapping(held, lock) && (held.type == LockType::kExclusive || lock.type == LockType::kExclusive)) {
            conflict = held;
            return false;
          }
        }
        return true;
      });
  return conflict;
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

void DeleteLockRecord(LiveVolume& volume, InodeId inode, SessionId session) {
  volume.store().Delete(volume.MakeKey(VolumeTable::kLocks, inode, session));
  volume.store().Delete(volume.MakeKey(VolumeTable::kLocksBySession, session, inode));
  --volume.header.lock_record_count;
}

// The second ids of the keys that start with `prefix`.
std::vector<uint64_t> ListLockIds(LiveVolume& volume, const Key& prefix) {
  std::vector<uint64_t> ids;
  if (volume.header.lock_record_count == 0) return ids;
  ScanPrefix(volume.store(), prefix, [&](std::string_view key, std::string_view) {
    ids.push_back(KeyReader(key.substr(prefix.view().size())).ReadInteger());
    return true;
  });
  return ids;
}

}  // namespace

OperationResult ApplyOperation(const OperationContext& context, const SetLock& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_RETURN_IF_ERROR(ValidateLock(operation.lock));
  ROWAN_RETURN_IF_ERROR(volume.LoadInode(operation.inode));
  const FileLock conflict = FindConflict(volume, operation.inode, context.session, operation.lock);
  if (conflict.type != LockType::kUnlocked) {
    return MakeError(ErrorCode::kWouldBlock, "inode {} is locked at offsets {} to {}", operation.inode,
                     conflict.first_offset, conflict.last_offset);
  }
  const Key key = volume.MakeKey(VolumeTable::kLocks, operation.inode, context.session);
  const LockList held_locks = LoadStored<LockList>(volume.store(), key).value_or(LockList());
  const LockList locks = ReplaceLocks(held_locks, operation.lock);
  if (locks.empty()) {
    if (!held_locks.empty()) DeleteLockRecord(volume, operation.inode, context.session);
    return MutationResult();
  }
  if (locks.size() > kMaxLocksPerRecord || (held_locks.empty() && volume.header.lock_record_count >= kMaxLockRecords)) {
    return MakeError(ErrorCode::kNoSpace, "the limits are {} locks per session and file, and {} locked files",
                     kMaxLocksPerRecord, kMaxLockRecords);
  }
  volume.store().Put(key, EncodeToString(locks));
  if (held_locks.empty()) {
    volume.store().Put(volume.MakeKey(VolumeTable::kLocksBySession, context.session, operation.inode), {});
    ++volume.header.lock_record_count;
  }
  return MutationResult();
}

Result<Answer> TestLock(LiveVolume& volume, const TestLockQuery& query) {
  ROWAN_RETURN_IF_ERROR(ValidateLock(query.lock));
  ROWAN_RETURN_IF_ERROR(volume.LoadInode(query.inode));
  return Answer(FindConflict(volume, query.inode, query.session, query.lock));
}

void ReleaseSessionLocks(LiveVolume& volume, SessionId session) {
  for (const uint64_t inode : ListLockIds(volume, volume.MakeKey(VolumeTable::kLocksBySession, session))) {
    DeleteLockRecord(volume, InodeId(inode), session);
  }
}

void ReleaseInodeLocks(LiveVolume& volume, InodeId inode) {
  for (const uint64_t session : ListLockIds(volume, volume.MakeKey(VolumeTable::kLocks, inode))) {
    DeleteLockRecord(volume, inode, SessionId(session));
  }
}

}  // namespace rowan::volume
