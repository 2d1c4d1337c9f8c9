#include "volume/operations/cache_locks.h"

#include "volume/backup/staged_changes.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/link_names.h"
#include "volume/operations/lock_records.h"
#include "volume/operations/sessions.h"
#include "volume/operations/write_leases.h"

namespace rowan::volume {
namespace {

// The file whose data or size `operation` may change, or InodeId().
InodeId FindChangedFile(const Operation& operation) {
  if (const auto* write = std::get_if<WriteData>(&operation)) return write->inode;
  if (const auto* allocation = std::get_if<AllocateRange>(&operation)) return allocation->inode;
  if (const auto* copy = std::get_if<CopyRange>(&operation)) return copy->target_inode;
  const auto* set = std::get_if<SetAttributes>(&operation);
  return set != nullptr && set->size ? set->inode : InodeId();
}

Status MakeBusyError(LiveVolume& volume, InodeId inode, SessionId holder) {
  const std::optional<LinkName> link = FindLinkName(volume, volume.map.Load<Inode>(inode).value);
  return MakeError(ErrorCode::kBusy, "host {:?} has the mappable file {:?} (inode {}) open; close it there first",
                   LoadSession(volume, holder)->host_name,
                   link ? BuildAuditPath(volume, link->parent, link->name) : "(removed)", inode);
}

struct CacheLock {
  InodeId inode;
  SessionId holder;
  LockType type = LockType::kUnlocked;
};

// Those of the lock records from `first_key` up to `end_key`, also of expired sessions.
std::vector<CacheLock> ListCacheLocks(LiveVolume& volume, std::string_view first_key, std::string_view end_key) {
  std::vector<CacheLock> locks;
  if (volume.header.cache_lock_count == 0) return locks;
  volume.store().Scan(first_key, end_key, [&](std::string_view key, std::string_view value) {
    KeyReader reader = KeyReader::SkipVolumePrefix(key);
    const InodeId inode(reader.ReadInteger());
    const LockType type = GetHighestLockType(DecodeStored<LockList>(volume.store(), value));
    if (IsCacheLock(type)) locks.push_back({inode, SessionId(reader.ReadInteger()), type});
    return locks.size() < volume.header.cache_lock_count;
  });
  return locks;
}

}  // namespace

Status CheckNoOtherWriter(LiveVolume& volume, const Inode& file, SessionId session) {
  for (const SessionId writer : file.writers) {
    if (writer == session || !LoadSession(volume, writer).exists()) continue;
    return MakeError(ErrorCode::kWouldBlock, "host {:?} is writing inode {}", LoadSession(volume, writer)->host_name,
                     file.id());
  }
  return {};
}

Status CheckMayCache(const OperationContext& context, const Inode& file) {
  if (context.feature_version < kFeatureVersion5 || !S_ISREG(file.attributes.mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "a cache lock on inode {} needs a regular file and feature version 5",
                     file.id());
  }
  const VolumeHeader& header = context.volume.header;
  ROWAN_RETURN_IF_ERROR(CheckNotStaging(header));
  if (header.backup.revert) return MakeError(ErrorCode::kVolumeHeld, "the volume is being reverted");
  ROWAN_RETURN_IF_ERROR(CheckNoOtherWriter(context.volume, file, context.session));
  if (const SessionId holder = file.attributes.write_lease_holder; holder && holder != context.session) {
    return MakeError(ErrorCode::kRecallNeeded, "inode {} is leased to session {}", file.id(), holder);
  }
  return {};
}

OperationResult ApplyUnlessCached(const OperationContext& context, const Operation& operation) {
  LiveVolume& volume = context.volume;
  const InodeId inode = volume.header.cache_lock_count > 0 ? FindChangedFile(operation) : InodeId();
  if (!inode) return ApplyUnlessLeased(context, operation);
  const InodeLocks locks = LoadLocks(volume, inode);
  for (const auto& [holder, held_locks] : locks.by_open_session) {
    if (holder != context.session && HasCacheLock(held_locks)) return MakeBusyError(volume, inode, holder);
  }
  OperationResult result = ApplyUnlessLeased(context, operation);
  for (const auto& [holder, held_locks] : locks.by_expired_session) {
    if (result.ok() && HasCacheLock(held_locks)) DeleteLockRecord(volume, inode, holder);
  }
  return result;
}

std::vector<InodeId> ListFilesWithDirtyPages(LiveVolume& volume, InodeId first_inode, InodeId end_inode) {
  std::vector<InodeId> inodes;
  for (const CacheLock& lock : ListCacheLocks(volume, volume.MakeKey(VolumeTable::kLocks, first_inode),
                                              volume.MakeKey(VolumeTable::kLocks, end_inode))) {
    if (lock.type == LockType::kExclusiveCache && LoadSession(volume, lock.holder).exists()) {
      inodes.push_back(lock.inode);
    }
  }
  return inodes;
}

Status EndAllCacheLocks(LiveVolume& volume) {
  const Key prefix = volume.MakeKey(VolumeTable::kLocks);
  const std::vector<CacheLock> locks = ListCacheLocks(volume, prefix, prefix.GetPrefixEnd());
  for (const CacheLock& lock : locks) {
    if (LoadSession(volume, lock.holder).exists()) return MakeBusyError(volume, lock.inode, lock.holder);
  }
  for (const CacheLock& lock : locks) DeleteLockRecord(volume, lock.inode, lock.holder);
  return {};
}

}  // namespace rowan::volume
