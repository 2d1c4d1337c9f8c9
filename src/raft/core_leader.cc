// The leader's decisions: proposals (Raft §5.3), membership changes (thesis §4.1) and transfer (thesis §3.10).
#include "base/log.h"
#include "raft/raft_core.h"

namespace rowan {
namespace {

// Leaves space in one message for a batch of smaller entries and the header.
constexpr uint64_t kMaxCommandBytes = kMaxMessageBytes - 4 * kMiB;

}  // namespace

void RaftCore::BecomeLeader() {
  replicator_.emplace(config_.options, log_, config_.self.node, campaign_->restart_epochs);
  predecessor_silence_ = std::min(campaign_->leaderless_duration, GetLeaderlessDuration());
  leaderless_tick_count_ = 0;
  campaign_.reset();
  has_unconfirmed_majority_ = false;
  witness_wait_ = {};
  leader_ = config_.self;
  failed_election_count_ = 0;
  time_since_transfer_ = config_.options.leadership_return_delay;
  log_.Append({state_.term, Empty{}});  // Its commit tells the leader which earlier entries are committed (Raft §8).
  CountEvent("raft_elections_won_total");
  LogInfo("group {}: leader of term {} from index {}", config_.group, state_.term, log_.last_index());
}

Result<LogIndex> RaftCore::Propose(Buffer command) {
  ROWAN_CHECK(is_leader());
  if (command.size() > kMaxCommandBytes) {
    return MakeError(ErrorCode::kTooLarge, "command of {} bytes exceeds the limit of {}", command.size(),
                     kMaxCommandBytes);
  }
  if (transfer_target_) {
    return MakeError(ErrorCode::kUnavailable, "group {} is transferring leadership to node {}", config_.group,
                     transfer_target_);
  }
  if (IsLogFull() || log_.GetBytesAfter(commit_index_) >= config_.options.max_uncommitted_bytes) {
    CountEvent("raft_refused_proposals_total");
    return MakeError(ErrorCode::kUnavailable, "the log of group {} is full: {} bytes, of which {} are uncommitted",
                     config_.group, log_.GetBytesAfter(LogIndex()), log_.GetBytesAfter(commit_index_));
  }
  log_.Append({state_.term, std::move(command)});
  return log_.last_index();
}

void RaftCore::Handle(const RaftMessage& message, const AppendResponse& response) {
  if (!is_leader() || message.term != state_.term) return;
  replicator_->HandleResponse(message.sender.node, message.sender_disk, response);
  AdvanceCommitIndex();
}

void RaftCore::TickLeader() {
  const Duration elapsed = GetTickInterval(config_.options);
  replicator_->Tick(elapsed, commit_index_);
  // A snapshot that lacks records must not replace a store that can catch up from the log.
  if (!host_condition_.lacks_records && !replicator_->IsQuorumSpaceLow(host_condition_.is_space_low)) {
    replicator_->RequestSnapshotsForFullDisks();
  }
  if (!replicator_->HasRecentQuorum()) {
    CountEvent("raft_quorum_losses_total");
    return StepDown();
  }
  election_extension_ = {};
  time_since_transfer_ += elapsed;
  if (time_since_transfer_ > config_.options.election_timeout) transfer_target_ = NodeId();
  if (!transfer_target_) TransferLeadershipIfNeeded();
  if (!transfer_target_) ChangeConfig();
}

void RaftCore::ChangeConfig() {
  // A change that precedes the first commit of the term could race with an uncommitted change of an earlier leader.
  if (log_.GetPosition(commit_index_).term != state_.term || log_.config_index() > commit_index_) return;
  std::optional<Membership> next = PlanMembershipChange(log_.membership(), desired_members_, config_.self.node,
                                                        [this](NodeId node) { return replicator_->GetHealth(node); });
  if (!next) return ChangeWitnesses();
  LogInfo("group {}: membership changes to {} voters and {} learners", config_.group, CountVoters(*next),
          next->size() - CountVoters(*next));
  log_.Append({state_.term, *std::move(next)});
  replicator_->UpdateFollowers();
  CountEvent("raft_membership_changes_total");
}

void RaftCore::TransferLeadershipIfNeeded() {
  const RaftOptions& options = config_.options;
  // A transfer refuses proposals while it lasts, so a failed one is not repeated at once.
  if (time_since_transfer_ < options.leadership_return_delay) return;
  const NodeId successor = ChooseSuccessor();
  const bool is_being_removed = !IsDesired(desired_members_, config_.self.node);
  if (needs_snapshot_ || (is_being_removed && IsDesired(desired_members_, successor))) {
    (void)BeginTransfer(successor);
  } else if (fitness_.fitness() == Fitness::kUnfit && replicator_->GetFitness(successor) != Fitness::kUnfit &&
             IsDesired(desired_members_, successor)) {
    LogWarning("group {}: this node hands over to node {}, because {}", config_.group, successor, GetUnfitReason());
    CountEvent("raft_unfit_handovers_total");
    (void)BeginTransfer(successor);
  } else if (preferred_leader_ != config_.self.node && replicator_->GetFitness(preferred_leader_) == Fitness::kFit &&
             replicator_->GetCaughtUpDuration(preferred_leader_) >= options.leadership_return_delay) {
    (void)BeginTransfer(preferred_leader_);
  }
}

NodeId RaftCore::ChooseSuccessor() const {
  const auto get_rank = [&](NodeId node) {
    return std::tuple(IsDesired(desired_members_, node), -static_cast<int>(replicator_->GetFitness(node)),
                      replicator_->GetDurableIndex(node));
  };
  NodeId best;
  for (const Replica& replica : log_.membership()) {
    if (!replica.is_voter || replica.node == config_.self.node || !replicator_->GetHealth(replica.node).is_caught_up) {
      continue;
    }
    if (!best || get_rank(replica.node) > get_rank(best)) best = replica.node;
  }
  return best;
}

Status RaftCore::BeginTransfer(NodeId target) {
  ROWAN_CHECK(is_leader() && target != config_.self.node);
  if (!target) target = ChooseSuccessor();
  if (!target) return MakeError(ErrorCode::kUnavailable, "no other voter of group {} is caught up", config_.group);
  const Replica* replica = FindReplica(log_.membership(), target);
  if (replica == nullptr || !replica->is_voter) {
    return MakeError(ErrorCode::kInvalidArgument, "node {} is not a voter of group {}", target, config_.group);
  }
  transfer_target_ = target;
  time_since_transfer_ = Duration();
  is_transfer_request_sent_ = false;
  CountEvent("raft_leadership_transfers_total");
  return {};
}

void RaftCore::ContinueTransfer() {
  if (!transfer_target_ || is_transfer_request_sent_) return;
  // Each wait could cost a slow leader another pause. Its target receives the last entries before the request.
  if (!host_condition_.is_slow) {
    if (is_transfer_delayed_ && time_since_transfer_ < config_.options.heartbeat_interval) return;
    if (replicator_->GetDurableIndex(transfer_target_) < log_.last_index()) return;
    // Waiting for the commit gives every pending proposal a definite result. A leader without a store has no proposals,
    // and may be unable to commit because it cannot send snapshots.
    if (commit_index_ < log_.last_index() && !needs_snapshot_) return;
  }
  is_transfer_request_sent_ = true;
  Send({transfer_target_, FindReplica(log_.membership(), transfer_target_)->address},
       TransferRequest{replicator_->ListRestartEpochs()});
}

}  // namespace rowan
