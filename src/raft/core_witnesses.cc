// The witnesses' part in commits and elections (I15; specs/old_disks.pml and journal/old-disks.md).
//
// Two majorities of three voters share one member, whose disk may be old. So a quorum is either all voters, or a
// majority of the voters and a quorum of the witnesses. Any two such quorums share two voters or a witness. A group
// that has no witnesses yet uses plain majorities, and its gateways flush the positions of their commits.
#include <algorithm>

#include "base/log.h"
#include "raft/raft_core.h"

namespace rowan {
namespace {

constexpr Duration kMinReportedWitnessWait = 1s;

}  // namespace

// A removed voter and one with an old disk may form a majority of the earlier membership. Only the witnesses can tell
// them of the removal.
bool RaftCore::IsUnanimitySufficient() const { return !log_.RemovesVoterAfter(commit_index_); }

// An entry of an earlier term may still be overwritten, however many members have it (Raft §5.4.2).
std::optional<LogPosition> RaftCore::FindUncommittedMajorityPosition() const {
  const LogIndex index = replicator_->GetQuorumIndex();
  if (index <= commit_index_ || log_.GetPosition(index).term != state_.term) return std::nullopt;
  return LogPosition{state_.term, index};
}

void RaftCore::AdvanceCommitIndex() {
  const std::optional<LogPosition> majority_position = FindUncommittedMajorityPosition();
  if (!majority_position) return;
  const LogIndex unanimous_index = IsUnanimitySufficient() ? replicator_->GetUnanimousIndex() : LogIndex();
  const LogIndex witnessed_index = witnesses_.GetQuorumIndex(log_.witnesses(), *majority_position);
  const LogIndex index = std::max(unanimous_index, witnessed_index);
  if (index <= commit_index_ || log_.GetPosition(index).term != state_.term) return;
  commit_index_ = index;
  witness_wait_ = {};
  calls_witnesses_at_once_ = witnessed_index > unanimous_index;
  if (calls_witnesses_at_once_ && !log_.witnesses().current.empty()) CountEvent("raft_witnessed_commits_total");
}

void RaftCore::EndWaitForAllVoters(LogIndex index) { calls_witnesses_at_once_ |= commit_index_ < index; }

bool RaftCore::IsElectionConfirmed() const {
  const auto has_voted = [&](const Replica& replica) {
    return !replica.is_voter || replica.node == config_.self.node || campaign_->all_votes.contains(replica.node);
  };
  return (IsUnanimitySufficient() && std::ranges::all_of(log_.membership(), has_voted)) ||
         witnesses_.HasQuorumVoted(log_.witnesses(), state_.term, log_.last());
}

// Another campaign would need the same flushes, so it could not finish sooner. Each call ends within a bounded time.
bool RaftCore::ExpectsWitnessVotes() const {
  return campaign_ && campaign_->has_majority && witnesses_.MayQuorumVote(log_.witnesses(), state_.term, log_.last());
}

void RaftCore::CallWitnesses(RaftOutput& output) {
  if (is_leader()) {
    // A position that no majority has could be lost, and an election would then wait for it.
    const std::optional<LogPosition> majority_position = FindUncommittedMajorityPosition();
    const bool is_urgent = majority_position && calls_witnesses_at_once_;
    const LogPosition position = is_urgent ? *majority_position : log_.GetPosition(commit_index_);
    witnesses_.Call(log_.witnesses(), state_.term, position, is_urgent);
    for (const GroupMember& store : desired_witnesses_) witnesses_.Call(store, state_.term, position, false);
    if (majority_position && !is_urgent) output.index_awaiting_all_voters = majority_position->index;
  } else if (campaign_ && campaign_->has_majority) {
    witnesses_.Call(log_.witnesses(), state_.term, LogPosition(), /*is_urgent=*/false);
  } else if (output.needs_observers) {
    witnesses_.Call(recovery_->GetNewestWitnesses(), Term(), LogPosition(), /*is_urgent=*/false);
  }
  output.witness_calls = witnesses_.TakeCalls();
}

void RaftCore::CompleteWitnessCall(const WitnessRequest& request, const Result<WitnessResponse>& response) {
  witnesses_.CompleteCall(request, response);
  if (!response.ok()) return;
  // This also restores a term that an old disk has forgotten, without which it could confirm a deposed leader's reads.
  if (response->term > state_.term) AdoptTerm(response->term);
  if (is_leader()) AdvanceCommitIndex();
  if (campaign_) CountVotes();
  if (recovery_) recovery_->RecordCommitted(response->position);
  UpdateRecovery();
}

void RaftCore::TickWitnesses(Duration elapsed) {
  witnesses_.Tick(elapsed);
  if (leader_.node) has_unconfirmed_majority_ = false;
  const bool is_waiting = is_leader() ? FindUncommittedMajorityPosition().has_value() : has_unconfirmed_majority_;
  witness_wait_ = is_waiting ? witness_wait_ + elapsed : Duration();
  // If the catalog waits too, `rowan status` cannot show the reason.
  if (witness_wait_ >= kMinReportedWitnessWait && witness_wait_ - elapsed < kMinReportedWitnessWait) {
    LogWarning("group {}: a voter is missing, and no majority of the witnesses answers; start the stores at {}",
               config_.group, FormatAddresses(log_.witnesses()));
  }
}

void RaftCore::ChangeWitnesses() {
  // Until a voter has the first list, it and a voter with an old disk would form a majority that knows of no witnesses.
  const auto is_caught_up = [&](const Replica& replica) {
    return !replica.is_voter || replicator_->GetHealth(replica.node).is_caught_up;
  };
  if (log_.witnesses().current.empty() && !std::ranges::all_of(log_.membership(), is_caught_up)) return;
  std::optional<WitnessConfig> next = witnesses_.PlanChange(log_.witnesses(), desired_witnesses_, state_.term);
  if (!next) return;
  if (next->previous.empty()) LogInfo("group {}: the witnesses are at {}", config_.group, FormatAddresses(*next));
  log_.Append({state_.term, *std::move(next)});
  CountEvent("raft_witness_changes_total");
}

void RaftCore::FillWitnessStatus(GroupStatus& status) const {
  const WitnessConfig& config = log_.witnesses();
  for (const std::vector<Witness>* list : {&config.current, &config.previous}) {
    for (const Witness& witness : *list) {
      if (std::ranges::count(status.witnesses, witness.store.node) > 0) continue;
      status.witnesses.push_back(witness.store.node);
      if (is_leader() && witnesses_.IsSilent(witness)) status.silent_witnesses.push_back(witness.store.node);
    }
  }
  status.lacks_witnesses =
      is_leader() && (HasCommittedWitnesses() ? witnesses_.IsQuorumSilent(config) : !desired_witnesses_.empty());
  status.is_waiting_for_witnesses = witness_wait_ >= kMinReportedWitnessWait;
}

}  // namespace rowan
