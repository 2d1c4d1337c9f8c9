// Spares the successor of a planned leadership transfer its wait for the old leader's leases (journal/failover.md).
//
// The old leader revokes its leases before the transfer, as far as time allows. Only after its term has ended, when it
// can grant no more, does it check that none is left, and say so. Only the leader of the very next term may rely on
// that.
#pragma once

#include <functional>
#include <memory>

#include "cluster/cluster_view.h"
#include "lease/lease_authority.h"
#include "raft/raft_group.h"

namespace rowan {

// One-way, to every member: no lease of `term` or of an earlier one is in use, or ever will be.
struct LeasesEndedRequest {
  static constexpr Method kMethod{726, "LeasesEnded", Role::kServer};
  using Response = Empty;

  GroupId group;
  Term term;
};

class LeaseHandover {
 public:
  // Returns the authority of the current term, or null unless this member serves as its leader.
  using AuthorityGetter = std::function<std::shared_ptr<LeaseAuthority>()>;

  LeaseHandover(NodeContext context, RaftGroup& group, AuthorityGetter get_authority);

 private:
  bool PrepareTransfer();
  Task<> WatchLeadership();
  void EndWaitIfNotified();
  Task<Result<Empty>> HandleLeasesEnded(const PeerIdentity& peer, LeasesEndedRequest request);

  NodeContext context_;
  RaftGroup& group_;
  const AuthorityGetter get_authority_;
  // Of a transfer that has begun in a term that has not ended.
  Term prepared_term_;
  std::shared_ptr<LeaseAuthority> prepared_authority_;
  Term notified_term_;  // The highest of a LeasesEndedRequest.
  TaskGroup tasks_;
};

}  // namespace rowan
