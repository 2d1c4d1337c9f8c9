// Elections: votes (Raft §5.2), pre-vote (thesis §9.6) and leader stickiness (thesis §4.2.3).
#include <algorithm>

#include "raft/raft_core.h"

namespace rowan {
namespace {

// Each election without a winner extends the next one's timeout, so that voters with slow disks can finish.
constexpr unsigned kMaxElectionTimeoutFactor = 8;
// A member that would hand over at once leaves the first attempts to the others.
constexpr unsigned kUnfitTimeoutFactor = 3;
constexpr unsigned kWritesPerElectionTimeout = 4;
constexpr unsigned kExtensionGrowthFactor = 4;
constexpr unsigned kMaxExtensionGrowth = 8;

}  // namespace

void RaftCore::ResetElectionTimer() {
  const Duration timeout = config_.options.election_timeout;
  silence_ = Duration();
  election_deadline_ = timeout + Duration(random_() % (timeout.count() / 2 + 1));
}

// An election needs a write of the candidate, and then one of a voter. If those take as long as this member's has, a
// new campaign after the usual timeout would end each election before its votes arrive (journal/slow-nodes.md).
void RaftCore::ExtendElectionTimeout(Duration write_duration) {
  // One stalled write says little about the next, so the bound grows only with further slow writes without a leader.
  if (leader_.node) election_extension_ = {};
  const Duration initial_bound = kMaxElectionTimeoutFactor * config_.options.election_timeout;
  const Duration max_extension =
      std::clamp(kExtensionGrowthFactor * election_extension_, initial_bound, kMaxExtensionGrowth * initial_bound);
  election_extension_ =
      std::max(election_extension_, std::min(kWritesPerElectionTimeout * write_duration, max_extension));
}

// The first tick may have come at once.
Duration RaftCore::GetLeaderlessDuration() const {
  return std::max<int64_t>(leaderless_tick_count_ - 1, 0) * GetTickInterval(config_.options);
}

void RaftCore::TickElection() {
  // A candidate's requests and a voter's vote have not left until its write completes.
  if ((leader_.node || !is_writing_) && !ExpectsWitnessVotes()) silence_ += GetTickInterval(config_.options);
  // A voter may have refused only because it had heard the leader slightly later.
  if (campaign_ && campaign_->is_pre_vote) SendVoteRequests();
  CampaignIfDue();
}

void RaftCore::CampaignIfDue() {
  if (silence_ < election_deadline_ + (leader_.node ? Duration() : election_extension_)) return;
  leader_ = {};
  const bool is_unfit = needs_snapshot_ || fitness_.fitness() == Fitness::kUnfit;
  if (is_unfit && silence_ < kUnfitTimeoutFactor * config_.options.election_timeout) return;
  StartPreVote(/*is_transfer=*/false);
}

void RaftCore::StartPreVote(bool is_transfer) {
  // A member whose disk is stalled could not send its vote requests, and would only raise its term.
  if (recovery_ || !IsOwnVoteCounted() || write_duration_ >= config_.options.election_timeout) return;
  ResetElectionTimer();
  campaign_ = Campaign{.is_transfer = is_transfer, .restart_epochs = known_restart_epochs_};
  SendVoteRequests();
  CountVotes();
}

void RaftCore::SendVoteRequests() {
  const VoteRequest request{log_.last(), campaign_->is_pre_vote, campaign_->is_transfer};
  for (const Replica& replica : log_.membership()) {
    if (!replica.is_voter || replica.node == config_.self.node || campaign_->votes.contains(replica.node)) continue;
    const GroupMember receiver{replica.node, replica.address};
    request.is_pre_vote ? Send(receiver, request) : SendAfterWrite(receiver, request);
  }
}

void RaftCore::CountVotes() {
  const bool is_own_vote_valid = campaign_->is_pre_vote || (!is_writing_ && written_state_ == state_);
  const bool has_won = HasQuorum(log_.membership(), [&](const Replica& voter) {
    return voter.node == config_.self.node || campaign_->votes.contains(voter.node);
  });
  if (!has_won || !is_own_vote_valid) return;
  if (!campaign_->is_pre_vote) {
    campaign_->has_majority = has_unconfirmed_majority_ = true;
    if (IsElectionConfirmed()) BecomeLeader();
    return;
  }

  Campaign campaign{.is_pre_vote = false, .restart_epochs = std::move(campaign_->restart_epochs)};
  AdoptTerm(state_.term + 1);
  state_.vote = config_.self.node;
  campaign_ = std::move(campaign);
  election_deadline_ *= std::min(++failed_election_count_, kMaxElectionTimeoutFactor);
  CountEvent("raft_elections_total");
  SendVoteRequests();
}

// The election restriction (Raft §5.4.1), extended to entries that this member may have lost.
bool RaftCore::IsEligible(LogPosition candidate_last) const {
  if (candidate_last < log_.last()) return false;
  return !recovery_ || (recovery_->floor() && candidate_last >= *recovery_->floor());
}

void RaftCore::HandlePreVote(const RaftMessage& message, const VoteRequest& request) {
  const bool has_live_leader =
      is_leader() || ExpectsWitnessVotes() ||
      (leader_.node && silence_ + GetTickInterval(config_.options) < config_.options.election_timeout);
  const bool is_granted =
      message.term >= state_.term && IsEligible(request.last) && (request.is_transfer || !has_live_leader);
  // Of two simultaneous pre-candidates only one continues, which avoids most split votes.
  if (is_granted && campaign_ && campaign_->is_pre_vote &&
      (request.last > log_.last() || message.sender.node < config_.self.node)) {
    StepDown();
  }
  Send(message.sender, VoteResponse{.is_pre_vote = true, .is_granted = is_granted, .restart_epoch = restart_epoch_});
}

void RaftCore::Handle(const RaftMessage& message, const VoteRequest& request) {
  if (request.is_pre_vote) return HandlePreVote(message, request);
  if (message.term < state_.term || (state_.vote && state_.vote != message.sender.node) || !IsEligible(request.last)) {
    return Send(message.sender, VoteResponse{});
  }
  state_.vote = message.sender.node;
  ResetElectionTimer();
  SendAfterWrite(message.sender, VoteResponse{.is_granted = true,
                                              .restart_epoch = restart_epoch_,
                                              .leaderless_duration = GetLeaderlessDuration()});
}

void RaftCore::Handle(const RaftMessage& message, const VoteResponse& response) {
  const NodeId voter = message.sender.node;
  if (response.is_granted) known_restart_epochs_[voter] = response.restart_epoch;
  if (!campaign_ || response.is_pre_vote != campaign_->is_pre_vote ||
      !IsVoter(log_.membership(), voter, message.sender_disk)) {
    return;
  }
  if (response.is_pre_vote) {
    campaign_->restart_epochs[voter] = response.restart_epoch;
    if (!response.is_granted) return;
  } else {
    if (message.term != state_.term) return;
    if (response.is_granted) campaign_->all_votes.insert(voter);
    if (response.is_granted && campaign_->has_majority) return CountVotes();
    const auto epoch = campaign_->restart_epochs.find(voter);
    if (epoch == campaign_->restart_epochs.end()) return;
    if (!response.is_granted || epoch->second != response.restart_epoch) {
      // The election may be split: retry soon, unless the remaining votes arrive first.
      const Duration delay = config_.options.heartbeat_interval * failed_election_count_ * (1 + random_() % 3);
      election_deadline_ = std::min(election_deadline_, silence_ + delay);
      return;
    }
    campaign_->leaderless_duration = std::min(campaign_->leaderless_duration, response.leaderless_duration);
  }
  campaign_->votes.insert(voter);
  CountVotes();
}

void RaftCore::Handle(const RaftMessage& message, const TransferRequest& request) {
  if (message.term != state_.term || message.sender.node != leader_.node || campaign_ || needs_snapshot_) return;
  known_restart_epochs_ = request.restart_epochs;
  StartPreVote(/*is_transfer=*/true);
}

}  // namespace rowan
