#include "store_client/payload_client.h"

#include "payload/erasure_code.h"
#include "payload/storage_classes.h"
#include "store_client/cached_reader.h"
#include "store_client/group_chooser.h"
#include "store_client/object_inspector.h"
#include "store_client/read_planner.h"
#include "store_client/replica_reader.h"
#include "store_client/replica_writer.h"

namespace rowan {

struct PayloadClient::State {
  State(NodeContext context, PayloadOptions payload_options, std::shared_ptr<SharedBlockCache> cache)
      : context(context),
        options(payload_options),
        health(context, options),
        reader(context, options, health),
        chooser(context, options, health),
        writer(context, options, health),
        cached_reader(context.runtime,
                      cache ? std::move(cache) : std::make_shared<SharedBlockCache>(options.cache_bytes),
                      std::bind_front(&ReplicaReader::ReadBlocks, &reader), options.joins_short_fetches) {}

  Task<Status> DeleteCopies(NodeId store, std::span<const ObjectId> objects) {
    while (!objects.empty()) {
      if (!health.IsResponsive(store)) co_return MakeError(ErrorCode::kUnavailable, "store {} is unresponsive", store);
      const std::span<const ObjectId> page = objects.first(std::min(objects.size(), kMaxStoreListSize));
      objects = objects.subspan(page.size());
      const Result<Empty> result = co_await context.rpc_client.Call(
          FindStore(context.cluster.topology(), store)->address, DeleteObjectsRequest{{page.begin(), page.end()}},
          options.timeout, PayloadOptions::kSilenceTimeout);
      result.ok() ? health.RecordFreeSpace(store) : health.RecordFailure(store, result.code());
      ROWAN_CO_RETURN_IF_ERROR(result);
    }
    co_return Status();
  }

  bool IsInBucket(const ObjectId& object) const {
    return IsBucketGroup(context.cluster.topology(), object.placement.group());
  }

  NodeContext context;
  const PayloadOptions options;
  StoreHealth health;
  ReplicaReader reader;
  GroupChooser chooser;
  ReplicaWriter writer;
  CachedReader cached_reader;
  ReadPlanner planner{context, options, health, reader};
  S3Proxy s3{context, options, health};
};

PayloadClient::PayloadClient(NodeContext context, PayloadOptions options, std::shared_ptr<SharedBlockCache> cache)
    : state_(std::make_unique<State>(context, options, std::move(cache))) {}
PayloadClient::~PayloadClient() = default;

Result<PlacementChoice> PayloadClient::ChoosePlacement(size_t object_bytes, Coding coding,
                                                       const std::string& storage_class) {
  return state_->chooser.ChoosePlacement(object_bytes, coding, storage_class);
}

bool PayloadClient::AreAllMembersReady(PlacementGroupId group) { return state_->chooser.AreAllMembersReady(group); }

bool PayloadClient::HasWriteQuorum(PlacementGroupId group) { return state_->chooser.HasWriteQuorum(group); }

void PayloadClient::RecordStoreFills(std::span<const StoreFill> fills) {
  for (const StoreFill& fill : fills) state_->health.RecordReport(fill);
}

Task<Status> PayloadClient::PutObject(ObjectId object, BufferList data, PutOptions options) {
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<Buffer> member_blocks, EncodeForMembers(object, std::move(data)));
  co_return co_await state_->writer.Put(object, std::move(member_blocks), options);
}

Result<PlacementGroupId> PayloadClient::ChooseUploadGroup(PlacementGroupId connected_group) {
  return state_->chooser.ChooseUploadGroup(connected_group);
}

Task<Status> PayloadClient::PutUploadedObject(ObjectRange range, std::string uploader) {
  const Placement placement = range.object.placement;
  const PlacementGroup* group = FindPlacementGroup(state_->context.cluster.topology(), placement.group());
  if (group == nullptr || !group->is_coded() || !group->storage_class.empty() || range.offset != 0 ||
      placement != MakeCodedPlacement(placement.group(), group->data_fragment_count, range.length)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} bytes at offset {} are not all of the coded object {}",
                        range.length, range.offset, range.object);
  }
  co_return co_await state_->writer.Put(range.object, std::vector<Buffer>(group->stores.size()), {},
                                        std::move(uploader));
}

std::optional<DirectReadPlan> PayloadClient::PlanRead(const std::string& client_name, const ExtentMap& map,
                                                      ByteRange range) {
  return state_->planner.PlanRead(client_name, map, range);
}

Task<Status> PayloadClient::RewriteOnStore(RewriteRangesRequest request) {
  if (state_->IsInBucket(request.target)) {
    co_return co_await state_->s3.PutObject({std::move(request.sources), request.target});
  }
  const NodeContext& context = state_->context;
  const std::vector<NodeId>& members =
      FindPlacementGroup(context.cluster.topology(), request.target.placement.group())->stores;
  StoreList stores;
  std::ranges::copy_if(members, std::back_inserter(stores),
                       [&](NodeId store) { return state_->health.IsUsable(store); });
  if (stores.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "no store of object {} is available", request.target);
  }
  StoreList connected_stores;
  std::ranges::copy_if(stores, std::back_inserter(connected_stores), [&](NodeId executor) {
    return std::ranges::none_of(members, [&](NodeId member) { return state_->health.HasLinkFailed(executor, member); });
  });
  if (!connected_stores.empty()) stores = std::move(connected_stores);
  const NodeId store = stores[request.target.sequence % stores.size()];
  // The store queues the request, reads and puts.
  const Result<RewriteRangesResponse> result =
      co_await context.rpc_client.Call(FindStore(context.cluster.topology(), store)->address, request,
                                       3 * state_->options.timeout, PayloadOptions::kSilenceTimeout);
  if (!result.ok()) state_->health.RecordFailure(store, result.code());
  ROWAN_CO_RETURN_IF_ERROR(result);
  for (const StoreSpace& member : result->members) {
    if (member.fill != 0) state_->health.RecordFill(member.store, member.fill);
    if (result->status.ok()) continue;
    if (member.is_full) state_->health.RecordFailure(member.store, ErrorCode::kNoSpace);
    if (member.is_full) state_->health.AvoidForRewrites(member.store);
    if (member.is_unresponsive) state_->health.RecordLinkFailure(store, member.store);
  }
  co_return result->status;
}

Task<Status> PayloadClient::VerifyObject(ObjectId object, BufferList data) {
  const NodeContext& context = state_->context;
  const auto size = static_cast<uint32_t>(data.size());
  std::vector<Inspection> inspections{{{object, size}}};
  ObjectInspector inspector(context.rpc_client, /*verifies_checksums=*/true, PayloadOptions::kSilenceTimeout);
  co_await inspector.InspectObjects(context.cluster.topology(), inspections);
  if (const Inspection& inspection = inspections.front(); !inspection.IsComplete()) {
    co_return MakeError(ErrorCode::kUnavailable, "only {} of the {} stores of the new object {} have verified it",
                        inspection.intact.count(), inspection.expected_count, object);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList stored, co_await ReadRange({object, 0, size}));
  if (stored == data) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "the new object {} differs from its sources", object);
}

std::vector<StoreSpace> PayloadClient::ListMemberSpace(PlacementGroupId id) {
  std::vector<StoreSpace> members;
  if (const PlacementGroup* group = FindPlacementGroup(state_->context.cluster.topology(), id)) {
    for (const NodeId store : group->stores) {
      members.push_back({store, state_->health.GetFill(store), state_->health.IsFull(store),
                         state_->health.HasFailedRecently(store)});
    }
  }
  return members;
}

void PayloadClient::CacheObject(const ObjectId& object, const BufferList& data) {
  state_->cached_reader.CacheObject(object, data);
}

Task<Result<BufferList>> PayloadClient::ReadRange(ObjectRange range) {
  return state_->IsInBucket(range.object) ? state_->s3.ReadRange(range) : state_->cached_reader.ReadRange(range);
}

Task<Status> PayloadClient::DeleteObjects(std::vector<ObjectId> objects) {
  std::vector<ObjectId> bucket_objects;
  std::ranges::copy_if(objects, std::back_inserter(bucket_objects), std::bind_front(&State::IsInBucket, state_.get()));
  if (!bucket_objects.empty()) co_await state_->s3.QueueDeletions(std::move(bucket_objects));
  std::map<NodeId, std::vector<ObjectId>> objects_by_store;
  std::map<PlacementGroupId, StoreList> holders_by_group;
  for (const ObjectId& object : objects) {
    const PlacementGroup* group = FindPlacementGroup(state_->context.cluster.topology(), object.placement.group());
    if (group == nullptr) {
      co_return MakeError(ErrorCode::kUnavailable, "placement group {} is unknown", object.placement.group());
    }
    const auto [holders, is_new] = holders_by_group.try_emplace(object.placement.group());
    if (is_new) holders->second = ListHolders(*group);
    for (const NodeId store : holders->second) {
      objects_by_store[store].push_back(GetStoredId(object, GetMemberIndex(*group, store)));
    }
  }
  std::vector<Task<Status>> deletions;
  for (const auto& [store, store_objects] : objects_by_store) {
    deletions.push_back(state_->DeleteCopies(store, store_objects));
  }
  const std::vector<Status> results = co_await RunAll(std::move(deletions));
  std::map<NodeId, Status> failures;
  for (size_t index = 0; const auto& [store, store_objects] : objects_by_store) {
    if (const Status& result = results[index++]; !result.ok()) failures.emplace(store, result);
  }
  for (const auto& [group, holders] : holders_by_group) {
    if (!GetStorageClass(state_->context.cluster.topology(), group).empty()) continue;
    if (!holders.empty() && std::ranges::all_of(holders, [&](NodeId store) { return failures.contains(store); })) {
      co_return MakeError(ErrorCode::kUnavailable, "no store of placement group {} has confirmed a deletion: {}", group,
                          failures.at(holders.front()));
    }
  }
  co_return Status();
}

}  // namespace rowan
