// Compares the stores with the maps. These checks start no repair or collection, so poll them while the cluster works.
#pragma once

#include "simulation/simulated_cluster.h"

namespace rowan {

// Every object that `volumes` reference has three intact copies, and the stores hold nothing else.
Task<Status> AuditStorage(SimulatedCluster& cluster, std::vector<VolumeInfo> volumes);
Task<Status> CheckStoresAreEmpty(SimulatedCluster& cluster);
// Summed over all stores.
Task<Result<StoreStatus>> SumStoreStatuses(SimulatedCluster& cluster);

}  // namespace rowan
