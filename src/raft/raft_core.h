// The Raft protocol of one member, without I/O: messages, ticks and completed writes go in, and a RaftOutput comes
// out. raft_core.cc has the inputs, the outputs and restart recovery, and core_election.cc,
// core_follower.cc and core_leader.cc have the roles. core_witnesses.cc decides what a quorum is.
//
// Time is the sum of the ticks, so a stall of this member's own event loop counts as one tick. Votes leave only after
// the hard state and the log that they rest on are durable. A leader sends entries while it writes them.
//
// "Raft §N" cites Ongaro and Ousterhout, "In Search of an Understandable Consensus Algorithm" (extended version), and
// "thesis §N" cites Ongaro, "Consensus: Bridging Theory and Practice". Restart recovery and witnesses are in neither.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "raft/fitness.h"
#include "raft/log_batch.h"
#include "raft/memory_log.h"
#include "raft/replicator.h"
#include "raft/restart_recovery.h"
#include "raft/witness_tracker.h"
#include "runtime/metrics.h"

namespace rowan {

struct CoreConfig {
  GroupId group;
  GroupMember self;
  // Peers to contact besides those in the log. The first is the preferred leader.
  std::vector<GroupMember> initial_members;
  // Formats an empty log as a founding voter, instead of a learner.
  bool is_bootstrap = false;
  uint64_t random_seed = 0;
  RaftOptions options;
  // As in GroupConfig.
  bool is_confirmed_new = false;
};

struct OutgoingMessage {
  Address address;
  RaftMessage message;
};

// What the owner of a RaftCore must do after a batch of inputs.
struct RaftOutput {
  // To be sent now. A message that must wait for a write is in the output that follows CompleteWrite (Raft §5, Figure
  // 2). A leader's entries do not wait (thesis §10.2.1).
  std::vector<OutgoingMessage> messages;
  // BeginWrite has a batch. It stays set until that is called.
  bool needs_write = false;
  // Restart recovery waits for RecordObservers.
  bool needs_observers = false;
  // To be made now. Each must end with CompleteWitnessCall.
  std::vector<WitnessCall> witness_calls;
  // If set, call EndWaitForAllVoters with it after RaftOptions::kUnanimityTimeout.
  LogIndex index_awaiting_all_voters;
  // The entries up to here may be applied (Raft §5.3).
  LogIndex commit_index;
  // Of a leader: the last read round that a quorum has acknowledged (Raft §8).
  uint64_t confirmed_round = 0;
  // Of a leader: the followers to which a snapshot is to be sent (Raft §7). Each is listed once per transfer.
  std::vector<GroupMember> snapshot_receivers;
};

class RaftCore {
 public:
  // `recovered` comes from MergeBatches.
  RaftCore(CoreConfig config, LogBatch recovered, Metrics& metrics);
  RaftCore(const RaftCore&) = delete;
  RaftCore& operator=(const RaftCore&) = delete;

  // Call it every GetTickInterval.
  void Tick(HostCondition host_condition = {});
  void Receive(RaftMessage message);
  RaftOutput TakeOutput();

  // One write is in progress at a time. After a failed one, the core must be replaced.
  bool NeedsWrite() const;
  LogBatch BeginWrite();
  void CompleteWrite();
  // Causes a write even if nothing has changed.
  void RewriteHardState() { written_state_ = {}; }

  // The state machine's store is durable up to `checkpoint`, by a local checkpoint or by a snapshot. Requires
  // checkpoint.position.index >= log().base_index().
  void RecordCheckpoint(const LogBase& checkpoint);
  // The entries that have left log() since the last call although another member may lack them.
  std::vector<EntryRange> TakeCompactedEntries() { return std::exchange(compacted_entries_, {}); }
  // Every member has the entries up to this index.
  LogIndex GetReplicatedIndex() const;
  // A member without a usable store still votes and replicates. It leads only to hand its log to another member.
  void SetNeedsSnapshot(bool needs_snapshot) {
    needs_snapshot_ = needs_snapshot;
    is_snapshot_space_scarce_ = needs_snapshot && host_condition_.is_space_low;
  }

  bool is_founding() const { return recovery_ && recovery_->is_founding(); }
  void RecordObservers(const ObserverReport& report);
  void CompleteWitnessCall(const WitnessRequest& request, const Result<WitnessResponse>& response);
  void EndWaitForAllVoters(LogIndex index);
  void SetDesiredMembers(std::vector<GroupMember> members);
  void SetDesiredWitnesses(std::vector<GroupMember> stores) { desired_witnesses_ = std::move(stores); }
  void StepDown();
  // While set, a transfer lets up to one heartbeat interval pass before it asks its target to campaign.
  void SetTransferDelayed(bool is_delayed) { is_transfer_delayed_ = is_delayed; }

  // These require is_leader().
  Result<LogIndex> Propose(Buffer command);
  // For a receiver in RaftOutput::snapshot_receivers that lacks `range`, which precedes log().
  void SendCommittedEntries(const GroupMember& receiver, EntryRange range);
  Status BeginTransfer(NodeId target);
  bool is_transferring() const { return static_cast<bool>(transfer_target_); }
  Replicator& replicator() { return *replicator_; }

  bool is_leader() const { return replicator_.has_value(); }
  // As RaftGroup::GetPredecessorSilence.
  Duration predecessor_silence() const { return predecessor_silence_; }
  bool is_recovering() const { return recovery_.has_value(); }
  DiskId disk() const { return state_.disk; }
  Term term() const { return state_.term; }
  // Empty if unknown.
  const GroupMember& leader() const { return leader_; }
  // True on a follower that has missed at most one heartbeat of its leader.
  bool HasRecentLeader() const {
    return !is_leader() && leader_.node && silence_ <= 2 * config_.options.heartbeat_interval;
  }
  // Whether a quorum without this member has committed entries after the durable end of its log.
  bool LacksCommittedEntries() const { return follower_.leader_commit_index > log_.durable_index(); }
  LogIndex commit_index() const { return commit_index_; }
  const MemoryLog& log() const { return log_; }
  // Why this member does not vote; empty if it does.
  std::string GetBlockedReason() const;
  bool HasCommittedWitnesses() const { return !log_.GetWitnesses(commit_index_).current.empty(); }
  void FillWitnessStatus(GroupStatus& status) const;

 private:
  struct Campaign {
    bool is_pre_vote = true;
    bool is_transfer = false;
    std::set<NodeId> votes;
    // Also those whose restart epoch is unknown. Unanimity tolerates a forgotten vote.
    std::set<NodeId> all_votes;
    // Of real votes. The witnesses are asked only then, so a candidate that cannot win deposes no leader.
    bool has_majority = false;
    // From before the vote requests. A vote counts only if no restart has changed the voter's epoch since.
    std::map<NodeId, uint64_t> restart_epochs;
    // The least that a voter has reported.
    Duration leaderless_duration = Duration::max();
  };

  void Send(const GroupMember& receiver, RaftMessage::Body body);
  void SendAfterWrite(const GroupMember& receiver, RaftMessage::Body body);
  void AdoptTerm(Term term);
  void CompactLog();
  // Why this member should not lead; empty if it may.
  std::string_view GetUnfitReason() const;
  bool IsOwnVoteCounted() const { return IsVoter(log_.membership(), config_.self.node, state_.disk); }
  void CountEvent(const char* metric_name) { ++metrics_.GetValue(metric_name); }

  void SendRecoveryRequests();
  void UpdateRecovery();
  void Handle(const RaftMessage& message, const RecoveryRequest& request);
  void Handle(const RaftMessage& message, RecoveryResponse& response);

  void TickElection();
  void ResetElectionTimer();
  void ExtendElectionTimeout(Duration write_duration);
  Duration GetLeaderlessDuration() const;
  void CampaignIfDue();
  void StartPreVote(bool is_transfer);
  void SendVoteRequests();
  void CountVotes();
  bool IsEligible(LogPosition candidate_last) const;
  void Handle(const RaftMessage& message, const VoteRequest& request);
  void HandlePreVote(const RaftMessage& message, const VoteRequest& request);
  void Handle(const RaftMessage& message, const VoteResponse& response);
  void Handle(const RaftMessage& message, const TransferRequest& request);

  void Handle(const RaftMessage& message, AppendRequest& request);
  bool ConflictsWithCommitted(const AppendRequest& request) const;
  void AppendEntries(AppendRequest& request);
  AppendResponse MakeAppendResponse() const;
  bool IsLogFull() const { return log_.GetBytesAfter(LogIndex()) >= config_.options.max_log_bytes; }
  // Committed entries would take the space of the snapshot that replaces them.
  bool DefersEntry(LogIndex index) const { return is_snapshot_space_scarce_ && index <= follower_.leader_commit_index; }

  void BecomeLeader();
  void TickLeader();
  void Handle(const RaftMessage& message, const AppendResponse& response);
  void ChangeConfig();
  void TransferLeadershipIfNeeded();
  NodeId ChooseSuccessor() const;
  void ContinueTransfer();

  bool IsUnanimitySufficient() const;
  std::optional<LogPosition> FindUncommittedMajorityPosition() const;
  void AdvanceCommitIndex();
  // Requires a campaign that has a majority.
  bool IsElectionConfirmed() const;
  bool ExpectsWitnessVotes() const;
  void CallWitnesses(RaftOutput& output);
  void TickWitnesses(Duration elapsed);
  void ChangeWitnesses();

  const CoreConfig config_;
  Metrics& metrics_;
  std::mt19937_64 random_;
  std::vector<GroupMember> desired_members_;
  NodeId preferred_leader_;

  HardState state_;
  MemoryLog log_;
  LogIndex commit_index_;
  LogIndex checkpoint_index_;
  std::vector<EntryRange> compacted_entries_;
  bool needs_snapshot_ = false;
  bool is_snapshot_space_scarce_ = false;  // Space has been low since the snapshot became necessary.
  HostCondition host_condition_;
  FitnessTracker fitness_{config_.options.leadership_return_delay};

  // The last state that was given to a write.
  HardState written_state_;
  bool is_writing_ = false;
  Duration write_duration_{};
  std::vector<OutgoingMessage> ready_messages_;
  std::vector<OutgoingMessage> messages_after_next_write_;
  std::vector<OutgoingMessage> messages_after_current_write_;

  const uint64_t incarnation_;
  uint64_t restart_epoch_;
  std::map<NodeId, uint64_t> peer_incarnations_;
  std::optional<RestartRecovery> recovery_;

  std::vector<GroupMember> desired_witnesses_;
  WitnessTracker witnesses_{config_.group, config_.options};
  // Set while the witnesses complete commits sooner than the slowest voter does.
  bool calls_witnesses_at_once_ = false;
  // A campaign has had a majority since this member last knew a leader.
  bool has_unconfirmed_majority_ = false;
  Duration witness_wait_{};

  GroupMember leader_;
  Duration silence_{};
  // Since this member last led or received a leader's message, or since it started.
  int64_t leaderless_tick_count_ = 0;
  Duration predecessor_silence_{};
  Duration election_deadline_{};
  Duration election_extension_{};  // Of that deadline, while no leader is known.
  std::optional<Campaign> campaign_;
  // The start of each Campaign::restart_epochs. Without them only the first members to grant a pre-vote could vote, and
  // one of those may have a stalled disk.
  std::map<NodeId, uint64_t> known_restart_epochs_;
  unsigned failed_election_count_ = 0;

  // What this member knows as the follower of the current term's leader.
  struct FollowerState {
    uint64_t round = 0;
    LogIndex matched_index;
    LogIndex reported_durable_index;
    LogIndex replicated_index;
    LogIndex leader_commit_index;
    bool is_response_due = false;
    bool is_diverged = false;
  } follower_;

  std::optional<Replicator> replicator_;
  NodeId transfer_target_;
  Duration time_since_transfer_{};
  bool is_transfer_delayed_ = false;
  bool is_transfer_request_sent_ = false;
};

}  // namespace rowan
