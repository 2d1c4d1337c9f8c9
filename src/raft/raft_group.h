// One member of one Raft group, as its user sees it. RaftHost creates it.
#pragma once

#include <any>
#include <functional>
#include <vector>

#include "base/status.h"
#include "raft/state_machine.h"
#include "rpc/schema/group_status.h"
#include "rpc/schema/term_report.h"
#include "runtime/task.h"

namespace rowan {

// Term 1 holds only the founding entry, so the leader of this term has no predecessor.
inline constexpr Term kFirstLeaderTerm{2};

class RaftGroup {
 public:
  virtual ~RaftGroup() = default;

  virtual GroupId id() const = 0;
  // Replaced when a snapshot is installed: do not keep the reference across a co_await.
  virtual StateMachine& state_machine() = 0;
  // Not ok after a failed read of the state machine's store. Check it after reading and before answering; the group
  // then rebuilds itself from its peers.
  virtual Status GetStorageStatus() const = 0;
  // Calls `read`, which may only read the state machine, again and again until it has found all its records in memory.
  // In between, other threads read the missing ones from the disk. Only the last call's results are valid, and the task
  // completes directly after it. Fails with kNotLeader if the leadership changes during a wait.
  Task<Status> RunReads(std::function<void()> read) {
    return RunBatchReads(1, [read = std::move(read)](size_t /*index*/) { read(); });
  }
  // As RunReads, for `count` independent reads, of which it repeats only those that have missed. The last calls of all
  // indexes have read the present state.
  virtual Task<Status> RunBatchReads(size_t count, std::function<void(size_t index)> read) = 0;
  // As KeyValueStore::RunWithReads, for `work` on a snapshot of the state machine's store.
  virtual Task<Status> RunOffLoop(std::function<Status()> work) = 0;
  // As RunReads, to prepare for code that cannot be repeated. It does nothing unless the disk was needed lately.
  virtual Task<> PreloadRecords(std::function<void()> read) = 0;
  // True on a leader that cannot commit without a member whose disk is nearly full. The caller then proposes only
  // commands that free space.
  virtual bool IsSpaceLow() const = 0;

  // The current term if this member leads and has applied an entry of that term; otherwise Term().
  virtual Term GetLeaderTerm() const = 0;
  // While this member leads: every confirmation that an earlier leader obtained began at least this long before the
  // election. It is the shortest time for which a voter had heard no leader, and any two quorums share a member.
  virtual Duration GetPredecessorSilence() const = 0;
  // Notified when GetLeaderTerm() changes, before any state machine replacement.
  virtual WaitQueue& leadership_changed() = 0;
  // kNotLeader with the leader's address, if known.
  virtual Status MakeNotLeaderError() const = 0;
  // On a follower: its leader, if that has just been heard from. Otherwise empty.
  virtual GroupMember GetRecentLeader() const = 0;

  // Appends `command` when the task starts, and completes with StateMachine::Apply's result. Concurrent proposals
  // share flushes and messages. Errors: kNotLeader, kUnavailable (too much is uncommitted), kOutcomeUnknown.
  virtual Task<Result<std::any>> Propose(Buffer command) = 0;
  // ReadIndex: succeeds once a quorum round that began after this call has confirmed the term, and every entry is
  // applied of which a client can have learned before the call (StateMachine::IsReadOnFollowers). Concurrent calls
  // share rounds. Errors: kNotLeader, kUnavailable.
  virtual Task<Status> ConfirmLeadership() = 0;
  // On the leader: by how much its recent quorum rounds have exceeded the shortest one.
  virtual Duration GetQueueingDelay() const = 0;
  // On the leader: what each other voter answers to GetTermRequest for as long as it is in this term.
  virtual std::vector<TermReport> ListExpectedTermReports() const = 0;

  // On the leader: converges the membership to `members`, one change at a time, each new member first as a learner.
  virtual void SetDesiredMembers(std::vector<GroupMember> members) = 0;
  // On the leader: converges the witnesses to `stores`, which must be empty before feature version 5.
  virtual void SetDesiredWitnesses(std::vector<GroupMember> stores) = 0;
  // True once the committed entries are safe from an old disk without a gateway's record of them (I15).
  virtual bool HasWitnesses() const = 0;
  // To the most up-to-date voter if `target` is NodeId().
  virtual Task<Status> TransferLeadership(NodeId target) = 0;
  // `prepare` is called again and again during each transfer, which waits up to one heartbeat for it to return true.
  virtual void SetTransferPreparer(std::function<bool()> prepare) = 0;
  // The last committed entry and its term: what a reply carries for the observers. Cheap, unlike GetStatus.
  virtual CommitPoint GetCommitPoint() const = 0;
  // The snapshots that this process has sent completely.
  virtual uint64_t GetSentSnapshotCount() const = 0;
  virtual GroupStatus GetStatus() const = 0;
};

}  // namespace rowan
