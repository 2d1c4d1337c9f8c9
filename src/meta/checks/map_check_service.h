// The handlers of rpc/schema/map_check.h on one member of a shard.
#pragma once

#include "meta/shard/shard.h"
#include "rpc/schema/problem.h"

namespace rowan {

class MapCheckService {
 public:
  MapCheckService(NodeContext context, Shard& shard);

  // For `rowan status`: the defects that the last check of this replica has found.
  std::optional<Problem> FindProblem();
  // Whether this member should leave the leadership to another until the replicas are compared. Starts the check of a
  // replica that has had none.
  bool CheckLacksRecords();

 private:
  Task<Result<std::optional<MapSummary>>> HandleCheckVolume(const PeerIdentity& peer, CheckVolumeMapRequest request);
  Task<Result<std::optional<MapSummary>>> HandleGetSummary(const PeerIdentity& peer, GetReplicaSummaryRequest request);
  Task<Result<Empty>> HandleDiscard(const PeerIdentity& peer, DiscardReplicaRequest request);
  Task<Result<DifferencePage>> HandleReadDifference(const PeerIdentity& peer, ReadComparedDifferenceRequest request);
  Status CheckGroup(GroupId group);

  Shard& shard_;
};

}  // namespace rowan
