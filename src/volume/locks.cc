// Advisory locks. One record holds all locks of one session on one inode; they are not versioned.
//
// The record of an expired session conflicts with nothing. It stays until the inode is next locked, so that its host
// can reclaim the locks after an outage in which nobody needed them.
#include <algorithm>

#include "volume/sessions.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxLocksPerRecord = 4096;
constexpr uint64_t kMaxLockRecords = 1 << 24;

using LockList = std::vector<FileLock>;

Status ValidateLock(const FileLock& lock) {
  if (lock.type <= LockType::kMapping && lock.first_offset <= lock.last_offset && lock.first_offset <= kMaxFileBytes) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "lock of type {} on offsets {} to {} is invalid",
                   static_cast<int>(lock.type), lock.first_offset, lock.last_offset);
}

bool AreOverlapping(const FileLock& left, const FileLock& right) {
  return left.is_flock == right.is_flock && left.first_offset <= right.last_offset &&
         right.first_offset <= left.last_offset;
}

bool AreConflicting(const FileLock& held, const FileLock& lock, bool is_first_lock) {
  if (held.type == LockType::kMapping) return is_first_lock || lock.type == LockType::kMapping;
  if (lock.type == LockType::kMapping) return false;
  return AreOverlapping(held, lock) && (held.type == LockType::kExclusive || lock.type == LockType::kExclusive);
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

// The locks on one inode.
struct InodeLocks {
  std::map<SessionId, LockList> by_open_session;
  std::map<SessionId, LockList> by_expired_session;
};

InodeLocks LoadLocks(LiveVolume& volume, InodeId inode) {
  InodeLocks locks;
  if (volume.header.lock_record_count == 0) return locks;
  const Key prefix = volume.MakeKey(VolumeTable::kLocks, inode);
  ScanPrefix(volume.store(), prefix, [&](std::string_view key, std::string_view value) {
    const SessionId session(KeyReader(key.substr(prefix.view().size())).ReadInteger());
    locks.by_open_session[session] = DecodeStored<LockList>(volume.store(), value);
    return true;
  });
  for (auto position = locks.by_open_session.begin(); position != locks.by_open_session.end();) {
    const auto record = position++;
    if (!LoadSession(volume, record->first).exists()) {
      locks.by_expired_session.insert(locks.by_open_session.extract(record));
    }
  }
  return locks;
}

// Returns a lock of type kUnlocked if there is no conflict.
FileLock FindConflict(const InodeLocks& locks, SessionId session, const FileLock& lock) {
  if (lock.type == LockType::kUnlocked) return {};
  const bool is_first_lock = !locks.by_open_session.contains(session);
  for (const auto& [holder, held_locks] : locks.by_open_session) {
    for (const FileLock& held : held_locks) {
      if (holder == session && (held.owner == lock.owner || held.type == LockType::kMapping)) continue;
      if (AreConflicting(held, lock, is_first_lock)) return held;
    }
  }
  return {};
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

LockType GetHighestType(const LockList& locks) {
  return locks.empty() ? LockType::kUnlocked : std::ranges::max(locks, {}, &FileLock::type).type;
}

LockList ChangeLocks(LockList locks, const FileLock& lock) {
  const auto is_mapping = [](const FileLock& held) { return held.type == LockType::kMapping; };
  const bool is_mapped = std::erase_if(locks, is_mapping) > 0 || is_mapping(lock);
  if (!is_mapping(lock)) locks = ReplaceLocks(locks, lock);
  if (is_mapped && !locks.empty()) locks.push_back({.type = LockType::kMapping});
  return locks;
}

OperationResult SaveLocks(const OperationContext& context, InodeId inode, const LockList& locks, bool has_record) {
  LiveVolume& volume = context.volume;
  if (locks.empty()) {
    if (has_record) DeleteLockRecord(volume, inode, context.session);
    return MutationResult();
  }
  if (locks.size() > kMaxLocksPerRecord || (!has_record && volume.header.lock_record_count >= kMaxLockRecords)) {
    return MakeError(ErrorCode::kNoSpace, "the limits are {} locks per session and file, and {} locked files",
                     kMaxLocksPerRecord, kMaxLockRecords);
  }
  volume.store().Put(volume.MakeKey(VolumeTable::kLocks, inode, context.session), EncodeToString(locks));
  if (!has_record) {
    volume.store().Put(volume.MakeKey(VolumeTable::kLocksBySession, context.session, inode), {});
    ++volume.header.lock_record_count;
  }
  return MutationResult{.held_lock_type = GetHighestType(locks)};
}

OperationResult ReclaimLocks(const OperationContext& context, const SetLock& operation, const InodeLocks& locks) {
  const auto expired = locks.by_expired_session.find(operation.expired_session);
  if (expired == locks.by_expired_session.end() || locks.by_open_session.contains(context.session)) {
    return MakeError(ErrorCode::kStale, "inode {} has been locked since session {} expired", operation.inode,
                     operation.expired_session);
  }
  OperationResult result = SaveLocks(context, operation.inode, expired->second, /*has_record=*/false);
  if (result.ok()) DeleteLockRecord(context.volume, operation.inode, expired->first);
  return result;
}

}  // namespace

OperationResult ApplyOperation(const OperationContext& context, const SetLock& operation) {
  LiveVolume& volume = context.volume;
  const FileLock& lock = operation.lock;
  ROWAN_RETURN_IF_ERROR(ValidateLock(lock));
  ROWAN_RETURN_IF_ERROR(volume.LoadInode(operation.inode));
  InodeLocks locks = LoadLocks(volume, operation.inode);
  if (operation.expired_session) return ReclaimLocks(context, operation, locks);
  if (const FileLock conflict = FindConflict(locks, context.session, lock); conflict.type != LockType::kUnlocked) {
    return MakeError(ErrorCode::kWouldBlock, "inode {} is locked at offsets {} to {}", operation.inode,
                     conflict.first_offset, conflict.last_offset);
  }
  const LockList& held_locks = locks.by_open_session[context.session];
  OperationResult result = SaveLocks(context, operation.inode, ChangeLocks(held_locks, lock), !held_locks.empty());
  if (result.ok() && lock.type != LockType::kUnlocked) {
    for (const auto& [session, expired_locks] : locks.by_expired_session) {
      DeleteLockRecord(volume, operation.inode, session);
    }
  }
  return result;
}

Result<Answer> TestLock(LiveVolume& volume, const TestLockQuery& query) {
  ROWAN_RETURN_IF_ERROR(ValidateLock(query.lock));
  ROWAN_RETURN_IF_ERROR(volume.LoadInode(query.inode));
  return Answer(FindConflict(LoadLocks(volume, query.inode), query.session, query.lock));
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
