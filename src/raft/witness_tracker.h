// One member's calls to the witnesses of its group, and what they have answered since the member started. It does no
// I/O. Each witness has at most one call in progress, so a slow one delays no other, and positions share its flushes.
//
// A response counts only if it comes from the disk that the WitnessConfig names. A quorum is a majority of its current
// list, and during a change also of its previous one.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/raft_options.h"
#include "rpc/schema/witness.h"

namespace rowan {

struct WitnessCall {
  Address address;
  WitnessRequest request;
};

// Of the current list, for messages.
std::string FormatAddresses(const WitnessConfig& config);

class WitnessTracker {
 public:
  WitnessTracker(GroupId group, const RaftOptions& options) : group_(group), options_(options) {}

  void Tick(Duration elapsed) { now_ += elapsed; }
  // Starts the calls that are due: one for a new term, one each second, and with `is_urgent` one for a new position.
  void Call(const GroupMember& store, Term term, LogPosition position, bool is_urgent);
  void Call(const WitnessConfig& config, Term term, LogPosition position, bool is_urgent);
  // The owner makes each, and passes its result to CompleteCall.
  std::vector<WitnessCall> TakeCalls() { return std::exchange(calls_, {}); }
  void CompleteCall(const WitnessRequest& request, const Result<WitnessResponse>& response);

  bool HasQuorumResponded(const WitnessConfig& config) const;
  // `last` is the end of the candidate's log.
  bool HasQuorumVoted(const WitnessConfig& config, Term term, LogPosition last) const;
  // Whether that may follow from calls that have neither failed nor been refused.
  bool MayQuorumVote(const WitnessConfig& config, Term term, LogPosition last) const;
  // The highest index, up to that of `limit` and of its term, that a quorum has flushed; zero if there is none.
  LogIndex GetQuorumIndex(const WitnessConfig& config, LogPosition limit) const;
  // Whether the last call has failed, or has reached another disk.
  bool IsSilent(const Witness& witness) const;
  bool IsQuorumSilent(const WitnessConfig& config) const;

  // For the leader of `term`: the next step towards a list of the stores in `desired`, with their present disks.
  std::optional<WitnessConfig> PlanChange(const WitnessConfig& config, const std::vector<GroupMember>& desired,
                                          Term term) const;

 private:
  struct StoreState {
    bool is_call_pending = false;
    bool has_failed = false;
    std::optional<Duration> completion_time;
    // Of the last call that has succeeded.
    Term requested_term;
    WitnessResponse response;
    Term voted_term;
    LogPosition flushed_position;
  };

  // Null unless the store has responded from the disk of `witness`.
  const StoreState* FindState(const Witness& witness) const;
  bool HasVoted(const Witness& witness, Term term, LogPosition last) const;
  bool HasQuorum(const WitnessConfig& config, const std::function<bool(const Witness&)>& predicate) const;

  const GroupId group_;
  const RaftOptions& options_;
  Duration now_{};
  std::map<NodeId, StoreState> states_;
  std::vector<WitnessCall> calls_;
};

}  // namespace rowan
