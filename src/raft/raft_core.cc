#include "raft/raft_core.h"

#include <algorithm>
#include <iterator>

#include "base/log.h"

namespace rowan {
namespace {

// In a group without witnesses, a member that recovers without enough peers skips between this many terms and twice as
// many, so that it does not vote again in a term in which it has forgotten its vote.
constexpr uint64_t kMinSkippedTermCount = 1000;
// Votes that wait for a stalled disk. Dropping one equals losing the message.
constexpr size_t kMaxHeldMessageCount = 64;

void MoveMessages(std::vector<OutgoingMessage>& source, std::vector<OutgoingMessage>& destination) {
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

}  // namespace

RaftCore::RaftCore(CoreConfig config, LogBatch recovered, Metrics& metrics)
    : config_(std::move(config)),
      metrics_(metrics),
      random_(config_.random_seed),
      preferred_leader_(config_.initial_members.empty() ? NodeId() : config_.initial_members.front().node),
      state_(recovered.state),
      log_(std::move(recovered.base), std::move(recovered.entries)),
      commit_index_(log_.base_index()),
      written_state_(state_),
      incarnation_(random_()),
      restart_epoch_(random_()) {
  if (!state_.disk && config_.is_bootstrap && !log_.last_index()) {
    state_.disk = kBootstrapDisk;
    log_.Append({kBootstrapPosition.term, MakeBootstrapMembership(config_.initial_members)});
  }
  if (log_.last().term > state_.term) AdoptTerm(log_.last().term);
  if (state_.disk) {
    // A founding voter recovers too, so that formatting a node twice is no worse than a rollback of its disk.
    recovery_.emplace(config_.options, log_, witnesses_, config_.self.node, state_.lost_position,
                      config_.is_confirmed_new);
  } else {
    state_.disk = DiskId(std::max(random_(), kBootstrapDisk.value() + 1));
  }
  ResetElectionTimer();
  if (preferred_leader_ == config_.self.node) election_deadline_ = Duration();
  UpdateRecovery();
  SendRecoveryRequests();
}

void RaftCore::Tick(HostCondition host_condition) {
  const Duration elapsed = GetTickInterval(config_.options);
  if (is_writing_) write_duration_ += elapsed;
  host_condition_ = host_condition;
  is_snapshot_space_scarce_ |= needs_snapshot_ && host_condition.is_space_low;
  fitness_.Tick(elapsed, /*is_unfit=*/!GetUnfitReason().empty());
  TickWitnesses(elapsed);
  if (recovery_) recovery_->Tick(elapsed);
  UpdateRecovery();
  SendRecoveryRequests();
  leaderless_tick_count_ = is_leader() ? 0 : leaderless_tick_count_ + 1;
  // Without a catalog, `rowan status` cannot show the reason.
  constexpr Duration kLeaderlessWarningDelay = 5s;
  if (leaderless_tick_count_ == kLeaderlessWarningDelay / elapsed && !GetBlockedReason().empty()) {
    LogWarning("group {}: no leader, and this node does not vote: {}", config_.group, GetBlockedReason());
  }
  is_leader() ? TickLeader() : TickElection();
  CompactLog();
}

void RaftCore::Receive(RaftMessage message) {
  if (message.receiver != config_.self.node || message.sender.node == config_.self.node) return;
  const auto* vote_request = std::get_if<VoteRequest>(&message.body);
  const bool keeps_term =
      std::holds_alternative<RecoveryRequest>(message.body) || (vote_request && vote_request->is_pre_vote);
  if (std::holds_alternative<AppendRequest>(message.body)) leaderless_tick_count_ = 0;
  // A later term makes any member a follower (Raft §5.1).
  if (message.term > state_.term && !keeps_term) AdoptTerm(message.term);
  std::visit([&](auto& body) { Handle(message, body); }, message.body);
}

RaftOutput RaftCore::TakeOutput() {
  RaftOutput output{.needs_write = NeedsWrite(),
                    .needs_observers = recovery_ && recovery_->NeedsObservers(),
                    .commit_index = commit_index_};
  if (is_leader()) {
    replicator_->SendRequests(commit_index_, [this](const GroupMember& receiver, AppendRequest request) {
      Send(receiver, std::move(request));
    });
    ContinueTransfer();
    output.confirmed_round = replicator_->GetConfirmedRound();
    output.snapshot_receivers = replicator_->TakeSnapshotReceivers();
    // A slow leader may be descheduled before it hears of the new term, and its successor would wait for its leases.
    if (transfer_target_ && is_transfer_request_sent_ && host_condition_.is_slow) StepDown();
  } else if (leader_.node && !follower_.is_diverged) {
    const AppendResponse response = MakeAppendResponse();
    if (std::exchange(follower_.is_response_due, false) || response.durable_index > follower_.reported_durable_index) {
      follower_.reported_durable_index = response.durable_index;
      Send(leader_, response);
    }
  }
  CallWitnesses(output);
  output.messages = std::exchange(ready_messages_, {});
  return output;
}

void RaftCore::Send(const GroupMember& receiver, RaftMessage::Body body) {
  ready_messages_.push_back(
      {receiver.address, {config_.group, receiver.node, config_.self, state_.disk, state_.term, std::move(body)}});
}

void RaftCore::SendAfterWrite(const GroupMember& receiver, RaftMessage::Body body) {
  if (messages_after_next_write_.size() >= kMaxHeldMessageCount) return;
  Send(receiver, std::move(body));
  messages_after_next_write_.push_back(std::move(ready_messages_.back()));
  ready_messages_.pop_back();
}

bool RaftCore::NeedsWrite() const {
  return !is_writing_ &&
         (log_.durable_index() < log_.last_index() || state_ != written_state_ || !messages_after_next_write_.empty());
}

LogBatch RaftCore::BeginWrite() {
  ROWAN_CHECK(!is_writing_);
  is_writing_ = true;
  written_state_ = state_;
  LogBatch batch{state_, log_.base(), log_.GetPosition(log_.durable_index()),
                 log_.BeginWrite(config_.options.max_batch_bytes)};
  if (batch.GetLastPosition() == log_.last()) MoveMessages(messages_after_next_write_, messages_after_current_write_);
  return batch;
}

void RaftCore::CompleteWrite() {
  is_writing_ = false;
  ExtendElectionTimeout(std::exchange(write_duration_, {}));
  log_.CompleteWrite();
  MoveMessages(messages_after_current_write_, ready_messages_);
  if (is_leader()) AdvanceCommitIndex();
  if (campaign_) CountVotes();
  UpdateRecovery();
}

void RaftCore::AdoptTerm(Term term) {
  StepDown();
  state_.term = term;
  state_.vote = NodeId();
  follower_ = {};
}

void RaftCore::StepDown() {
  if (is_leader()) LogInfo("group {}: no longer the leader of term {}", config_.group, state_.term);
  if (is_leader() || campaign_) ResetElectionTimer();
  replicator_.reset();
  campaign_.reset();
  leader_ = {};
  transfer_target_ = NodeId();
}

void RaftCore::RecordCheckpoint(const LogBase& checkpoint) {
  ROWAN_CHECK(checkpoint.position.index >= log_.base_index());
  if (!log_.Contains(checkpoint.position)) {
    StepDown();
    if (checkpoint.position.term > state_.term) AdoptTerm(checkpoint.position.term);
    log_.Reset(checkpoint);
    commit_index_ = LogIndex();
    follower_.matched_index = follower_.reported_durable_index = LogIndex();
  }
  checkpoint_index_ = checkpoint.position.index;
  commit_index_ = std::max(commit_index_, checkpoint_index_);
  CompactLog();
}

LogIndex RaftCore::GetReplicatedIndex() const {
  return is_leader() ? replicator_->GetReplicatedIndex(/*only_responsive=*/false) : follower_.replicated_index;
}

// Round 0 confirms nothing.
void RaftCore::SendCommittedEntries(const GroupMember& receiver, EntryRange range) {
  Send(receiver, AppendRequest{range.previous, std::move(range.entries), commit_index_, 0, GetReplicatedIndex()});
}

void RaftCore::CompactLog() {
  LogIndex index = log_.base_index();
  const auto is_discardable = [&](LogIndex replicated_index, uint64_t retained_bytes) {
    return index < replicated_index || log_.GetBytesAfter(index) > retained_bytes;
  };
  const LogIndex all_index = GetReplicatedIndex();
  const LogIndex responsive_index = is_leader() ? replicator_->GetReplicatedIndex(true) : log_.last_index();
  while (index < checkpoint_index_ && is_discardable(all_index, config_.options.retained_log_bytes) &&
         is_discardable(responsive_index, config_.options.max_log_bytes / 2)) {
    ++index;
  }
  if (LogIndex lacked_index = std::max(all_index, log_.base_index()); lacked_index < index) {
    EntryRange& range = compacted_entries_.emplace_back(log_.GetPosition(lacked_index));
    while (lacked_index < index) range.entries.push_back(log_.GetEntry(++lacked_index));
  }
  log_.CompactThrough(index);
}

void RaftCore::SetDesiredMembers(std::vector<GroupMember> members) {
  desired_members_ = std::move(members);
  if (!desired_members_.empty()) preferred_leader_ = desired_members_.front().node;
}

std::string_view RaftCore::GetUnfitReason() const {
  if (host_condition_.is_space_low) return "its disk is nearly full";
  // A quorum has written what this member has not, so the stall is its own.
  if (write_duration_ >= 2 * config_.options.election_timeout && commit_index_ > log_.durable_index()) {
    return "its disk is stalled";
  }
  if (host_condition_.is_in_maintenance) return "it is in maintenance";
  if (host_condition_.lacks_records) return "its replica lacks records";
  if (host_condition_.are_reads_stalled) return "its disk completes no reads";
  if (host_condition_.is_slow) return "it gets too little CPU time";
  return host_condition_.is_unreachable ? "most gateways or sites reach it slowly or not at all" : "";
}

std::string RaftCore::GetBlockedReason() const {
  if (follower_.is_diverged) {
    return fmt::format("the log of leader {} contradicts entries that are committed here, up to index {}", leader_.node,
                       commit_index_);
  }
  if (recovery_) return recovery_->DescribeWait();
  return IsOwnVoteCounted() ? "" : "not a voter until the leader has brought this disk up to date";
}

void RaftCore::SendRecoveryRequests() {
  if (!recovery_) return;
  std::map<NodeId, Address> peers;
  for (const GroupMember& member : config_.initial_members) peers[member.node] = member.address;
  for (const Replica& replica : recovery_->GetNewestMembership()) peers[replica.node] = replica.address;
  peers.erase(config_.self.node);
  for (const auto& [node, address] : peers) Send({node, address}, RecoveryRequest{incarnation_});
}

void RaftCore::Handle(const RaftMessage& message, const RecoveryRequest& request) {
  if (std::exchange(peer_incarnations_[message.sender.node], request.incarnation) != request.incarnation) {
    restart_epoch_ = random_();
    if (is_leader()) replicator_->DiscardAcknowledgements();
  }
  Send(message.sender, RecoveryResponse{.incarnation = request.incarnation,
                                        .last = log_.last(),
                                        .committed = log_.GetPosition(commit_index_),
                                        .membership = log_.membership(),
                                        .is_recovering = recovery_.has_value(),
                                        .is_damaged = state_.lost_position != LogPosition(),
                                        .witnesses = log_.witnesses()});
}

void RaftCore::Handle(const RaftMessage& message, RecoveryResponse& response) {
  if (!recovery_ || response.incarnation != incarnation_) return;
  recovery_->RecordPeer(message.sender.node, message.sender_disk, std::move(response));
  UpdateRecovery();
}

void RaftCore::RecordObservers(const ObserverReport& report) {
  if (!recovery_) return;
  recovery_->RecordObservers(report);
  UpdateRecovery();
}

void RaftCore::UpdateRecovery() {
  if (!recovery_) return;
  const bool had_floor = recovery_->floor().has_value();
  recovery_->UpdateFloor();
  const std::optional<LogPosition> floor = recovery_->floor();
  if (!floor) return;
  if (!had_floor) {
    if (floor->term > state_.term) AdoptTerm(floor->term);
    if (recovery_->relies_on_witnesses()) {
      if (recovery_->GetNewestWitnesses().current.empty()) {
        AdoptTerm(state_.term + kMinSkippedTermCount + random_() % kMinSkippedTermCount);
      }
      CountEvent("raft_witness_recoveries_total");
      LogWarning("group {}: too few peers respond; the witnesses require index {} of term {}", config_.group,
                 floor->index, floor->term);
    }
    // This member may have voted in the current term.
    if (!state_.vote) state_.vote = config_.self.node;
    follower_.is_response_due = true;
  }
  if (log_.GetPosition(log_.durable_index()) < *floor) return;
  recovery_.reset();
  state_.lost_position = {};
  CampaignIfDue();
}

}  // namespace rowan
