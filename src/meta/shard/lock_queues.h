// A leader's queues of the hosts that wait for a lock (rpc/schema/lock_wait.h). They are soft state of one term.
//
// When a file's locks change, each waiter without a conflict gets a *turn*, in the order of arrival, unless it
// conflicts with another turn. A turn ends with the waiter's SetLock, or after a timeout. So a handover wakes one
// waiter for an exclusive lock, however many there are.
#pragma once

#include <list>
#include <map>
#include <span>
#include <tuple>

#include "meta/shard/recall_manager.h"
#include "rpc/schema/lock_wait.h"

namespace rowan {

class LockQueues {
 public:
  // Both references outlive this object. Destroying it fails the waits.
  LockQueues(Runtime& runtime, Shard& shard, RecallManager& recalls);
  ~LockQueues();

  // The task does not use this object.
  Task<Result<bool>> Wait(const WaitForLockRequest& request);
  // Call it when `mutations` have applied.
  void HandleMutations(std::span<const Mutation> mutations, std::span<const Result<MutationResult>> results);

 private:
  using FileId = std::pair<VolumeId, InodeId>;
  // The session, the owner and whether it is a flock.
  using OwnerId = std::tuple<SessionId, uint64_t, bool>;
  struct Waiter {
    SessionId session;
    FileLock lock;
    Future<Result<bool>> result;  // Of its last request.
    TimePoint request_time;
    std::optional<TimePoint> turn_time;
  };
  struct Queue {
    std::list<Waiter> waiters;
    std::multimap<OwnerId, std::list<Waiter>::iterator> positions;
    // How many conflicting turns may run at once. It doubles while turns go unused, as those of killed jobs do.
    size_t turn_limit = 1;
    bool has_changed = false;
    WaitQueue changed;
  };

  Task<> RunQueue(FileId file);
  void RemoveWaiter(Queue& queue, std::list<Waiter>::iterator waiter);
  void RemoveExpiredWaiters(Queue& queue);
  void StartTurns(FileId file, Queue& queue);

  Runtime& runtime_;
  Shard& shard_;
  RecallManager& recalls_;
  std::map<FileId, Queue> queues_;
  size_t waiter_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace rowan
