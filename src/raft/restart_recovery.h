// Decides when a restarted member may vote again (I15). Its disk may have been rolled back, so it may have forgotten
// votes and acknowledged entries.
//
// The result is a floor: a log position that includes every committed entry that the member may have acknowledged.
// Until the floor is known, the member is part of no quorum. Afterwards it votes only for a log that reaches the floor,
// and recovery ends when its own log does. journal/disk-rollback.md has the rules for the floor, and
// journal/old-disks.md the part of the witnesses.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "raft/membership.h"
#include "raft/memory_log.h"
#include "raft/raft_options.h"
#include "raft/witness_tracker.h"

namespace rowan {

// The result of asking every known observer once.
struct ObserverReport {
  size_t observer_count = 0;
  size_t response_count = 0;
  CommitPoint highest;
  std::string silent_gateway_name;  // Empty if every Observer with a `gateway_name` has responded.
  std::string highest_name;         // Of an observer that has `highest`.
};

class RestartRecovery {
 public:
  RestartRecovery(const RaftOptions& options, const MemoryLog& log, const WitnessTracker& witnesses, NodeId self,
                  LogPosition lost_position, bool is_confirmed_new)
      : options_(options),
        log_(log),
        witnesses_(witnesses),
        self_(self),
        lost_position_(lost_position),
        is_confirmed_new_(is_confirmed_new),
        is_founding_(std::max(log.last(), lost_position) == kBootstrapPosition) {}

  void Tick(Duration elapsed) { now_ += elapsed; }
  void RecordPeer(NodeId node, DiskId disk, RecoveryResponse response);
  void RecordObservers(const ObserverReport& report);
  void RecordCommitted(LogPosition position) { committed_ = std::max(committed_, position); }
  // Sets or lowers the floor, if what has been recorded allows it.
  void UpdateFloor();

  const std::optional<LogPosition>& floor() const { return floor_; }
  // Whether the floor was last set without enough peers, so that a forgotten vote may be unknown to all who responded.
  bool relies_on_witnesses() const { return relies_on_witnesses_; }
  // Whether the observers and the witnesses are to be asked.
  bool NeedsObservers() const;
  bool is_founding() const { return is_founding_; }
  // The configuration of the most up-to-date log among this member and its peers.
  const Membership& GetNewestMembership() const;
  const WitnessConfig& GetNewestWitnesses() const;
  std::string DescribeWait() const;

 private:
  struct PeerReport {
    DiskId disk;
    RecoveryResponse response;
    Duration receive_time;
  };

  // Counts of the other voters of the newest membership.
  struct PeerCounts {
    size_t voter_count = 0;  // Includes this member.
    size_t peer_count = 0;
    size_t required_count = 0;
    size_t undamaged_count = 0;
    size_t recovered_count = 0;
    size_t reachable_count = 0;
    LogPosition highest;
    LogPosition highest_reachable;
  };

  // Null if that is this member's log.
  const RecoveryResponse* FindNewestResponse() const;
  PeerCounts CountPeers() const;
  bool HasTimedOut() const { return now_ >= RaftOptions::kPeerRecoveryTimeout; }
  bool HasWitnessMajority() const;
  // Empty if the group has witnesses, or every gateway has responded.
  std::string_view GetMissingGatewayName() const;
  bool ArePeersSufficient(const PeerCounts& counts) const;
  bool AreWitnessesSufficient(const PeerCounts& counts) const;

  const RaftOptions& options_;
  const MemoryLog& log_;
  const WitnessTracker& witnesses_;
  const NodeId self_;
  const LogPosition lost_position_;
  const bool is_confirmed_new_;
  // The disk held only the founding entry, so it may be an empty one that was formatted a second time.
  const bool is_founding_;
  Duration now_{};
  std::map<NodeId, PeerReport> peers_;
  std::optional<ObserverReport> observers_;
  // The highest position that a peer, a witness or an observer knows to be committed. No floor is set below it.
  LogPosition committed_;
  std::optional<LogPosition> floor_;
  bool relies_on_witnesses_ = false;
};

}  // namespace rowan
