// What WriteBackCache and its parts need from the client that owns them.
#pragma once

#include "client/session.h"

namespace rowan {

class WriteBackBackend {
 public:
  virtual ~WriteBackBackend() = default;

  // These four are as in VolumeClient.
  virtual SessionId session() const = 0;
  virtual RetainedMemory* retained_memory() const = 0;
  virtual MutationJournal& mutation_journal() = 0;
  virtual Task<> WaitForNextMutation(Duration timeout) = 0;

  // Sends `operation` to the shard, in a new session if the current one has expired.
  virtual Task<Result<MutationResult>> Commit(Operation operation, BufferList data, MutationOptions options) = 0;
  // Records whether `session` has locks on `inode`, which must be reclaimed if it expires.
  virtual void RecordLocks(InodeId inode, SessionId session, bool has_locks) = 0;
};

}  // namespace rowan
