#include "meta/shard/lease_handover.h"

#include "cluster/topology_change.h"

namespace rowan {

LeaseHandover::LeaseHandover(NodeContext context, RaftGroup& group, AuthorityGetter get_authority)
    : context_(context), group_(group), get_authority_(std::move(get_authority)) {
  group_.SetTransferPreparer([this] { return PrepareTransfer(); });
  context_.rpc_server.Register(this, &LeaseHandover::HandleLeasesEnded);
  tasks_.Spawn(WatchLeadership());
}

bool LeaseHandover::PrepareTransfer() {
  prepared_term_ = group_.GetLeaderTerm();
  prepared_authority_ = get_authority_();
  return prepared_authority_ == nullptr || prepared_authority_->RevokeAll();
}

Task<> LeaseHandover::WatchLeadership() {
  while (true) {
    co_await group_.leadership_changed().Wait();
    const std::shared_ptr<LeaseAuthority> authority = std::exchange(prepared_authority_, nullptr);
    if (authority != nullptr && group_.GetLeaderTerm() != prepared_term_ && authority->HaveAllLeasesEnded()) {
      for (const Address& member : GetMemberAddresses(context_.cluster.topology(), group_.id())) {
        if (member == context_.cluster.self().address) continue;
        context_.rpc_client.Send(AddRouteKey(member, group_.id().value()),
                                 LeasesEndedRequest{group_.id(), prepared_term_});
      }
    }
    co_await context_.runtime.WaitForEndOfTurn();  // A new term's authority exists by then.
    EndWaitIfNotified();
  }
}

void LeaseHandover::EndWaitIfNotified() {
  const std::shared_ptr<LeaseAuthority> authority = get_authority_();
  if (authority == nullptr || group_.GetLeaderTerm() != notified_term_ + 1) return;
  authority->EndWaitForPredecessor();
  ++context_.runtime.metrics().GetValue("lease_handovers_total");
}

Task<Result<Empty>> LeaseHandover::HandleLeasesEnded(const PeerIdentity& /*peer*/, LeasesEndedRequest request) {
  notified_term_ = std::max(notified_term_, request.term);
  EndWaitIfNotified();
  co_return Empty();
}

}  // namespace rowan
