#include "store_client/object_inspector.h"

#include "payload/placement.h"
#include "rpc/schema/store.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxVerifiedBytesPerRequest = 64 * kMiB;
constexpr Duration kInspectionTimeout = 120s;

}  // namespace

Task<> ObjectInspector::InspectObjects(const Topology& topology, std::vector<Inspection>& inspections) {
  std::map<NodeId, std::vector<Inspection*>> inspections_by_store;
  for (Inspection& inspection : inspections) {
    inspection = {inspection.usage};
    const PlacementGroup* group = FindPlacementGroup(topology, inspection.usage.object.placement_group);
    if (group == nullptr) continue;
    inspection.expected_count = group->stores.size();
    for (const NodeId store : ListHolders(*group)) inspections_by_store[store].push_back(&inspection);
  }
  TaskGroup tasks;
  for (auto& [id, store_inspections] : inspections_by_store) {
    if (const NodeInfo* store = FindStore(topology, id)) {
      tasks.Spawn(InspectStore(*store, std::move(store_inspections)));
    }
  }
  co_await tasks.Join();
}

Task<> ObjectInspector::InspectStore(NodeInfo store, std::vector<Inspection*> inspections) {
  size_t index = 0;
  while (index < inspections.size() && !store_failures_.contains(store.name)) {
    InspectObjectsRequest request{.verifies_checksums = verifies_checksums_};
    uint64_t verified_bytes = 0;
    for (const Inspection* inspection : std::span(inspections).subspan(index)) {
      if (verified_bytes >= kMaxVerifiedBytesPerRequest || request.objects.size() == kMaxStoreListSize) break;
      request.objects.push_back(inspection->usage.object);
      if (verifies_checksums_) verified_bytes += inspection->usage.size;
    }
    auto copies = co_await rpc_client_.Call(store.address, request, kInspectionTimeout, silence_timeout_);
    if (copies.ok() && copies->size() != request.objects.size()) {
      copies = MakeError(ErrorCode::kCorrupt, "{} answers for {} objects", copies->size(), request.objects.size());
    }
    if (!copies.ok()) {
      store_failures_[store.name] = copies.status();
      break;
    }
    for (const CopyInfo& copy : *copies) {
      Inspection& inspection = *inspections[index++];
      if (copy.state == CopyState::kMissing) continue;
      const bool is_intact = copy.state == CopyState::kPresent && copy.size == inspection.usage.size;
      ++(is_intact ? inspection.intact_count : inspection.damaged_count);
    }
  }
  for (; index < inspections.size(); ++index) ++inspections[index]->unanswered_count;
}

}  // namespace rowan
