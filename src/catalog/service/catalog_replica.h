// This server's member of the catalog group, as the request handlers and the leader's tasks use it.
#pragma once

#include <algorithm>
#include <memory>
#include <string>

#include "catalog/service/catalog_options.h"
#include "catalog/state/catalog_state_machine.h"
#include "cluster/cluster_view.h"
#include "lease/lease_authority.h"
#include "raft/raft_host.h"

namespace rowan {

class CatalogReplica {
 public:
  CatalogReplica(NodeContext context, CatalogOptions options) : context_(context), options_(std::move(options)) {}

  Task<Result<RaftGroup*>> Open(RaftHost& raft_host, GroupConfig config);

  const NodeContext& context() const { return context_; }
  Runtime& runtime() const { return context_.runtime; }
  const CatalogOptions& options() const { return options_; }
  RaftGroup& group() const { return *group_; }
  // Do not keep references into either across a co_await.
  CatalogStateMachine& state_machine() const { return static_cast<CatalogStateMachine&>(group_->state_machine()); }
  const CatalogState& state() const { return state_machine().state(); }

  // Notified after every applied entry, on a change of leadership, and when a site's staged releases change.
  WaitQueue& changed() { return *changed_; }

  // Bounds the `max_wait` of a request.
  TimePoint GetLongPollDeadline(Duration max_wait) const {
    return runtime().Now() + std::clamp<Duration>(max_wait, 0s, 10s);
  }

  // Requests are served while `term` is the group's leader term. Call it once the soft state has been reset.
  void SetServingTerm(Term term);
  // Ok if this member serves as the leader, as far as it knows.
  Status CheckLeadership() const;
  // As CheckLeadership, after a quorum round: state() is then a fresh read.
  Task<Status> ConfirmLeadership();

  // Null unless this member serves as the leader.
  std::shared_ptr<LeaseAuthority> FindLeaseAuthority() const { return CheckLeadership().ok() ? leases_ : nullptr; }
  // A lease on the current release of `channel`. Call it directly after ConfirmLeadership has succeeded.
  std::optional<LeaseGrant> GrantLease(LeaseHolderId holder, const std::string& channel);
  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity& peer, SyncCatalogLeasesRequest request);

  // The command's own error is returned as the error. One that changes a current release first ends its leases.
  // `time` replaces this node's wall time in the log entry.
  Task<Result<Outcome>> Propose(CatalogCommand command, std::string caller_name = {},
                                std::optional<WallTime> time = std::nullopt);
  // For the leader's tasks, which end with its term: repeats the proposal until it has been applied.
  Task<Status> ProposeUntilApplied(CatalogCommand command);

 private:
  Task<Result<std::any>> ProposeInTerm(Term term, Buffer entry);

  NodeContext context_;
  CatalogOptions options_;
  RaftGroup* group_ = nullptr;
  Term serving_term_;
  std::shared_ptr<LeaseAuthority> leases_;  // Of `serving_term_`.
  // Shared with the state machine, which the Raft host keeps for longer than this object lives.
  std::shared_ptr<WaitQueue> changed_ = std::make_shared<WaitQueue>();
};

}  // namespace rowan
