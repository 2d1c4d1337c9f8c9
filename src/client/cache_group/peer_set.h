// A host's links to the other members of its cache group, their health, and the choice of a block's owner.
//
// A peer is used only after it has answered a probe, so no read waits for an unreachable one. A peer that fails, is
// slow or sends wrong bytes is suspended, and its blocks pass to the members that rank next for them.
#pragma once

#include "client/cache_group/membership.h"
#include "payload/block_proof.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rowan {

class PeerSet {
 public:
  explicit PeerSet(Runtime& runtime);

  void SetMembership(const Membership& membership, std::string_view public_key);
  // The member id of the owner by rendezvous hashing, which may be this host. Empty if no peer is usable.
  std::optional<uint64_t> FindOwner(uint64_t placement_hash) const;
  bool HasUsablePeer() const { return !usable_ids_.empty(); }
  // The result has verified data (I20), or none. An owner that is still fetching has failed only if `is_last_attempt`.
  Task<SharedPages> ReadPages(uint64_t member_id, ReadSharedPagesRequest request, bool is_last_attempt);

 private:
  struct Peer {
    Peer(Runtime& runtime, const CacheGroupMember& group_member);

    const CacheGroupMember member;
    // One for each peer, so that its link and its state end with its membership.
    RpcClient rpc_client;
    bool is_usable = false;
    Duration suspension{};  // The latest.
    TimePoint resume_time;
    // Consecutive slow responses. Those to overlapping requests count once.
    int slow_response_count = 0;
    TimePoint last_slow_response_time = TimePoint::min();
    TaskGroup probe;
  };

  Task<> ProbeUntilUsable(Peer& peer);
  void SuspendPeer(Peer& peer, Duration min_duration);
  void SetUsable(Peer& peer, bool is_usable);
  void ListUsablePeers();
  void ProbeGroup();
  void StartProbe(Peer& peer);
  bool IsSlow(Duration response_time) const;
  void RecordResponse(Peer& peer, TimePoint start_time, bool has_failed);

  Runtime& runtime_;
  CacheGroupCaller self_;
  std::unique_ptr<ProofVerifier> verifier_;
  Semaphore probe_permits_;
  std::map<uint64_t, std::shared_ptr<Peer>> peers_;
  // The keys of the usable peers, which each read scans.
  std::vector<uint64_t> usable_ids_;
  // A running estimate, over all peers.
  Duration median_response_time_ = 5ms;
  TimePoint next_group_probe_time_ = TimePoint::min();
  uint64_t& received_bytes_ = runtime_.metrics().GetValue("cache_group_received_bytes_total");
};

}  // namespace rowan
