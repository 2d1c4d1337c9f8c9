// Asks the shards which objects are dead (I13). Only an answer is a proof: after any failure an object counts as alive.
#pragma once

#include <set>
#include <vector>

#include "cluster/cluster_view.h"
#include "rpc/schema/object.h"

namespace rowan {

struct ObjectVerdicts {
  // Their shard says kDead, or the catalog says that their volume has been purged.
  std::vector<ObjectId> dead;
  std::vector<ObjectId> not_proven_dead;
  // Those of `not_proven_dead` that a commit has named, so their puts have succeeded.
  std::set<ObjectId> referenced;
  // The last failure, if some objects could not be checked.
  Status status;
};

// `objects` and the verdicts are stored ids.
Task<ObjectVerdicts> CheckObjects(ClusterView& cluster, std::vector<ObjectId> objects);
// Those of `volumes` that the catalog says have been purged. It stops at the first failure.
Task<std::set<VolumeId>> FindPurgedVolumes(ClusterView& cluster, std::set<VolumeId> volumes);

}  // namespace rowan
