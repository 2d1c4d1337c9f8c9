#include "payload/payload_client.h"

#include "payload/block_cache.h"
#include "payload/block_checksums.h"
#include "payload/replica_reader.h"
#include "payload/replica_writer.h"

namespace rowan {
namespace {

using RunList = absl::InlinedVector<std::shared_ptr<BlockCache::Run>, 4>;

uint32_t GetEndOffset(const ObjectRange& range) { return range.offset + range.length; }

// The part of `range` that follows `run`.
ObjectRange SkipRun(const ObjectRange& range, const BlockCache::Run& run) {
  const uint32_t offset = std::min(GetEndOffset(run.range), GetEndOffset(range));
  return {range.object, offset, GetEndOffset(range) - offset};
}

}  // namespace

struct PayloadClient::State {
  State(NodeContext context, PayloadOptions payload_options)
      : context(context),
        options(payload_options),
        cache(options.cache_bytes),
        health(context, options),
        reader(context, options, health),
        writer(context, options, health),
        hit_count(context.runtime.metrics().GetValue("payload_cache_hits_total")),
        miss_count(context.runtime.metrics().GetValue("payload_cache_misses_total")) {}

  // Starts one fetch for each stretch of `range` that no run covers.
  RunList FindRuns(ObjectRange range) {
    RunList runs;
    RunList new_runs;
    while (range.length > 0) {
      auto [run, is_new] = cache.FindOrReserve(range);
      ++(is_new ? miss_count : hit_count);
      range = SkipRun(range, *run);
      if (is_new) new_runs.push_back(run);
      if (!new_runs.empty() && (!is_new || range.length == 0)) fetches.Spawn(FetchRuns(std::exchange(new_runs, {})));
      runs.push_back(std::move(run));
    }
    return runs;
  }

  // `runs` are adjacent. The fetch outlives a cancelled reader, because others may wait for it.
  Task<> FetchRuns(RunList runs) {
    const ObjectRange first = runs.front()->range;
    const uint32_t first_block = first.offset / kChecksumBlockBytes;
    const uint32_t block_count = CountBlocks(GetEndOffset(runs.back()->range)) - first_block;
    Result<Buffer> blocks;
    if (local_source) blocks = co_await local_source(first.object, first_block, block_count);
    if (!blocks.ok()) blocks = co_await reader.ReadBlocks(first.object, first_block, block_count);
    std::string_view remaining = blocks.ok() ? blocks->view() : std::string_view();
    for (const auto& run : runs) {
      const std::string_view run_blocks = remaining.substr(0, GetEncodedSize(run->range.length));
      remaining.remove_prefix(run_blocks.size());
      cache.Complete(run, blocks.ok() ? Result<Buffer>(StripChecksums(run_blocks)) : blocks.status());
    }
  }

  Task<Status> DeleteCopies(NodeId store, std::span<const ObjectId> objects) {
    while (!objects.empty() && health.IsResponsive(store)) {
      const std::span<const ObjectId> page = objects.first(std::min(objects.size(), kMaxStoreListSize));
      objects = objects.subspan(page.size());
      const Result<Empty> result = co_await context.rpc_client.Call(
          FindStore(context.cluster.topology(), store)->address, DeleteObjectsRequest{{page.begin(), page.end()}},
          options.timeout, options.silence_timeout);
      if (result.ok()) continue;
      health.RecordFailure(store, result.code());
      co_return result.status();
    }
    co_return Status();
  }

  NodeContext context;
  const PayloadOptions options;
  BlockCache cache;
  StoreHealth health;
  ReplicaReader reader;
  ReplicaWriter writer;
  BlockSource local_source;
  uint64_t& hit_count;
  uint64_t& miss_count;
  TaskGroup fetches;
};

PayloadClient::PayloadClient(NodeContext context, PayloadOptions options)
    : state_(std::make_unique<State>(context, options)) {}
PayloadClient::~PayloadClient() = default;

void PayloadClient::SetLocalSource(BlockSource source) { state_->local_source = std::move(source); }

Result<PlacementGroupId> PayloadClient::ChoosePlacementGroup() { return state_->writer.ChoosePlacementGroup(); }

Result<ObjectPlacement> PayloadClient::ChoosePlacement(size_t object_bytes) {
  if (object_bytes <= state_->options.max_home_object_bytes) {
    if (const std::optional<ObjectPlacement> placement = state_->writer.ChooseHomePlacement()) return *placement;
  }
  ROWAN_ASSIGN_OR_RETURN(const PlacementGroupId group, ChoosePlacementGroup());
  return ObjectPlacement{group};
}

Task<Status> PayloadClient::PutObject(ObjectId object, BufferList data) {
  if (data.empty() || data.size() > kMaxObjectBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "object {} has {} bytes; expected 1 to {}", object, data.size(),
                        kMaxObjectBytes);
  }
  co_return co_await state_->writer.Put(object, EncodeBlocks(object, data));
}

void PayloadClient::CacheObject(const ObjectId& object, const BufferList& data) {
  for (ObjectRange range{object, 0, static_cast<uint32_t>(data.size())}; range.length > 0;) {
    const auto [run, is_new] = state_->cache.FindOrReserve(range);
    if (is_new) {
      Buffer copy = Buffer::Allocate(std::min(run->range.length, range.length));
      data.Slice(range.offset, copy.size()).CopyTo(copy.mutable_span());
      state_->cache.Complete(run, std::move(copy), /*is_write=*/true);
    }
    range = SkipRun(range, *run);
  }
}

Task<Result<BufferList>> PayloadClient::ReadRange(ObjectRange range) {
  ROWAN_CO_RETURN_IF_ERROR(ValidateObjectRange(range));
  BufferList result;
  for (const auto& run : state_->FindRuns(range)) {
    while (run->is_pending) co_await run->completed.Wait();
    ROWAN_CO_RETURN_IF_ERROR(run->data);
    const ObjectRange rest = SkipRun(range, *run);
    if (rest.offset - run->range.offset > run->data->size()) {
      co_return MakeError(ErrorCode::kOutOfRange, "object {} ends before offset {}", range.object, GetEndOffset(range));
    }
    result.Append(run->data->Slice(range.offset - run->range.offset, rest.offset - range.offset));
    range = rest;
  }
  co_return result;
}

Task<Status> PayloadClient::DeleteObjects(std::vector<ObjectId> objects) {
  std::map<NodeId, std::vector<ObjectId>> objects_by_store;
  for (const ObjectId& object : objects) {
    const PlacementGroup* group = FindPlacementGroup(state_->context.cluster.topology(), object.placement_group);
    if (group == nullptr) {
      co_return MakeError(ErrorCode::kUnavailable, "placement group {} is unknown", object.placement_group);
    }
    for (const NodeId store : ListHolders(*group)) objects_by_store[store].push_back(object);
  }
  std::vector<Task<Status>> deletions;
  for (const auto& [store, store_objects] : objects_by_store) {
    deletions.push_back(state_->DeleteCopies(store, store_objects));
  }
  co_await RunAll(std::move(deletions));
  co_return Status();
}

}  // namespace rowan
