#include "raft/replicator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace rowan {
namespace {

// A voter with space counts for this long after its last response, so that a restart delays writes and fails none.
constexpr Duration kMaxSilenceOfVoterWithSpace = 5s;
// Longer than the compaction with which a full disk may recover by itself.
constexpr Duration kMaxFullDiskStall = 5s;

}  // namespace

Replicator::Replicator(const RaftOptions& options, const MemoryLog& log, NodeId self,
                       const std::map<NodeId, uint64_t>& restart_epochs)
    : options_(options),
      log_(log),
      self_(self),
      heartbeat_commit_index_(log.last_index()),
      caught_up_index_(log.last_index()) {
  UpdateFollowers();
  for (Follower& follower : followers_) {
    const auto epoch = restart_epochs.find(follower.member.node);
    if (epoch != restart_epochs.end()) follower.restart_epoch = epoch->second;
  }
}

const Replicator::Follower* Replicator::FindFollower(NodeId node) const {
  const auto found = std::ranges::find(followers_, node, [](const Follower& follower) { return follower.member.node; });
  return found == followers_.end() ? nullptr : &*found;
}

void Replicator::UpdateFollowers() {
  std::vector<Follower> followers;
  for (const Replica& replica : log_.membership()) {
    if (replica.node == self_) continue;
    const Follower* known = FindFollower(replica.node);
    followers.push_back(known ? *known
                              : Follower{.sent_index = log_.last_index(), .lag_time = now_, .progress_time = now_});
    followers.back().member = {replica.node, replica.address};
  }
  followers_ = std::move(followers);
}

void Replicator::Tick(Duration elapsed, LogIndex commit_index) {
  now_ += elapsed;
  for (Follower& follower : followers_) {
    if (!IsCaughtUp(follower)) follower.lag_time = now_;
    if (!follower.is_space_low || !IsResponsive(follower) || follower.durable_index >= caught_up_index_) {
      follower.progress_time = now_;
    }
  }
  if (now_ - heartbeat_time_ < options_.heartbeat_interval) return;
  heartbeat_time_ = now_;
  is_round_due_ = true;
  caught_up_index_ = std::max(caught_up_index_, std::exchange(heartbeat_commit_index_, commit_index));
}

void Replicator::DiscardAcknowledgements() {
  for (Follower& follower : followers_) follower.is_counted = false;
  first_valid_round_ = round_ + 1;
  is_round_due_ = true;
}

void Replicator::HandleResponse(NodeId node, DiskId disk, const AppendResponse& response) {
  auto* follower = const_cast<Follower*>(FindFollower(node));
  if (follower == nullptr || response.round > round_ || response.matched_index > log_.last_index() ||
      response.durable_index > response.matched_index) {
    return;
  }
  const bool is_counted = response.is_counted && FindReplica(log_.membership(), node)->disk == disk;
  follower->response_time = now_;
  follower->is_space_low = response.is_space_low;
  follower->fitness = response.fitness;
  follower->accepts_files = response.accepts_files;
  if (is_counted) follower->counted_response_time = now_;
  if (std::exchange(follower->restart_epoch, response.restart_epoch) != response.restart_epoch) {
    DiscardAcknowledgements();
  }
  if (response.round < first_valid_round_) return;

  follower->disk = disk;
  if (response.durable_index > follower->durable_index) follower->progress_time = now_;
  // After a restart the follower may have less than it acknowledged before.
  follower->durable_index =
      std::max(follower->is_counted ? follower->durable_index : LogIndex(), response.durable_index);
  follower->acknowledged_round = std::max(follower->acknowledged_round, response.round);
  follower->is_counted = is_counted;
  follower->needs_snapshot = response.needs_snapshot;
  if (response.needs_snapshot) RequestSnapshot(*follower, response.round);
  if (response.rejection) return HandleRejection(*follower, response);
  if (response.is_log_full || (follower->is_probing && response.matched_index >= follower->sent_index)) {
    follower->is_probing = response.is_log_full;
    follower->sent_index = response.matched_index;
  }
}

void Replicator::HandleRejection(Follower& follower, const AppendResponse& response) {
  const AppendRejection& rejection = *response.rejection;
  if (follower.is_probing && rejection.previous_index != follower.sent_index) return;  // Of a pipelined request.
  const LogPosition shared = log_.FindLastAtMost(rejection.hint);
  follower.is_probing = true;
  follower.sent_index = shared.index;
  if (shared.index > rejection.hint.index || shared.term > rejection.hint.term) {
    RequestSnapshot(follower, response.round, rejection.hint);
  } else {
    follower.is_heartbeat_due = true;
  }
}

void Replicator::RequestSnapshot(Follower& follower, uint64_t response_round, std::optional<LogPosition> log_end) {
  if (follower.is_receiving_snapshot || response_round <= follower.snapshot_round) return;
  follower.is_receiving_snapshot = true;
  follower.log_end = log_end;
  snapshot_receivers_.push_back(follower.member);
}

void Replicator::RequestSnapshotsForFullDisks() {
  for (Follower& follower : followers_) {
    if (now_ - follower.progress_time >= kMaxFullDiskStall) RequestSnapshot(follower, follower.acknowledged_round);
  }
}

void Replicator::FinishSnapshot(NodeId node) {
  auto* follower = const_cast<Follower*>(FindFollower(node));
  if (follower == nullptr) return;
  follower->is_receiving_snapshot = false;
  follower->snapshot_round = round_;
  follower->progress_time = now_;
  is_round_due_ = true;
}

std::optional<LogPosition> Replicator::GetLogEnd(NodeId node) const {
  const Follower* follower = FindFollower(node);
  return follower != nullptr && !follower->is_space_low ? follower->log_end : std::nullopt;
}

bool Replicator::AcceptsFiles(NodeId node) const {
  const Follower* follower = FindFollower(node);
  return follower != nullptr && follower->accepts_files && !follower->is_space_low;
}

uint64_t Replicator::RequestRound() {
  is_read_waiting_ = true;
  return round_ + 1;
}

void Replicator::SendRequests(LogIndex commit_index, const Sender& send) {
  if (is_round_due_ || (is_read_waiting_ && GetConfirmedRound() >= read_round_)) {
    ++round_;
    if (is_read_waiting_) read_round_ = round_;
    is_round_due_ = is_read_waiting_ = false;
    for (Follower& follower : followers_) follower.is_heartbeat_due = true;
  }
  for (Follower& follower : followers_) SendToFollower(follower, commit_index, send);
}

void Replicator::SendToFollower(Follower& follower, LogIndex commit_index, const Sender& send) {
  if (follower.sent_index < log_.base_index()) {
    follower.sent_index = log_.base_index();
    follower.is_probing = true;
  }
  while (true) {
    const uint64_t in_flight_bytes =
        log_.GetBytesAfter(follower.durable_index) - log_.GetBytesAfter(follower.sent_index);
    // Before the first response durable_index is unknown, and the new leader's no-op is sent regardless.
    const bool is_window_open =
        follower.sent_index <= follower.durable_index || round_ == 1 || in_flight_bytes < options_.max_in_flight_bytes;
    const bool has_entries = !follower.is_probing && is_window_open && follower.sent_index < log_.last_index();
    if (!std::exchange(follower.is_heartbeat_due, false) && (!has_entries || are_entries_held_)) return;
    AppendRequest request{.previous = log_.GetPosition(follower.sent_index),
                          .commit_index = commit_index,
                          .round = round_,
                          .replicated_index = GetReplicatedIndex(/*only_responsive=*/false)};
    if (has_entries) request.entries = log_.CopyEntriesAfter(follower.sent_index, options_.max_batch_bytes);
    follower.sent_index = follower.sent_index + request.entries.size();
    send(follower.member, std::move(request));
  }
}

uint64_t Replicator::GetQuorumValue(uint64_t own_value, uint64_t (*get_value)(const Follower&)) const {
  absl::InlinedVector<uint64_t, 8> values;
  for (const Replica& replica : log_.membership()) {
    if (replica.is_voter) values.push_back(replica.node == self_ ? own_value : get_value(*FindFollower(replica.node)));
  }
  std::ranges::sort(values, std::greater());
  return values[values.size() / 2];
}

uint64_t Replicator::GetConfirmedRound() const {
  return GetQuorumValue(round_,
                        [](const Follower& follower) { return follower.is_counted ? follower.acknowledged_round : 0; });
}

LogIndex Replicator::GetQuorumIndex() const {
  return LogIndex(GetQuorumValue(log_.durable_index().value(), [](const Follower& follower) {
    return follower.is_counted ? follower.durable_index.value() : 0;
  }));
}

LogIndex Replicator::GetUnanimousIndex() const {
  LogIndex index = log_.durable_index();
  for (const Replica& replica : log_.membership()) {
    if (!replica.is_voter || replica.node == self_) continue;
    const Follower& follower = *FindFollower(replica.node);
    index = std::min(index, follower.is_counted ? follower.durable_index : LogIndex());
  }
  return index;
}

bool Replicator::HasRecentQuorum() const {
  const Duration quorum_time(GetQuorumValue(now_.count(), [](const Follower& follower) {
    return static_cast<uint64_t>(follower.counted_response_time.count());
  }));
  return now_ - quorum_time < 2 * options_.election_timeout;
}

LogIndex Replicator::GetReplicatedIndex(bool only_responsive) const {
  LogIndex index = log_.last_index();
  for (const Follower& follower : followers_) {
    if (!only_responsive || IsResponsive(follower)) index = std::min(index, follower.durable_index);
  }
  return index;
}

bool Replicator::IsResponsive(const Follower& follower) const {
  return follower.disk && now_ - follower.response_time < options_.election_timeout;
}

bool Replicator::IsCaughtUp(const Follower& follower) const {
  return IsResponsive(follower) && follower.is_counted && !follower.needs_snapshot &&
         follower.durable_index >= caught_up_index_;
}

ReplicaHealth Replicator::GetHealth(NodeId node) const {
  if (node == self_) return {FindReplica(log_.membership(), self_)->disk, true, true};
  const Follower* follower = FindFollower(node);
  return follower ? ReplicaHealth{follower->disk, IsResponsive(*follower), IsCaughtUp(*follower)} : ReplicaHealth{};
}

LogIndex Replicator::GetDurableIndex(NodeId node) const {
  const Follower* follower = FindFollower(node);
  return follower ? follower->durable_index : LogIndex();
}

Duration Replicator::GetCaughtUpDuration(NodeId node) const {
  const Follower* follower = FindFollower(node);
  return follower ? now_ - follower->lag_time : Duration();
}

std::map<NodeId, uint64_t> Replicator::ListRestartEpochs() const {
  std::map<NodeId, uint64_t> epochs;
  for (const Follower& follower : followers_) epochs[follower.member.node] = follower.restart_epoch;
  return epochs;
}

Fitness Replicator::GetFitness(NodeId node) const {
  const Follower* follower = FindFollower(node);
  return follower ? follower->fitness : Fitness::kUnfit;
}

bool Replicator::IsQuorumSpaceLow(bool is_own_space_low) const {
  if (!is_own_space_low && std::ranges::none_of(followers_, &Follower::is_space_low)) return false;
  return !HasQuorum(log_.membership(), [&](const Replica& voter) {
    if (voter.node == self_) return !is_own_space_low;
    const Follower& follower = *FindFollower(voter.node);
    return !follower.is_space_low && now_ - follower.response_time < kMaxSilenceOfVoterWithSpace;
  });
}

bool Replicator::IsStoreRedundant(NodeId node) const {
  // A member with a new disk counts too, because it gets its vote back only by a commit that may need `node`.
  const auto has_current_store = [&](const Replica& member) {
    if (member.node == self_) return true;
    const Follower& follower = *FindFollower(member.node);
    // Such a member may know that its store lacks records.
    if (follower.fitness == Fitness::kUnfit && !follower.is_space_low) return false;
    return member.node != node && IsResponsive(follower) && !follower.needs_snapshot &&
           !follower.is_receiving_snapshot && follower.durable_index >= caught_up_index_;
  };
  const Membership& membership = log_.membership();
  // Two voters survive the loss of neither, so a learner's store is then worth as much as a voter's.
  if (std::ranges::count(membership, true, &Replica::is_voter) == 2) {
    return std::ranges::count_if(membership, has_current_store) >= 2;
  }
  return HasQuorum(membership, has_current_store);
}

}  // namespace rowan
