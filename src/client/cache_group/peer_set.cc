#include "client/cache_group/peer_set.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kReadTimeout = ReadSharedPagesRequest::kMaxWait + 200ms;
constexpr Duration kSilenceTimeout = 300ms;
// Includes the handshake.
constexpr Duration kFirstProbeTimeout = 2s;
// Bounds the handshakes that compete with the mount's requests.
constexpr size_t kMaxFirstProbeCount = 8;
// Most of a host's links to its peers are idle, and a ping costs four packets.
constexpr Duration kKeepaliveInterval = RpcServerOptions::kIdleTimeout * 3 / 4;
constexpr Duration kMinGroupProbeInterval = 5s;
constexpr Duration kMinSuspension = 500ms;
constexpr Duration kMaxSuspension = 1min;
constexpr Duration kWrongBytesSuspension = 10min;
// A response is slow if it exceeds both this time and this multiple of the median.
constexpr Duration kMinSlowPeerTime = 100ms;
constexpr int kSlowPeerFactor = 8;
constexpr int kMaxSlowResponseCount = 3;
// Each response moves the estimate of the median by this fraction of it.
constexpr int kMedianStepDivisor = 16;

// Both arguments are already hashes, so one multiplication mixes them enough.
uint64_t ComputeRank(uint64_t member_id, uint64_t placement_hash) {
  return (member_id ^ placement_hash) * 0x9e3779b97f4a7c15;
}

}  // namespace

PeerSet::Peer::Peer(Runtime& runtime, const CacheGroupMember& group_member)
    : member(group_member),
      rpc_client(
          runtime,
          {.server_role = member.role, .opens_bulk_connections = false, .keepalive_interval = kKeepaliveInterval}),
      resume_time(runtime.Now()) {}

PeerSet::PeerSet(Runtime& runtime) : runtime_(runtime), probe_permits_(kMaxFirstProbeCount) {}

void PeerSet::SetMembership(const Membership& membership, std::string_view public_key) {
  if (!verifier_ || membership.self.key_id != self_.key_id) verifier_ = std::make_unique<ProofVerifier>(public_key);
  self_ = membership.self;
  std::erase_if(peers_, [&](const auto& entry) {
    const auto listed = membership.peers.find(entry.first);
    return listed == membership.peers.end() || listed->second != entry.second->member;
  });
  for (const auto& [member_id, member] : membership.peers) {
    std::shared_ptr<Peer>& peer = peers_[member_id];
    if (!peer) peer = std::make_shared<Peer>(runtime_, member);
    if (peer->rpc_client.SharePeerDirectory() != membership.directory) {
      peer->rpc_client.SetPeerDirectory(membership.directory);
    }
  }
  ListUsablePeers();
  // Each host starts with another peer, so that none gets the handshakes of the whole group at once.
  for (const bool is_higher : {true, false}) {
    for (const auto& [member_id, peer] : peers_) {
      if ((member_id > self_.member_id) == is_higher && !peer->is_usable) StartProbe(*peer);
    }
  }
}

std::optional<uint64_t> PeerSet::FindOwner(uint64_t placement_hash) const {
  if (usable_ids_.empty()) return std::nullopt;
  std::pair best(ComputeRank(self_.member_id, placement_hash), self_.member_id);
  for (const uint64_t member_id : usable_ids_) {
    best = std::max(best, {ComputeRank(member_id, placement_hash), member_id});
  }
  return best.second;
}

void PeerSet::SetUsable(Peer& peer, bool is_usable) {
  if (std::exchange(peer.is_usable, is_usable) == is_usable) return;
  ListUsablePeers();
}

void PeerSet::ListUsablePeers() {
  usable_ids_.clear();
  for (const auto& [member_id, peer] : peers_) {
    if (peer->is_usable) usable_ids_.push_back(member_id);
  }
}

Task<SharedPages> PeerSet::ReadPages(uint64_t member_id, ReadSharedPagesRequest request, bool is_last_attempt) {
  const auto found = peers_.find(member_id);
  if (found == peers_.end()) co_return {};
  const std::shared_ptr<Peer> peer = found->second;
  const TimePoint start_time = runtime_.Now();
  Result<SharedPages> response =
      co_await peer->rpc_client.Call(peer->member.address, request, kReadTimeout, kSilenceTimeout);
  if (request.caller.key_id != self_.key_id) co_return {};
  if (!response.ok()) {
    LogDebug("cache group member {:?} has failed: {:?}", peer->member.address, response.status().ToString());
    if (peer->is_usable) SuspendPeer(*peer, kMinSuspension);
    if (runtime_.Now() >= start_time + kSilenceTimeout) ProbeGroup();
    co_return {};
  }
  const bool has_data = !response->pages.data.empty();
  if (has_data && !verifier_->VerifyPages(request.block, request.pages, response->pages)) {
    if (peer->suspension < kWrongBytesSuspension) {
      LogWarning("ignoring client {:?} at {:?}: its bytes of block {} of inode {} do not match the site's signature",
                 peer->member.name, peer->member.address, request.block.index, request.block.inode);
    }
    ++runtime_.metrics().GetValue("cache_group_wrong_responses_total");
    peer->probe.Cancel();
    SuspendPeer(*peer, kWrongBytesSuspension);
    co_return {};
  }
  received_bytes_ += response->pages.data.size();
  if (response->has_waited && (has_data || !is_last_attempt)) {
    // The delay may be the site's, so only a probe can show that the peer is slow.
    if (IsSlow(runtime_.Now() - start_time)) StartProbe(*peer);
  } else {
    RecordResponse(*peer, start_time, /*has_failed=*/!has_data && !request.is_guess);
  }
  co_return *std::move(response);
}

bool PeerSet::IsSlow(Duration response_time) const {
  return response_time > std::max(kMinSlowPeerTime, kSlowPeerFactor * median_response_time_);
}

void PeerSet::RecordResponse(Peer& peer, TimePoint start_time, bool has_failed) {
  const TimePoint now = runtime_.Now();
  const Duration response_time = now - start_time;
  const Duration step = median_response_time_ / kMedianStepDivisor;
  median_response_time_ += response_time > median_response_time_ ? step + 1us : -step;
  if (!has_failed && !IsSlow(response_time)) {
    peer.slow_response_count = 0;
  } else if (start_time >= peer.last_slow_response_time) {
    peer.last_slow_response_time = now;
    if (++peer.slow_response_count >= kMaxSlowResponseCount && peer.is_usable) SuspendPeer(peer, kMinSuspension);
    // The peer may only have waited for the site, which a probe does not.
    StartProbe(peer);
  }
}

// The duration doubles for a peer that keeps failing.
void PeerSet::SuspendPeer(Peer& peer, Duration min_duration) {
  const TimePoint now = runtime_.Now();
  if (peer.is_usable) ++runtime_.metrics().GetValue("cache_group_suspensions_total");
  SetUsable(peer, false);
  if (now > peer.resume_time + kMaxSuspension) peer.suspension = {};
  peer.suspension = std::max(std::min(2 * peer.suspension, kMaxSuspension), min_duration);
  peer.resume_time = now + peer.suspension;
  StartProbe(peer);
}

// Hosts often fail or slow down together. One round of probes finds them all, where reads would wait for each in turn.
void PeerSet::ProbeGroup() {
  if (runtime_.Now() < next_group_probe_time_) return;
  next_group_probe_time_ = runtime_.Now() + kMinGroupProbeInterval;
  for (const auto& [member_id, peer] : peers_) StartProbe(*peer);
}

void PeerSet::StartProbe(Peer& peer) {
  if (peer.probe.size() == 0) peer.probe.Spawn(ProbeUntilUsable(peer));
}

Task<> PeerSet::ProbeUntilUsable(Peer& peer) {
  do {
    if (runtime_.Now() < peer.resume_time) co_await runtime_.Sleep(peer.resume_time - runtime_.Now());
    Semaphore::Permit permit;
    if (!peer.is_usable) permit = co_await probe_permits_.Acquire();
    const TimePoint start_time = runtime_.Now();
    const Result<Empty> response =
        co_await peer.rpc_client.Call(peer.member.address, ProbeMemberRequest{self_}, kFirstProbeTimeout,
                                      peer.is_usable ? kSilenceTimeout : Duration::max());
    const bool is_slow = IsSlow(runtime_.Now() - start_time);
    if (is_slow && response.ok()) {
      // The first probe of a link includes the handshake, so a second one decides.
      const bool is_first_probe = !peer.is_usable && peer.slow_response_count == 0;
      peer.slow_response_count = std::max(peer.slow_response_count, 1);
      if (is_first_probe) continue;
      if (peer.is_usable) ProbeGroup();
    }
    if (response.ok() && !is_slow) {
      SetUsable(peer, runtime_.Now() >= peer.resume_time);
    } else {
      SuspendPeer(peer, kMinSuspension);
    }
  } while (!peer.is_usable);
}

}  // namespace rowan
