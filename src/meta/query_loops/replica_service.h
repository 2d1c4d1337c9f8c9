// What a shard's loop does for its query loops (replica_validation.h).
#pragma once

#include "meta/query_loops/replica_validation.h"
#include "meta/shard/shard.h"

namespace rowan {

class ShardService;

class ReplicaService {
 public:
  ReplicaService(NodeContext context, RaftGroup& group, ShardService& service, size_t shard_cache_bytes)
      : context_(context),
        shard_(context, group),
        service_(service),
        replica_cache_bytes_(shard_cache_bytes / kReplicaCacheDivisor) {}

  Remote<ReplicaService> remote() const { return receiver_.remote(); }
  ShardService& shard_service() { return service_; }

  Task<Result<QueryLoopUpdate>> UpdateQueryLoop(bool needs_replica);
  // All `validations` share one quorum round.
  Task<Result<std::vector<Result<ConfirmedValidation>>>> ConfirmValidations(
      const std::vector<ReplicaValidation>& validations);

 private:
  // The seven replicas of a saturated shard thus need less than twice its own cache.
  static constexpr size_t kReplicaCacheDivisor = 4;

  ReadTicket IssueTicket();
  // Grants none while grants have used up their share of this loop's time.
  std::vector<std::optional<LeaseGrant>> GrantWithinBudget(LeaseAuthority& leases, const ReplicaValidation& validation);

  NodeContext context_;
  Shard shard_;
  ShardService& service_;
  const size_t replica_cache_bytes_;
  TimePoint next_grant_time_;
  CallReceiver<ReplicaService> receiver_{context_.runtime, *this};
};

}  // namespace rowan
