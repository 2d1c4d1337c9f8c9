// The notices of `rowan status` about single volumes, which only their shards can tell: blocked publishes, mirrors that
// are behind, overdue schedules and exhausted quotas.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/service/catalog_replica.h"
#include "rpc/schema/volume_space.h"

namespace rowan {

// The findings of one volume, other than a blocked publish.
std::vector<Problem> DiagnoseVolume(const std::string& name, const VolumeSpace& space, WallTime now,
                                    Duration max_mirror_lag);

// Asks all shards concurrently for at most `timeout`, and sets `problems`, which has a bounded number of each kind. It
// omits the volumes of a shard that does not answer, because that is a finding of its own.
Task<> DiagnoseVolumes(CatalogReplica& replica, Duration timeout, std::vector<Problem>& problems);

}  // namespace rowan
