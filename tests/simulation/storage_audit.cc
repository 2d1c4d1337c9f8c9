#include "simulation/storage_audit.h"

#include "payload/placement.h"
#include "rpc/schema/catalog.h"
#include "rpc/schema/store.h"

namespace rowan {
namespace {

Task<Result<std::vector<ObjectId>>> ListReferencedObjects(SimulatedCluster& cluster,
                                                          const std::vector<VolumeInfo>& volumes) {
  std::vector<ObjectId> objects;
  for (const VolumeInfo& volume : volumes) {
    for (ListVolumeObjectsRequest request{volume.group, volume.id};;) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> page, co_await cluster.CallVolume(request));
      if (page.empty()) break;
      request.after = page.back().object;
      for (const ObjectUsage& usage : page) {
        if (!usage.forward) objects.push_back(usage.object);
      }
    }
  }
  co_return objects;
}

Task<Status> InspectCopies(SimulatedCluster& cluster, std::string store_name, InspectObjectsRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<CopyInfo> copies, co_await cluster.CallNode(store_name, request));
  for (size_t index = 0; index < copies.size(); ++index) {
    if (copies[index].state == CopyState::kPresent) continue;
    const ObjectId& object = request.objects[index];
    co_return MakeError(ErrorCode::kNotFound, "object {}.{} of placement group {} is {} on {}", object.generation,
                        object.sequence, object.placement.group(),
                        copies[index].state == CopyState::kMissing ? "missing" : "corrupt", store_name);
  }
  co_return {};
}

}  // namespace

Task<Result<StoreStatus>> SumStoreStatuses(SimulatedCluster& cluster) {
  StoreStatus total;
  for (const std::string& name : cluster.ListNodes(NodeKind::kStore)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const StoreStatus status, co_await cluster.CallNode(name, GetStoreStatusRequest{}));
    total.object_count += status.object_count;
    total.capacity_bytes += status.capacity_bytes;
    total.disk_bytes += status.disk_bytes;
    total.incomplete_group_count += status.incomplete_group_count;
  }
  co_return total;
}

Task<Status> AuditStorage(SimulatedCluster& cluster, std::vector<VolumeInfo> volumes) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Topology topology, co_await cluster.CallCatalog(GetTopologyRequest{}));
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectId> objects, co_await ListReferencedObjects(cluster, volumes));
  std::map<std::string, InspectObjectsRequest> requests;
  size_t expected_count = 0;
  for (const ObjectId& object : objects) {
    const PlacementGroup& group = topology.placement_groups.at(object.placement.group().value() - 1);
    if (!group.previous_stores.empty() || group.stores.size() != group.data_fragment_count + kParityFragmentCount) {
      co_return MakeError(ErrorCode::kBusy, "placement group {} is changing", object.placement.group());
    }
    for (const NodeId store : group.stores) {
      requests[topology.nodes.at(store).name].objects.push_back(GetStoredId(object, GetMemberIndex(group, store)));
    }
    expected_count += group.stores.size();
  }
  for (const auto& [name, request] : requests) ROWAN_CO_RETURN_IF_ERROR(co_await InspectCopies(cluster, name, request));

  ROWAN_CO_ASSIGN_OR_RETURN(const StoreStatus total, co_await SumStoreStatuses(cluster));
  if (total.object_count != expected_count || total.incomplete_group_count > 0) {
    co_return MakeError(ErrorCode::kBusy,
                        "the stores have {} copies of {} referenced objects, and {} incomplete groups",
                        total.object_count, objects.size(), total.incomplete_group_count);
  }
  for (auto& [name, request] : requests) {
    request.verifies_checksums = true;
    ROWAN_CO_RETURN_IF_ERROR(co_await InspectCopies(cluster, name, request));
  }
  co_return {};
}

Task<Status> CheckStoresAreEmpty(SimulatedCluster& cluster) {
  ROWAN_CO_ASSIGN_OR_RETURN(const StoreStatus total, co_await SumStoreStatuses(cluster));
  if (total.object_count == 0) co_return {};
  co_return MakeError(ErrorCode::kNotEmpty, "the stores still have {} copies of objects", total.object_count);
}

}  // namespace rowan
