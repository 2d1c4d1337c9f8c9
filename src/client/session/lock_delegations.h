// Grants a file's locks on this host, without a commit each, while no other host uses them.
//
// The shard then has only a delegation in place of the session's locks. A recall makes this host commit the locks that
// it has granted. A delegation is requested with a file's second lock in a short time, and returned when it is idle.
#pragma once

#include <map>

#include "client/session/recall_watcher.h"
#include "client/session/session_keeper.h"
#include "rpc/schema/lock_list.h"

namespace rowan {

class LockDelegations {
 public:
  LockDelegations(Runtime& runtime, RecallWatcher& watcher, SessionKeeper& keeper);

  // As a commit of `operation`.
  Task<Result<MutationResult>> ApplyLock(SetLock operation);
  // As TestLockQuery. Returns nothing if the shard has the session's locks.
  Task<std::optional<FileLock>> TestLock(InodeId inode, FileLock lock);

  void HandleRecall(const Recall& recall);
  // Call it about once per second.
  void ReturnIdleDelegations();

 private:
  struct File {
    Semaphore mutex{1};  // Orders the file's requests.
    SessionId session;
    Version epoch;  // Set while the shard may have the delegation.
    bool is_recalled = false;
    LockList locks;
    RetainedRecord record;  // The ReturnLockDelegation that a successor of this process must send.
    TimePoint use_time = TimePoint::min();
  };

  bool CanGrantLocally(const File& file) const;
  // Commits the locks in place of the delegation, if there is one. Requires `file.mutex`.
  Task<Status> ReturnDelegation(InodeId inode, File& file);
  Task<> RunReturn(InodeId inode, std::shared_ptr<File> file, Version epoch);
  std::shared_ptr<File> GetFile(InodeId inode);

  Runtime& runtime_;
  RecallWatcher& watcher_;
  SessionKeeper& keeper_;
  std::map<InodeId, std::shared_ptr<File>> files_;
  TaskGroup returns_;
};

}  // namespace rowan
