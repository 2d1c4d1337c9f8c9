// What a Raft group replicates. All of its state lives in the WriteBehindStore that it is constructed with: the group
// checkpoints that store together with the applied index, and transfers it as the snapshot.
#pragma once

#include <any>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"

namespace rowan {

class StateMachine {
 public:
  // Decodes `command`, and appends to `keys` the records that its apply will probably read from the store. The result
  // may be empty. It runs on any thread (EntryLookahead).
  using CommandPreparer = std::any (*)(const Buffer& command, std::vector<std::string>& keys);

  virtual ~StateMachine() = default;

  // Deterministic. Keys that start with a zero byte belong to the group. The result goes to the proposer, if it is
  // on this node.
  virtual std::any Apply(LogIndex index, const Buffer& command) = 0;
  virtual CommandPreparer GetCommandPreparer() const { return nullptr; }
  // As Apply, for a result of the CommandPreparer that is not empty.
  virtual std::any ApplyPrepared(LogIndex /*index*/, const std::any& /*command*/) { return {}; }
  // Called after a run of entries, before any proposer gets a result.
  virtual void FinishApplying() {}
  // False if only the leader's applied state reaches clients. A fresh read then need not wait for committed entries.
  virtual bool IsReadOnFollowers() const { return true; }
  // Reads the records that Apply will probably need for `command`, and changes nothing (RaftGroup::PreloadRecords).
  virtual void TouchRecords(const Buffer& /*command*/) {}
  // Called between entries, before each checkpoint: puts state that is so far only in typed caches into the store.
  virtual void FlushCaches() {}
  // Does about a millisecond of the work of FlushCaches in advance. Returns true if more is left.
  virtual bool FlushCachesPartly() { return false; }
};

}  // namespace rowan
