// Makes a cut of a live volume (a snapshot, a pin or the base of a transaction) contain every buffered write that has
// returned (I18).
//
// The leader suspends the volume's grants of write leases, recalls the existing ones, and only then appends the cut. No
// host can buffer a write at that point, unless its lease was broken, and that file is unfinished in the cut. A
// suspension is soft state: it works by editing commits just before they are appended, so the cut must be proposed in
// the same term.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "meta/shard/recall_manager.h"

namespace rowan {

class CutCoordinator {
 public:
  // Lives for one term.
  CutCoordinator(Runtime& runtime, Shard& shard, std::shared_ptr<RecallManager> recalls);

  // Runs `proposal`, which must use Shard::ProposeInTerm, while `inode` has no write lease. InodeId() stands for all
  // linked files. After an error of the recall, `proposal` has not started.
  template <typename T>
  Task<T> RunCut(VolumeId volume, InodeId inode, Task<T> proposal) {
    const Suspension suspension(*this, volume);
    ROWAN_CO_RETURN_IF_ERROR(co_await RecallAfterEarlierGrants(volume, inode));
    co_return co_await proposal;
  }
  // Call it for each mutation of a commit, with no co_await before the append. It may clear `requests_write_lease`.
  // After an error the commit must omit the mutation, and its client repeats it.
  Status AdmitMutation(Mutation& mutation);
  // Call it when the term ends; handlers that are still running keep the object alive.
  void Stop() { tasks_.Cancel(); }

 private:
  // The volume grants no write lease while one exists.
  class Suspension {
   public:
    Suspension(CutCoordinator& owner, VolumeId volume)
        : volumes_(owner.suspended_volumes_), position_(volumes_.insert(volume)) {}
    Suspension(const Suspension&) = delete;
    Suspension& operator=(const Suspension&) = delete;
    ~Suspension() { volumes_.erase(position_); }

   private:
    std::multiset<VolumeId>& volumes_;
    std::multiset<VolumeId>::iterator position_;
  };

  // A pin arrives in a gateway's batch, which must not wait for a recall. So it is refused until its recall has ended.
  using PinKey = std::tuple<VolumeId, SessionId, uint64_t>;  // The last is the sequence.
  struct PendingPin {
    LogIndex move_id;  // The volume's `last_move_id` before the recall. Another shard may grant leases.
    bool is_recalled = false;
    WaitQueue admitted;
  };

  Task<Status> RecallAfterEarlierGrants(VolumeId volume, InodeId inode);
  Status AdmitPin(const Mutation& mutation);
  Task<> PreparePin(PinKey key);
  Task<Status> WaitForPinRetry(PinKey key);

  Runtime& runtime_;
  Shard& shard_;
  const std::shared_ptr<RecallManager> recalls_;
  const Term term_;
  std::multiset<VolumeId> suspended_volumes_;
  std::map<PinKey, PendingPin> pending_pins_;
  TaskGroup tasks_;
};

}  // namespace rowan
