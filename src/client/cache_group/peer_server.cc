#include "client/cache_group/peer_server.h"

namespace rowan {
namespace {

constexpr RpcServerOptions kServerOptions{.max_handshakes = 128,
                                          .request_budget_bytes = 64 * kMiB,
                                          .request_overhead_bytes = 4 * kKiB,
                                          .response_backlog_bytes = 4 * kMiB};
constexpr Duration kMaxRenewalWait = 300ms;

}  // namespace

PeerServer::PeerServer(Runtime& runtime, const RpcClientOptions& rpc_options, std::string channel,
                       std::function<void()> request_renewal)
    : runtime_(runtime),
      request_renewal_(std::move(request_renewal)),
      blocks_(runtime, rpc_options, std::move(channel)),
      rpc_server_(runtime, kServerOptions) {
  rpc_server_.Register(this, &PeerServer::HandleProbe);
  rpc_server_.Register(this, &PeerServer::HandleRead);
}

void PeerServer::SetMembership(std::shared_ptr<const Membership> membership) {
  membership_ = std::move(membership);
  rpc_server_.SetPeerDirectory(membership_->directory);
  blocks_.SetMembership(*membership_);
  membership_changed_.NotifyAll();
}

bool PeerServer::IsMember(const PeerIdentity& peer, CacheGroupCaller caller) const {
  const auto member = membership_->peers.find(caller.member_id);
  return member != membership_->peers.end() && member->second.name == peer.name && member->second.role == peer.role &&
         caller.key_id == membership_->self.key_id && runtime_.Now() < membership_->expiry_time;
}

Task<Status> PeerServer::CheckCaller(const PeerIdentity& peer, CacheGroupCaller caller) {
  if (IsMember(peer, caller)) co_return {};
  request_renewal_();
  co_await WaitUntil(runtime_, membership_changed_, runtime_.GetDeadline(kMaxRenewalWait));
  if (IsMember(peer, caller)) co_return {};
  co_return MakeError(ErrorCode::kPermissionDenied, "no site has confirmed that {:?} is a peer in this cache group",
                      peer.name);
}

Task<Result<Empty>> PeerServer::HandleProbe(const PeerIdentity& peer, ProbeMemberRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckCaller(peer, request.caller));
  if (!is_site_reachable_) co_return MakeError(ErrorCode::kUnavailable, "cannot reach site {}", membership_->site);
  co_return Empty{};
}

Task<Result<SharedPages>> PeerServer::HandleRead(const PeerIdentity& peer, ReadSharedPagesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckCaller(peer, request.caller));
  co_return co_await blocks_.ReadPages(request);
}

}  // namespace rowan
