// A leader's comparison of the shard's replicas at one log entry, and the rebuild of those that differ from the most
// complete one. Rowan 0.2 and 0.3 could lose records in a Raft snapshot without an error, and a replica stays so. What
// all replicas lack is marked, once (volume/map/incomplete_inodes.h).
//
// It runs until that has happened, after each Raft snapshot, and daily.
#pragma once

#include "meta/shard/shard.h"

namespace rowan {

struct ReplicaSummary {
  NodeId node;
  MapSummary summary;
};

// Returns the members whose stores are to be replaced. The best replica has the fewest defects, then the most equal
// ones, then the most records. Unless `is_every_member`, only defects decide, because the others might outvote it.
std::vector<NodeId> ListInferiorReplicas(const std::vector<ReplicaSummary>& replicas, bool is_every_member);

class ReplicaComparer {
 public:
  // Lives for one term.
  ReplicaComparer(NodeContext context, Shard& shard, Duration interval);

 private:
  Task<> Run();
  // Succeeds if all members have equal records without a defect.
  Task<Status> CompareReplicas();
  // Whether the shard lacks a result that the present feature version can record.
  bool IsResultMissing();
  Task<Status> MarkIncompleteInodes(VolumeId volume);
  Task<Result<MapSummary>> FetchSummary(NodeId node, uint64_t comparison_id);
  template <typename Request>
  Task<Result<typename Request::Response>> CallMember(NodeId node, Request request);

  NodeContext context_;
  Shard& shard_;
  const Duration interval_;
  const Term term_ = shard_.group().GetLeaderTerm();
  TaskGroup tasks_;
};

}  // namespace rowan
