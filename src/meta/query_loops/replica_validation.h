// What a query loop and its shard's loop exchange about a validation (journal/query-loops.md).
//
// The query loop answers from its replica first. The shard's loop then confirms its leadership, which makes those
// answers fresh (I5): it publishes each entry to the replicas before anything learns of its result. It also grants the
// leases, by the rule of specs/read_leases.pml.
#pragma once

#include <optional>
#include <vector>

#include "meta/shard/lease_candidates.h"
#include "rpc/rpc_server.h"
#include "rpc/schema/group_status.h"
#include "volume/shard/shard_replica.h"

namespace rowan {

// A query loop must have got it before it reads its replica.
struct ReadTicket {
  // The node led the shard in this term, and had applied all entries of earlier terms. Term() if it does not lead.
  Term term;
  // As LeaseAuthority::GetSettledTime.
  TimePoint settled_time;
};

struct ReplicaValidation {
  ReadTicket ticket;
  LeaseHolderId lease_holder;
  std::vector<LeaseCandidate> lease_candidates;
  std::vector<StreamedSlice> streamed_slices;
};

struct ConfirmedValidation {
  CommitPoint commit_point;
  std::vector<std::optional<LeaseGrant>> leases;  // For each candidate.
  ReadTicket next_ticket;
  Duration batch_interval{};  // As in ValidateResponse.
};

struct QueryLoopUpdate {
  ReadTicket ticket;
  RpcServer::Load load;                   // Of the shard's loop.
  std::unique_ptr<ShardReplica> replica;  // If the query loop has asked for one.
};

}  // namespace rowan
