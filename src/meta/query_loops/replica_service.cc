#include "meta/query_loops/replica_service.h"

#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

// A grant costs this loop as much as a query costs a query loop, so unbounded grants would displace the commits.
constexpr int kLoopTimePerGrantTime = 4;
constexpr Duration kMaxGrantBurst = 20ms;

}  // namespace

ReadTicket ReplicaService::IssueTicket() {
  const std::shared_ptr<LeaseAuthority> leases = service_.FindLeaseAuthority();
  return leases ? ReadTicket{shard_.group().GetLeaderTerm(), leases->GetSettledTime()} : ReadTicket();
}

Task<Result<QueryLoopUpdate>> ReplicaService::UpdateQueryLoop(bool needs_replica) {
  QueryLoopUpdate update{IssueTicket(), context_.rpc_server.GetLoad()};
  if (needs_replica && update.ticket.term) update.replica = shard_.state().CreateReplica(replica_cache_bytes_);
  co_return update;
}

Task<Result<std::vector<Result<ConfirmedValidation>>>> ReplicaService::ConfirmValidations(
    const std::vector<ReplicaValidation>& validations) {
  RaftGroup& group = shard_.group();
  ROWAN_CO_RETURN_IF_ERROR(co_await group.ConfirmLeadership());
  const std::shared_ptr<LeaseAuthority> leases = service_.FindLeaseAuthority();
  if (!leases) co_return group.MakeNotLeaderError();
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckStorage());
  const ReadTicket next_ticket = IssueTicket();
  const TimePoint now = context_.runtime.Now();
  std::vector<Result<ConfirmedValidation>> results;
  results.reserve(validations.size());
  for (const ReplicaValidation& validation : validations) {
    if (validation.ticket.term != next_ticket.term) {
      // The replica may have lacked the entries of a leader in between.
      results.emplace_back(group.MakeNotLeaderError());
      continue;
    }
    shard_.state().RecordStreamedSlices(validation.streamed_slices);
    results.emplace_back(ConfirmedValidation{shard_.GetCommitPoint(), GrantWithinBudget(*leases, validation),
                                             next_ticket, service_.RecordReplicaBatch(now)});
  }
  co_return results;
}

std::vector<std::optional<LeaseGrant>> ReplicaService::GrantWithinBudget(LeaseAuthority& leases,
                                                                         const ReplicaValidation& validation) {
  const TimePoint start_time = context_.runtime.Now();
  if (start_time < next_grant_time_) return std::vector<std::optional<LeaseGrant>>(validation.lease_candidates.size());
  auto grants =
      GrantLeases(leases, validation.lease_holder, validation.lease_candidates, validation.ticket.settled_time);
  // A pause of the process is not the grants' cost.
  const Duration cost = std::min(context_.runtime.Now() - start_time, kMaxGrantBurst);
  next_grant_time_ = std::max(next_grant_time_, start_time - kMaxGrantBurst) + kLoopTimePerGrantTime * cost;
  return grants;
}

}  // namespace rowan
