// The state of one term of leadership: each follower's progress, and the rounds that confirm the term. It does no I/O.
//
// An acknowledgement counts towards a quorum only if it comes from the disk that the membership names, and answers a
// round that began after the last restart that the leader has heard of, directly or through another follower.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "raft/membership.h"
#include "raft/memory_log.h"
#include "raft/raft_options.h"

namespace rowan {

class Replicator {
 public:
  using Sender = std::function<void(const GroupMember& receiver, AppendRequest request)>;

  // `restart_epochs` has those that the voters reported in the election.
  Replicator(const RaftOptions& options, const MemoryLog& log, NodeId self,
             const std::map<NodeId, uint64_t>& restart_epochs);

  // Call it after the log's membership has changed.
  void UpdateFollowers();
  void Tick(Duration elapsed, LogIndex commit_index);
  void HandleResponse(NodeId node, DiskId disk, const AppendResponse& response);
  void DiscardAcknowledgements();
  // Sends new entries, and starts a round if one is due.
  void SendRequests(LogIndex commit_index, const Sender& send);
  // While set, SendRequests sends entries only in the requests of a round.
  void SetEntriesHeld(bool are_held) { are_entries_held_ = are_held; }

  // Returns a round that has not begun. It begins once no earlier read round is in flight, or at the next heartbeat.
  uint64_t RequestRound();
  uint64_t round() const { return round_; }
  uint64_t GetConfirmedRound() const;
  // The highest index that is durable on a majority of the voters, and on all of them.
  LogIndex GetQuorumIndex() const;
  LogIndex GetUnanimousIndex() const;
  bool HasRecentQuorum() const;
  // The lowest durable index among the followers.
  LogIndex GetReplicatedIndex(bool only_responsive) const;

  ReplicaHealth GetHealth(NodeId node) const;
  LogIndex GetDurableIndex(NodeId node) const;
  Duration GetCaughtUpDuration(NodeId node) const;
  std::map<NodeId, uint64_t> ListRestartEpochs() const;
  Fitness GetFitness(NodeId node) const;
  // True if a commit needs a voter whose disk is nearly full, because too few of the others are running.
  bool IsQuorumSpaceLow(bool is_own_space_low) const;
  // True if a quorum without `node` is caught up and has stores. Requires that the leader has one. A receiver of a
  // snapshot does not count, because it may have deleted its store since its last response.
  bool IsStoreRedundant(NodeId node) const;

  // A follower that cannot write its log never gets the deletions that would free its disk. A snapshot lets it delete
  // its store instead. Requires that a quorum has space.
  void RequestSnapshotsForFullDisks();
  // Each follower is returned once, until FinishSnapshot.
  std::vector<GroupMember> TakeSnapshotReceivers() { return std::exchange(snapshot_receivers_, {}); }
  void FinishSnapshot(NodeId node);
  // Of such a follower that only lacks entries: its last one that may match.
  std::optional<LogPosition> GetLogEnd(NodeId node) const;
  // Whether the follower can receive a store's files, and has space for them.
  bool AcceptsFiles(NodeId node) const;

 private:
  struct Follower {
    GroupMember member;
    DiskId disk;
    uint64_t restart_epoch = 0;
    // The last entry that was sent, or the position to probe.
    LogIndex sent_index;
    LogIndex durable_index;
    uint64_t acknowledged_round = 0;
    // Whether durable_index and acknowledged_round may be used for a quorum.
    bool is_counted = false;
    // While probing, only heartbeats are sent.
    bool is_probing = false;
    bool is_heartbeat_due = false;
    bool needs_snapshot = false;
    bool is_space_low = false;
    Fitness fitness = Fitness::kFit;
    bool accepts_files = false;
    bool is_receiving_snapshot = false;
    std::optional<LogPosition> log_end;  // In the rejection that has caused the snapshot.
    // Responses up to this round predate the end of the last snapshot.
    uint64_t snapshot_round = 0;
    Duration response_time{};
    Duration counted_response_time{};
    Duration lag_time{};
    // When it last had space, was caught up or wrote entries, or its snapshot ended.
    Duration progress_time{};
  };

  const Follower* FindFollower(NodeId node) const;
  void HandleRejection(Follower& follower, const AppendResponse& response);
  void RequestSnapshot(Follower& follower, uint64_t response_round, std::optional<LogPosition> log_end = {});
  void SendToFollower(Follower& follower, LogIndex commit_index, const Sender& send);
  bool IsResponsive(const Follower& follower) const;
  bool IsCaughtUp(const Follower& follower) const;
  // The highest value that a quorum has reached.
  uint64_t GetQuorumValue(uint64_t own_value, uint64_t (*get_value)(const Follower&)) const;

  const RaftOptions& options_;
  const MemoryLog& log_;
  const NodeId self_;
  std::vector<Follower> followers_;
  std::vector<GroupMember> snapshot_receivers_;

  Duration now_{};
  Duration heartbeat_time_{};
  // A follower is caught up if it has what was committed one heartbeat ago.
  LogIndex heartbeat_commit_index_;
  LogIndex caught_up_index_;

  uint64_t round_ = 0;
  uint64_t first_valid_round_ = 1;
  uint64_t read_round_ = 0;
  bool is_round_due_ = true;
  bool is_read_waiting_ = false;
  bool are_entries_held_ = false;
};

}  // namespace rowan
