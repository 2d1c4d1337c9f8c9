#include "simulation/class_moves.h"

#include "payload/storage_classes.h"

namespace rowan {

std::vector<std::string> AddColdStores(SimulatedCluster& cluster, size_t store_count,
                                       const std::string& storage_class) {
  std::vector<std::string> names;
  names.reserve(store_count);
  for (size_t index = 0; index < store_count; ++index) {
    names.push_back(cluster.Run(cluster.AddNode(NodeKind::kStore, /*cell=*/0, storage_class)));
  }
  EXPECT_TRUE(cluster.WaitUntil([&] {
    return FindStorageClassId(*cluster.Run(cluster.CallCatalog(GetTopologyRequest{})), storage_class).has_value();
  }));
  EXPECT_THAT(cluster.WaitUntilHealthy(), IsOk());
  return names;
}

Task<Status> RecallVolume(SimulatedCluster& cluster, std::string name, size_t max_count) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await cluster.CallCatalog(LookUpVolumeRequest{.name = name}));
  if (!volume.cold_policy) co_return {};
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> objects,
                            co_await cluster.CallVolume(ListVolumeObjectsRequest{volume.group, volume.id}));
  RecallObjectsRequest request{volume.group, volume.id, volume.cold_policy->revision};
  for (const ObjectUsage& usage : objects) {
    if (!usage.is_forward_target && request.objects.size() < max_count) request.objects.push_back(usage.object);
  }
  for (;; request.is_repeated = true) {
    ROWAN_CO_ASSIGN_OR_RETURN(const RecallProgress progress, co_await cluster.CallVolume(request));
    if (progress.remaining_bytes == 0) co_return {};
    ROWAN_CO_RETURN_IF_ERROR(progress.last_error);
  }
}

Task<> ArchiveAndRecallAtRandom(SimulatedCluster& cluster, RandomSource random) {
  while (true) {
    const Result<std::vector<VolumeOverview>> volumes = co_await cluster.CallCatalog(ListVolumesRequest{});
    for (size_t index = 0; volumes.ok() && index < volumes->size(); ++index) {
      const Duration min_age = random.DrawBoolean() ? Duration::zero() : random.DrawDuration(100ms, 2s);
      std::ignore = co_await cluster.CallCatalog(
          SetColdPolicyRequest{.name = (*volumes)[index].info.name, .storage_class = kColdClass, .min_age = min_age});
    }
    for (size_t count = random.DrawInteger(1, 3); count > 0; --count) {
      co_await cluster.runtime().Sleep(random.DrawDuration(500ms, 3s));
      if (!volumes.ok() || volumes->empty()) continue;
      std::ignore = co_await RecallVolume(cluster, random.Choose(*volumes).info.name,
                                          random.DrawLogUniform(4, kMaxRecalledObjectCount));
    }
  }
}

}  // namespace rowan
