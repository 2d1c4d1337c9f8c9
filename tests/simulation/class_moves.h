// What an administrator does with storage classes, in a simulated cluster.
#pragma once

#include "rpc/schema/storage_class.h"
#include "simulation/random_source.h"
#include "simulation/simulated_cluster.h"

namespace rowan {

inline constexpr char kColdClass[] = "cold";

// Returns their names once the class has its placement groups.
std::vector<std::string> AddColdStores(SimulatedCluster& cluster, size_t store_count,
                                       const std::string& storage_class = kColdClass);
// As `rowan volume recall`, for the first `max_count` objects. It fails at the first error of a request or a move.
Task<Status> RecallVolume(SimulatedCluster& cluster, std::string name, size_t max_count = kMaxRecalledObjectCount);
// Keeps setting short cold ages on all volumes, and recalling their data. It never completes.
Task<> ArchiveAndRecallAtRandom(SimulatedCluster& cluster, RandomSource random);

}  // namespace rowan
