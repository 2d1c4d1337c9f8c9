// Serves the other members of a host's cache group, on an event loop of its own. It answers only the peers of an
// unexpired Membership (I20).
#pragma once

#include "client/cache_group/owned_blocks.h"
#include "rpc/rpc_server.h"

namespace rowan {

class PeerServer {
 public:
  // `request_renewal` asks for a call of SetMembership, because a caller may have joined since the last one.
  PeerServer(Runtime& runtime, const RpcClientOptions& rpc_options, std::string channel,
             std::function<void()> request_renewal);

  Status Listen(const Address& address) { return rpc_server_.Listen(address); }
  void SetMembership(std::shared_ptr<const Membership> membership);
  // Probes fail while this is false, so that peers suspend an owner that cannot fetch its blocks.
  void SetSiteReachable(bool is_reachable) { is_site_reachable_ = is_reachable; }
  OwnedBlocks& blocks() { return blocks_; }

 private:
  bool IsMember(const PeerIdentity& peer, CacheGroupCaller caller) const;
  Task<Status> CheckCaller(const PeerIdentity& peer, CacheGroupCaller caller);
  Task<Result<Empty>> HandleProbe(const PeerIdentity& peer, ProbeMemberRequest request);
  Task<Result<SharedPages>> HandleRead(const PeerIdentity& peer, ReadSharedPagesRequest request);

  Runtime& runtime_;
  const std::function<void()> request_renewal_;
  std::shared_ptr<const Membership> membership_ = std::make_shared<Membership>();
  WaitQueue membership_changed_;
  bool is_site_reachable_ = true;
  OwnedBlocks blocks_;
  RpcServer rpc_server_;
};

}  // namespace rowan
