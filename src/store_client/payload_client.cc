#include "store_client/payload_client.h"

#include "payload/erasure_code.h"
#include "store_client/block_cache.h"
#include "store_client/group_chooser.h"
#include "store_client/replica_reader.h"
#include "store_client/replica_writer.h"

namespace rowan {
namespace {

using RunList = absl::InlinedVector<std::shared_ptr<BlockCache::Run>, 4>;

uint32_t GetEndOffset(const ObjectRange& range) { return range.offset + range.length; }

// The part of `range` that follows `run`.
ObjectRange SkipRun(const ObjectRange& range, const BlockCache::Run& run) {
  const uint32_t offset = std::min(GetEndOffset(run.range), GetEndOffset(range));
  return {range.object, offset, GetEndOffset(range) - offset};
}

struct BlockRange {
  ObjectId object;
  uint32_t first_block;
  uint32_t block_count;
};

BlockRange GetBlockRange(const ObjectRange& range) {
  const uint32_t first_block = range.offset / kChecksumBlockBytes;
  return {range.object, first_block, static_cast<uint32_t>(CountBlocks(GetEndOffset(range)) - first_block)};
}

BlockRange GetBlockRange(const RunList& adjacent_runs) {
  const ObjectRange& first = adjacent_runs.front()->range;
  return GetBlockRange({first.object, first.offset, GetEndOffset(adjacent_runs.back()->range) - first.offset});
}

Status MakeShortObjectError(const ObjectRange& range) {
  return MakeError(ErrorCode::kOutOfRange, "object {} ends before offset {}", range.object, GetEndOffset(range));
}

// The bytes of `range`, without a copy. `blocks` start with the block of its first byte.
Result<BufferList> SliceBlocks(const Buffer& blocks, const ObjectRange& range) {
  const size_t begin = range.offset % kChecksumBlockBytes;
  const size_t end = begin + range.length;
  if (end > GetDecodedSize(blocks.size())) return MakeShortObjectError(range);
  BufferList data;
  for (size_t offset = begin; offset < end; offset = begin + data.size()) {
    const size_t block_number = offset / kChecksumBlockBytes + 1;
    data.Append(blocks.Slice(offset + block_number * sizeof(uint64_t),
                             std::min(end, block_number * kChecksumBlockBytes) - offset));
  }
  return data;
}

Task<> ReadAndCall(Task<Result<BufferList>> read, ReadCallback callback) { callback(co_await read); }

}  // namespace

struct PayloadClient::State {
  State(NodeContext context, PayloadOptions payload_options)
      : context(context),
        options(payload_options),
        cache(options.cache_bytes),
        health(context, options),
        reader(context, options, health),
        chooser(context, options, health),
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
      if (!new_runs.empty() && (!is_new || range.length == 0)) FetchRuns(std::exchange(new_runs, {}));
      runs.push_back(std::move(run));
    }
    return runs;
  }

  // `runs` are adjacent. The fetch outlives a cancelled reader, because others may wait for it.
  void FetchRuns(RunList runs) {
    local_source ? fetches.Spawn(FetchLocalRuns(std::move(runs))) : FetchRemoteRuns(std::move(runs));
  }

  Task<> FetchLocalRuns(RunList runs) {
    const auto [object, first_block, block_count] = GetBlockRange(runs);
    const Result<Buffer> blocks = co_await local_source(object, first_block, block_count);
    blocks.ok() ? CompleteRuns(runs, blocks) : FetchRemoteRuns(std::move(runs));
  }

  void FetchRemoteRuns(RunList runs) {
    const auto [object, first_block, block_count] = GetBlockRange(runs);
    reader.StartRead(object, first_block, block_count,
                     [this, runs = std::move(runs)](const Result<Buffer>& blocks) { CompleteRuns(runs, blocks); });
  }

  // No run overlaps `range`.
  void FetchShortRange(const ObjectRange& range, ReadCallback callback) {
    ++miss_count;
    std::shared_ptr<BlockCache::Run> run = cache.Admit(range) ? cache.FindOrReserve(range).first : nullptr;
    const auto [object, first_block, block_count] = GetBlockRange(range);
    reader.StartRead(
        object, first_block, block_count,
        [this, range, run = std::move(run), callback = std::move(callback)](Result<Buffer> blocks) mutable {
          if (run != nullptr) CompleteRuns({run}, blocks);
          callback(blocks.ok() ? SliceBlocks(*blocks, range) : blocks.status());
        });
  }

  void CompleteRuns(const RunList& runs, const Result<Buffer>& blocks) {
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
  GroupChooser chooser;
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

Result<PlacementChoice> PayloadClient::ChoosePlacement(size_t object_bytes, Coding coding) {
  return state_->chooser.ChoosePlacement(object_bytes, coding);
}

Task<Status> PayloadClient::PutObject(ObjectId object, BufferList data, PutOptions options) {
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<Buffer> member_blocks, EncodeForMembers(object, std::move(data)));
  co_return co_await state_->writer.Put(object, std::move(member_blocks), options);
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
    if (rest.offset - run->range.offset > run->data->size()) co_return MakeShortObjectError(range);
    result.Append(run->data->Slice(range.offset - run->range.offset, rest.offset - range.offset));
    range = rest;
  }
  co_return result;
}

void PayloadClient::StartRead(ObjectRange range, ReadCallback callback) {
  if (range.length > 0 && range.length < BlockCache::kMinStreamedRunBytes && ValidateObjectRange(range).ok()) {
    const BlockCache::Run* run = state_->cache.Find(range);
    if (run == nullptr && !state_->local_source) return state_->FetchShortRange(range, std::move(callback));
    if (run != nullptr && !run->is_pending && run->range.offset <= range.offset &&
        GetEndOffset(range) - run->range.offset <= run->data->size()) {
      ++state_->hit_count;
      return callback(BufferList(run->data->Slice(range.offset - run->range.offset, range.length)));
    }
  }
  state_->fetches.Spawn(ReadAndCall(ReadRange(range), std::move(callback)));
}

Task<Status> PayloadClient::DeleteObjects(std::vector<ObjectId> objects) {
  std::map<NodeId, std::vector<ObjectId>> objects_by_store;
  for (const ObjectId& object : objects) {
    const PlacementGroup* group = FindPlacementGroup(state_->context.cluster.topology(), object.placement.group());
    if (group == nullptr) {
      co_return MakeError(ErrorCode::kUnavailable, "placement group {} is unknown", object.placement.group());
    }
    for (const NodeId store : ListHolders(*group)) {
      objects_by_store[store].push_back(GetStoredId(object, GetMemberIndex(*group, store)));
    }
  }
  std::vector<Task<Status>> deletions;
  for (const auto& [store, store_objects] : objects_by_store) {
    deletions.push_back(state_->DeleteCopies(store, store_objects));
  }
  co_await RunAll(std::move(deletions));
  co_return Status();
}

}  // namespace rowan
