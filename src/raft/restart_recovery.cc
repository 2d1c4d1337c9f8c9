#include "raft/restart_recovery.h"

#include <algorithm>

#include "raft/membership.h"

namespace rowan {

void RestartRecovery::RecordPeer(NodeId node, DiskId disk, RecoveryResponse response) {
  RecordCommitted(response.committed);
  peers_[node] = {disk, std::move(response), now_};
}

void RestartRecovery::RecordObservers(const ObserverReport& report) {
  RecordCommitted({report.highest.term, report.highest.commit_index});
  observers_ = report;
}

const RecoveryResponse* RestartRecovery::FindNewestResponse() const {
  const RecoveryResponse* newest = nullptr;
  for (const auto& [node, peer] : peers_) {
    if (peer.response.last > (newest ? newest->last : log_.last())) newest = &peer.response;
  }
  return newest;
}

const Membership& RestartRecovery::GetNewestMembership() const {
  const RecoveryResponse* newest = FindNewestResponse();
  return newest ? newest->membership : log_.membership();
}

const WitnessConfig& RestartRecovery::GetNewestWitnesses() const {
  const RecoveryResponse* newest = FindNewestResponse();
  return newest ? newest->witnesses : log_.witnesses();
}

// The observers are always asked, because any one that is ahead exposes even a rollback of all members. They stand in
// for the witnesses of a group that has none.
bool RestartRecovery::HasWitnessMajority() const {
  if (!observers_) return false;
  const WitnessConfig& config = GetNewestWitnesses();
  if (!config.current.empty()) return witnesses_.HasQuorumResponded(config);
  return observers_->response_count > observers_->observer_count / 2;
}

// Without witnesses, the stores learn of a commit only later, and its gateway before it acknowledges it.
std::string_view RestartRecovery::GetMissingGatewayName() const {
  return observers_ && GetNewestWitnesses().current.empty() ? observers_->silent_gateway_name : std::string_view();
}

RestartRecovery::PeerCounts RestartRecovery::CountPeers() const {
  PeerCounts counts;
  for (const Replica& replica : GetNewestMembership()) {
    if (!replica.is_voter) continue;
    ++counts.voter_count;
    if (replica.node == self_) continue;
    ++counts.peer_count;
    const auto found = peers_.find(replica.node);
    if (found == peers_.end() || found->second.disk != replica.disk) continue;
    const RecoveryResponse& response = found->second.response;
    counts.undamaged_count += !response.is_damaged;
    counts.recovered_count += !response.is_recovering;
    counts.highest = std::max(counts.highest, response.last);
    if (now_ - found->second.receive_time > options_.election_timeout) continue;
    ++counts.reachable_count;
    counts.highest_reachable = std::max(counts.highest_reachable, response.last);
  }
  // A majority that excludes this member intersects each quorum, of this membership or the next, in another member.
  counts.required_count = std::min(counts.voter_count / 2 + 1, counts.peer_count);
  return counts;
}

bool RestartRecovery::ArePeersSufficient(const PeerCounts& counts) const {
  if (counts.voter_count == 0) return false;
  const bool is_first_start =
      is_confirmed_new_ && std::max({log_.last(), lost_position_, counts.highest}) == kBootstrapPosition;
  if (is_first_start && counts.undamaged_count >= counts.voter_count / 2) return true;
  if (counts.peer_count > 0 && counts.recovered_count >= counts.required_count) return true;
  // Peers that have restarted may be rolled back too, so the observers are asked first, and the other peers awaited.
  if (!observers_) return false;
  if (counts.undamaged_count == counts.peer_count) {
    // If no member has more than the founding entry, only the observers can tell a new group from a lost one.
    return !is_founding_ || counts.highest > kBootstrapPosition || HasWitnessMajority();
  }
  // The silent peers and those that have restarted may be a quorum, whose last commits only the witnesses know.
  return !is_founding_ && HasTimedOut() && counts.undamaged_count >= counts.required_count && HasWitnessMajority();
}

// This member and a silent one may have been a majority.
bool RestartRecovery::AreWitnessesSufficient(const PeerCounts& counts) const {
  const bool is_voter = counts.voter_count > counts.peer_count;
  return is_voter && !is_founding_ && HasTimedOut() && counts.reachable_count >= counts.voter_count / 2 &&
         HasWitnessMajority() && GetMissingGatewayName().empty();
}

void RestartRecovery::UpdateFloor() {
  const PeerCounts counts = CountPeers();
  const auto lower_floor = [&](LogPosition position, bool relies_on_witnesses) {
    position = std::max(position, committed_);
    if (floor_ && *floor_ <= position) return;
    floor_ = position;
    relies_on_witnesses_ = relies_on_witnesses;
  };
  if (ArePeersSufficient(counts)) lower_floor(counts.peer_count > 0 ? counts.highest : lost_position_, false);
  // This also applies after the peer with the longest log, whose end need not be committed, has become unreachable.
  if (AreWitnessesSufficient(counts)) lower_floor(std::max(counts.highest_reachable, lost_position_), true);
}

bool RestartRecovery::NeedsObservers() const {
  const PeerCounts counts = CountPeers();
  if (floor_) return counts.highest_reachable < *floor_;
  return HasTimedOut() || counts.undamaged_count >= counts.required_count;
}

std::string RestartRecovery::DescribeWait() const {
  const PeerCounts counts = CountPeers();
  if (!floor_ && !is_founding_ && HasWitnessMajority() && !GetMissingGatewayName().empty()) {
    return fmt::format(
        "restarted and may have lost entries that only a missing meta server or {0} knows of; start one of them, or if "
        "both are lost, run `rowan node remove {0} --force`",
        GetMissingGatewayName());
  }
  if (const WitnessConfig& config = GetNewestWitnesses();
      !floor_ && !is_founding_ && !witnesses_.HasQuorumResponded(config)) {
    return fmt::format(
        "restarted and may have lost entries: {} of the {} required peers have responded, and no majority of the "
        "witnesses; start the missing meta servers, or the stores at {}",
        counts.undamaged_count, counts.required_count, FormatAddresses(config));
  }
  if (!floor_) {
    return fmt::format("{}: {} of the {} required peers and {} of {} gateways and stores have responded",
                       is_founding_ ? "starts with an empty log" : "restarted and may have lost entries",
                       counts.undamaged_count, is_founding_ ? counts.peer_count : counts.required_count,
                       observers_ ? observers_->response_count : 0, observers_ ? observers_->observer_count : 0);
  }
  const bool is_reachable = counts.highest_reachable >= *floor_;
  std::string remedy = is_reachable ? "catching up" : "waiting for a member that has it";
  if (observers_ &&
      LogPosition{observers_->highest.term, observers_->highest.commit_index} > counts.highest_reachable &&
      !is_reachable) {
    remedy +=
        fmt::format(" ({} has seen a later commit; after a restore, see docs/runbooks.md)", observers_->highest_name);
  }
  return fmt::format("the log ends at index {} of term {}, but index {} of term {} may be committed; {}",
                     log_.last().index, log_.last().term, floor_->index, floor_->term, remedy);
}

}  // namespace rowan
