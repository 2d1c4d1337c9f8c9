// The stored locks. One record holds all locks of one session on one inode; they are not versioned.
//
// The record of an expired session conflicts with nothing. It stays until the inode is next locked, so that its host
// can reclaim the locks after an outage in which nobody needed them. It also outlasts its inode, because it is the only
// proof that no other host has locked a removed file.
#pragma once

#include <map>

#include "rpc/schema/lock_list.h"
#include "volume/map/live_volume.h"

namespace rowan::volume {

// The locks on one inode.
struct InodeLocks {
  std::map<SessionId, LockList> by_open_session;
  std::map<SessionId, LockList> by_expired_session;
};

InodeLocks LoadLocks(LiveVolume& volume, InodeId inode);
// These two keep the counts in the volume's header.
void PutLockRecord(LiveVolume& volume, InodeId inode, SessionId session, const LockList& locks, bool is_new);
void DeleteLockRecord(LiveVolume& volume, InodeId inode, SessionId session);

}  // namespace rowan::volume
