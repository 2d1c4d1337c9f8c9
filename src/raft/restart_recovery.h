// Decides when a restarted member may vote again (I15). Its disk may have been rolled back, so it may have forgotten
// votes and acknowledged entries.
//
// The result is a floor: a log position that includes every committed entry that the member may have acknowledged.
// Until the floor is known, the member is part of no quorum. Afterwards it votes only for a log that reaches the floor,
// and recovery ends when its own log does. journal/disk-rollback.md has the argument and its limits.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "raft/membership.h"
#include "raft/memory_log.h"
#include "raft/raft_options.h"

namespace rowan {

// The result of asking every known witness once.
struct WitnessReport {
  size_t witness_count = 0;
  size_t response_count = 0;
  CommitPoint highest;
  std::string silent_gateway_name;  // Empty if every Witness with a `gateway_name` has responded.
};

class RestartRecovery {
 public:
  RestartRecovery(const RaftOptions& options, const MemoryLog& log, NodeId self, LogPosition lost_position,
                  bool is_confirmed_new)
      : options_(options),
        log_(log),
        self_(self),
        lost_position_(lost_position),
        is_confirmed_new_(is_confirmed_new),
        is_founding_(std::max(log.last(), lost_position) == kBootstrapPosition) {}

  void Tick(Duration elapsed) { now_ += elapsed; }
  void RecordPeer(NodeId node, DiskId disk, RecoveryResponse response);
  void RecordWitnesses(const WitnessReport& report);
  // Sets or lowers the floor, if what has been recorded allows it.
  void UpdateFloor();

  const std::optional<LogPosition>& floor() const { return floor_; }
  // Whether the floor was last set without enough peers, so that a forgotten vote may be unknown to all who responded.
  bool relies_on_witnesses() const { return relies_on_witnesses_; }
  bool NeedsWitnesses() const;
  bool is_founding() const { return is_founding_; }
  // The membership of the most up-to-date log among this member and its peers.
  const Membership& GetNewestMembership() const;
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

  PeerCounts CountPeers() const;
  bool HasTimedOut() const { return now_ >= RaftOptions::kPeerRecoveryTimeout; }
  bool HasWitnessMajority() const { return witnesses_ && witnesses_->response_count > witnesses_->witness_count / 2; }
  bool ArePeersSufficient(const PeerCounts& counts) const;
  bool AreWitnessesSufficient(const PeerCounts& counts) const;

  const RaftOptions& options_;
  const MemoryLog& log_;
  const NodeId self_;
  const LogPosition lost_position_;
  const bool is_confirmed_new_;
  // The disk held only the founding entry, so it may be an empty one that was formatted a second time.
  const bool is_founding_;
  Duration now_{};
  std::map<NodeId, PeerReport> peers_;
  std::optional<WitnessReport> witnesses_;
  // The highest position that a peer or a witness knows to be committed. No floor is set below it.
  LogPosition committed_;
  std::optional<LogPosition> floor_;
  bool relies_on_witnesses_ = false;
};

}  // namespace rowan
