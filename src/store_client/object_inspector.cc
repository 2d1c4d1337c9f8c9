#include "store_client/object_inspector.h"

#include "payload/erasure_code.h"
#include "payload/storage_classes.h"
#include "rpc/schema/store.h"
#include "store_client/s3_proxy.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxVerifiedBytesPerRequest = 64 * kMiB;
constexpr Duration kInspectionTimeout = 120s;
constexpr size_t kMaxBucketInspectionCount = 32;
constexpr size_t kMaxBucketVerificationCount = 4;
constexpr size_t kStoresPerBucketInspection = 3;

}  // namespace

Task<> ObjectInspector::InspectObjects(const Topology& topology, std::vector<Inspection>& inspections) {
  std::map<NodeId, std::vector<Item>> items_by_store;
  for (Inspection& inspection : inspections) {
    inspection = {inspection.usage};
    const PlacementGroup* group = FindPlacementGroup(topology, inspection.usage.object.placement.group());
    // A forwarded object needs nothing on the stores. Its target is inspected in its own right.
    if (inspection.usage.forward || (group != nullptr && group->is_bucket)) inspection.required_count = 0;
    if (group == nullptr || inspection.required_count == 0) continue;
    inspection.expected_count = group->stores.size();
    inspection.required_count = group->data_fragment_count;
    for (size_t holder_index = 0; const NodeId store : ListHolders(*group)) {
      items_by_store[store].push_back(
          {&inspection, group->is_coded() ? GetMemberIndex(*group, store) : holder_index++});
    }
  }
  TaskGroup tasks;
  for (auto& [id, items] : items_by_store) {
    if (const NodeInfo* store = FindStore(topology, id)) {
      tasks.Spawn(InspectStore(*store, std::move(items)));
    }
  }
  co_await tasks.Join();
}

Task<> ObjectInspector::InspectBucketObjects(const Topology& topology, std::vector<Inspection>& inspections) {
  Semaphore permits(verifies_checksums_ ? kMaxBucketVerificationCount : kMaxBucketInspectionCount);
  TaskGroup tasks;
  for (Inspection& inspection : inspections) {
    const ObjectId& object = inspection.usage.object;
    if (!IsBucketGroup(topology, object.placement.group())) continue;
    inspection = {inspection.usage, /*expected_count=*/1};
    tasks.Spawn(InspectInBucket(fmt::format("class {}", GetStorageClass(topology, object.placement.group())),
                                ListS3Proxies(topology, object, kStoresPerBucketInspection), inspection, permits));
  }
  co_await tasks.Join();
}

Task<> ObjectInspector::InspectInBucket(std::string description, std::vector<NodeInfo> stores, Inspection& inspection,
                                        Semaphore& permits) {
  const Semaphore::Permit permit = co_await permits.Acquire();
  const InspectS3ObjectRequest request{inspection.usage.object, verifies_checksums_};
  Result<CopyInfo> copy;
  for (size_t index = 0; index < stores.size() && !copy.ok() && !store_failures_.contains(description); ++index) {
    const auto response =
        co_await rpc_client_.Call(stores[index].address, request, kS3TransferTimeout, silence_timeout_);
    const Status error = response.ok() ? response->status : response.status();
    copy = error.ok() ? Result<CopyInfo>(response->copy) : error;
    if (copy.ok() && copy->size == inspection.usage.size) inspection.damaged_ranges = response->damaged_ranges;
  }
  if (!copy.ok()) {
    store_failures_.try_emplace(description, copy.status());
    inspection.unanswered.set(0);
    co_return;
  }
  inspection.intact[0] = copy->state == CopyState::kPresent && copy->size == inspection.usage.size;
  inspection.damaged_count = copy->state != CopyState::kMissing && !inspection.intact[0] ? 1 : 0;
}

Task<> ObjectInspector::InspectStore(NodeInfo store, std::vector<Item> items) {
  size_t index = 0;
  while (index < items.size() && !store_failures_.contains(store.name)) {
    InspectObjectsRequest request{.verifies_checksums = verifies_checksums_};
    uint64_t verified_bytes = 0;
    for (const auto [inspection, member_index] : std::span(items).subspan(index)) {
      if (verified_bytes >= kMaxVerifiedBytesPerRequest || request.objects.size() == kMaxStoreListSize) break;
      request.objects.push_back(GetStoredId(inspection->usage.object, member_index));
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
      const auto [inspection, member_index] = items[index++];
      if (copy.state == CopyState::kMissing) continue;
      const size_t expected_size =
          GetStoredSize(GetStoredId(inspection->usage.object, member_index), inspection->usage.size);
      const bool is_intact = copy.state == CopyState::kPresent && copy.size == expected_size;
      if (is_intact) inspection->intact.set(member_index);
      inspection->damaged_count += is_intact ? 0 : 1;
    }
  }
  for (; index < items.size(); ++index) items[index].inspection->unanswered.set(items[index].index);
}

}  // namespace rowan
