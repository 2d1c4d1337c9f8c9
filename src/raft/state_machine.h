// What a Raft group replicates. All of its state lives in the WriteBehindStore that it is constructed with: the group
// checkpoints that store together with the applied index, and transfers it as the snapshot.
#pragma once

#include <any>

#include "base/buffer.h"
#include "base/ids.h"

namespace rowan {

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Deterministic. Keys that start with a zero byte belong to the group. The result goes to the proposer, if it is
  // on this node.
  virtual std::any Apply(LogIndex index, const Buffer& command) = 0;
  // Reads the records that Apply will probably need for `command`, and changes nothing (RaftGroup::PreloadRecords).
  virtual void TouchRecords(const Buffer& /*command*/) {}
  // Called between entries, before each checkpoint: puts state that is so far only in typed caches into the store.
  virtual void FlushCaches() {}
  // Does about a millisecond of the work of FlushCaches in advance. Returns true if more is left.
  virtual bool FlushCachesPartly() { return false; }
};

}  // namespace rowan
