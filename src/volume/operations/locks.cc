// The operations on locks.
//
// A lock delegation is a FileLock with a `delegation_epoch`. It is the first of its record, which otherwise has at most
// a cache lock. No other open session has a record on that inode.
#include <algorithm>

#include "volume/operations/cache_locks.h"
#include "volume/operations/lock_records.h"
#include "volume/operations/sessions.h"

namespace rowan::volume {
namespace {

constexpr uint64_t kMaxLockRecords = 1 << 24;
// Of one file. The records of hosts that never return would otherwise accumulate.
constexpr size_t kMaxExpiredReaderCount = 4096;

// The second ids of the keys that start with `prefix`.
std::vector<uint64_t> ListLockIds(LiveVolume& volume, const Key& prefix, size_t max_count = SIZE_MAX) {
  std::vector<uint64_t> ids;
  if (volume.header.lock_record_count == 0) return ids;
  ScanPrefix(volume.store(), prefix, [&](std::string_view key, std::string_view) {
    ids.push_back(KeyReader(key.substr(prefix.view().size())).ReadInteger());
    return ids.size() < max_count;
  });
  return ids;
}

std::optional<HeldLease> FindDelegation(const InodeLocks& locks) {
  if (locks.by_open_session.empty()) return std::nullopt;
  const auto& [holder, held_locks] = *locks.by_open_session.begin();
  if (held_locks.empty() || !held_locks.front().delegation_epoch) return std::nullopt;
  return HeldLease{holder, held_locks.front().delegation_epoch};
}

// Returns a lock of type kUnlocked if there is no conflict. Requires that there is no delegation.
// With `orders_mappings`, a session with an exclusive lock never comes to wait for another's kMapping by chance.
FileLock FindConflict(const InodeLocks& locks, SessionId session, const FileLock& lock, bool orders_mappings) {
  const bool is_first_lock = !locks.by_open_session.contains(session);
  for (const auto& [holder, held_locks] : locks.by_open_session) {
    const FileLock conflict = holder == session ? FindConflictInSession(held_locks, lock)
                                                : FindConflictWithSession(held_locks, lock, is_first_lock);
    if (conflict.type != LockType::kUnlocked) return conflict;
    if (!orders_mappings || holder == session) continue;
    for (const FileLock& held : held_locks) {
      if (held.type == LockType::kMapping && lock.type == LockType::kExclusive) return held;
      if (held.type == LockType::kExclusive && lock.type == LockType::kMapping &&
          lock.owner == kDeferringMappingOwner) {
        return held;
      }
    }
  }
  return {};
}

// Returns `locks` and the cache lock among `held_locks`.
LockList KeepCacheLock(LockList locks, const LockList& held_locks) {
  std::ranges::copy_if(held_locks, std::back_inserter(locks), IsCacheLock, &FileLock::type);
  return locks;
}

OperationResult SaveLocks(const OperationContext& context, InodeId inode, const LockList& locks, bool has_record) {
  LiveVolume& volume = context.volume;
  if (locks.empty()) {
    if (has_record) DeleteLockRecord(volume, inode, context.session);
    return MutationResult();
  }
  if (locks.size() > kMaxLocksPerList || (!has_record && volume.header.lock_record_count >= kMaxLockRecords)) {
    return MakeError(ErrorCode::kNoSpace, "the limits are {} locks per session and file, and {} locked files",
                     kMaxLocksPerList, kMaxLockRecords);
  }
  PutLockRecord(volume, inode, context.session, locks, /*is_new=*/!has_record);
  return MutationResult{.held_lock_type = GetHighestLockType(locks)};
}

Status MakeCacheConflictError(LiveVolume& volume, InodeId inode, const InodeLocks& locks, SessionId session) {
  const auto holder = std::ranges::find_if(locks.by_open_session, [&](const auto& record) {
    return record.first != session && GetHighestLockType(record.second) >= LockType::kMapping;
  });
  const SessionId holder_id = holder != locks.by_open_session.end() ? holder->first : session;
  return MakeError(ErrorCode::kWouldBlock, "host {:?} has inode {} open", LoadSession(volume, holder_id)->host_name,
                   inode);
}

// For a new lock of `type`. A host that has only mapped the file for reading need not lose it to another reader, and
// a shared cache lock ends no lock at all: while it lasts, ApplyUnlessCached refuses a returning writer's changes.
void EndExpiredLocks(const OperationContext& context, InodeId inode, const InodeLocks& locks, LockType type) {
  const bool keeps_readers = type != LockType::kExclusiveCache && type != LockType::kMapping &&
                             locks.by_expired_session.size() <= kMaxExpiredReaderCount;
  if (keeps_readers && type == LockType::kSharedCache && context.feature_version >= kFeatureVersion6) return;
  for (const auto& [session, expired_locks] : locks.by_expired_session) {
    const bool is_reader = expired_locks.size() == 1 && expired_locks.front().type == LockType::kSharedCache;
    if (!keeps_readers || !is_reader) DeleteLockRecord(context.volume, inode, session);
  }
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
  InodeLocks locks = LoadLocks(volume, operation.inode);
  const bool may_lack_inode = operation.expired_session
                                  ? locks.by_expired_session.contains(operation.expired_session)
                                  : lock.type == LockType::kUnlocked && locks.by_open_session.contains(context.session);
  if (!may_lack_inode || context.feature_version < kFeatureVersion4) {
    ROWAN_RETURN_IF_ERROR(volume.LoadInode(operation.inode));
  }
  if (operation.expired_session) return ReclaimLocks(context, operation, locks);
  if (IsCacheLock(lock.type)) {
    ROWAN_RETURN_IF_ERROR(CheckMayCache(context, volume.map.Load<Inode>(operation.inode).value));
  }
  const bool has_record = locks.by_open_session.contains(context.session);
  if (const std::optional<HeldLease> delegation = FindDelegation(locks)) {
    if (delegation->holder != context.session) {
      if (lock.type == LockType::kUnlocked) return MutationResult();
      return MakeError(ErrorCode::kRecallNeeded, "session {} grants the locks of inode {}", delegation->holder,
                       operation.inode);
    }
    locks.by_open_session[context.session] = KeepCacheLock({}, locks.by_open_session[context.session]);
  }
  if (const FileLock conflict = FindConflict(locks, context.session, lock, context.feature_version >= kFeatureVersion4);
      conflict.type != LockType::kUnlocked) {
    if (IsCacheLock(lock.type)) return MakeCacheConflictError(volume, operation.inode, locks, context.session);
    return MakeError(ErrorCode::kWouldBlock, "inode {} is locked at offsets {} to {}", operation.inode,
                     conflict.first_offset, conflict.last_offset);
  }
  const LockList& held_locks = locks.by_open_session[context.session];
  const bool is_delegated = operation.requests_delegation && lock.type != LockType::kUnlocked &&
                            !IsCacheLock(lock.type) && locks.by_open_session.size() == 1 &&
                            std::ranges::all_of(held_locks, IsCacheLock, &FileLock::type);
  const FileLock delegation{.type = LockType::kExclusive, .delegation_epoch = volume.header.version};
  OperationResult result =
      SaveLocks(context, operation.inode,
                is_delegated ? KeepCacheLock({delegation}, held_locks) : ChangeLocks(held_locks, lock), has_record);
  if (result.ok() && is_delegated) {
    result->session = context.session;
    result->lease_epoch = delegation.delegation_epoch;
  }
  if (result.ok() && lock.type != LockType::kUnlocked) EndExpiredLocks(context, operation.inode, locks, lock.type);
  return result;
}

OperationResult ApplyOperation(const OperationContext& context, const ReturnLockDelegation& operation) {
  for (const FileLock& lock : operation.locks) ROWAN_RETURN_IF_ERROR(ValidateLock(lock));
  InodeLocks locks = LoadLocks(context.volume, operation.inode);
  const std::optional<HeldLease> delegation = FindDelegation(locks);
  if (!delegation || delegation->holder != context.session || delegation->epoch != operation.epoch) {
    return MakeError(ErrorCode::kStale, "lock delegation {} of inode {} has ended", operation.epoch, operation.inode);
  }
  // Only SetLock changes a cache lock.
  LockList returned_locks = operation.locks;
  std::erase_if(returned_locks, [](const FileLock& lock) { return IsCacheLock(lock.type); });
  return SaveLocks(context, operation.inode,
                   KeepCacheLock(std::move(returned_locks), locks.by_open_session[context.session]),
                   /*has_record=*/true);
}

std::optional<HeldLease> FindLockDelegation(LiveVolume& volume, InodeId inode) {
  return FindDelegation(LoadLocks(volume, inode));
}

Result<Answer> TestLock(LiveVolume& volume, const TestLockQuery& query) {
  ROWAN_RETURN_IF_ERROR(ValidateLock(query.lock));
  ROWAN_RETURN_IF_ERROR(volume.LoadInode(query.inode));
  const InodeLocks locks = LoadLocks(volume, query.inode);
  if (FindDelegation(locks)) return Answer(locks.by_open_session.begin()->second.front());
  const FileLock conflict = FindConflict(locks, query.session, query.lock, /*orders_mappings=*/true);
  const bool has_other_writer =
      IsCacheLock(query.lock.type) &&
      !CheckNoOtherWriter(volume, volume.map.Load<Inode>(query.inode).value, query.session).ok();
  // A host of version 0.4 does not know the types of cache locks.
  return Answer(has_other_writer || IsCacheLock(conflict.type) ? FileLock{.type = LockType::kMapping} : conflict);
}

void RemoveSessionLocks(const OperationContext& context, SessionId session) {
  LiveVolume& volume = context.volume;
  const size_t max_count = context.feature_version >= kFeatureVersion2 ? kReclamationBudget : SIZE_MAX;
  for (const uint64_t inode : ListLockIds(volume, volume.MakeKey(VolumeTable::kLocksBySession, session), max_count)) {
    DeleteLockRecord(volume, InodeId(inode), session);
  }
}

void RemoveInodeLocks(LiveVolume& volume, InodeId inode, FeatureVersion feature_version) {
  for (const uint64_t session : ListLockIds(volume, volume.MakeKey(VolumeTable::kLocks, inode))) {
    if (feature_version >= kFeatureVersion4 && !LoadSession(volume, SessionId(session)).exists()) continue;
    DeleteLockRecord(volume, inode, SessionId(session));
  }
}

}  // namespace rowan::volume
