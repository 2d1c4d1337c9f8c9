#include "volume/operations/lock_records.h"

#include "volume/operations/sessions.h"

namespace rowan::volume {
namespace {

// Call it before the record at `key` is replaced or deleted.
void UncountCacheLock(LiveVolume& volume, const Key& key) {
  if (volume.header.cache_lock_count == 0) return;
  const std::optional<LockList> locks = LoadStored<LockList>(volume.store(), key);
  if (locks && HasCacheLock(*locks)) --volume.header.cache_lock_count;
}

}  // namespace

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

void PutLockRecord(LiveVolume& volume, InodeId inode, SessionId session, const LockList& locks, bool is_new) {
  const Key key = volume.MakeKey(VolumeTable::kLocks, inode, session);
  if (is_new) {
    volume.store().Put(volume.MakeKey(VolumeTable::kLocksBySession, session, inode), {});
    ++volume.header.lock_record_count;
  } else {
    UncountCacheLock(volume, key);
  }
  volume.store().Put(key, EncodeToString(locks));
  if (HasCacheLock(locks)) ++volume.header.cache_lock_count;
}

void DeleteLockRecord(LiveVolume& volume, InodeId inode, SessionId session) {
  const Key key = volume.MakeKey(VolumeTable::kLocks, inode, session);
  UncountCacheLock(volume, key);
  volume.store().Delete(key);
  volume.store().Delete(volume.MakeKey(VolumeTable::kLocksBySession, session, inode));
  --volume.header.lock_record_count;
}

}  // namespace rowan::volume
