#include "store/object_salvage.h"

#include "payload/erasure_code.h"

namespace rowan {
namespace {

// The rows of a copy are its blocks, and those beyond its end are empty.
Task<Result<Buffer>> ReadRows(const StoreContext& context, ObjectSource source, IndexRange rows) {
  const ObjectId& object = source.object;
  const IndexRange range = object.placement.is_coded() ? GetStoredBlocks(object, rows) : rows;
  const ReadBlocksRequest request{object, context.FindGroup(object.placement.group())->epoch, range.first, range.count};
  Result<Buffer> blocks =
      co_await (source.store == context.GetSelf() ? context.log.ReadBlocks(object, range.first, range.count)
                                                  : context.ReadForRepair(source.store, request));
  if (object.placement.is_coded()) {
    co_return blocks.ok() ? ExtractRows(object, rows, *blocks) : blocks;
  }
  if (blocks.code() == ErrorCode::kOutOfRange) {
    co_return Buffer();
  }
  co_return blocks;
}

// Appends `rows` to each of `data_fragments`, of which a copied object has one. Bisects a range that too few have
// intact.
Task<Status> AppendRows(const StoreContext& context, ObjectId target, std::span<const ObjectSource> sources,
                        IndexRange rows, std::vector<BufferList>& data_fragments) {
  std::vector<FragmentRows> intact_rows;
  std::vector<ObjectSource> usable_sources;
  Status error = MakeError(ErrorCode::kCorrupt, "too few stores have row {} of object {} intact", rows.first, target);
  for (const ObjectSource& source : sources) {
    const uint32_t index = target.placement.is_coded() ? source.object.placement.fragment_index() : 0;
    Result<Buffer> bytes = co_await ReadRows(context, source, rows);
    if (bytes.ok() || IsDamage(bytes.code())) {
      usable_sources.push_back(source);
    }
    if (bytes.ok() && std::ranges::count(intact_rows, index, &FragmentRows::fragment_index) == 0) {
      intact_rows.push_back({index, *std::move(bytes)});
    } else if (!bytes.ok() && bytes.code() != ErrorCode::kCorrupt && bytes.code() != ErrorCode::kNotFound) {
      error = bytes.status();
    }
    if (intact_rows.size() < data_fragments.size()) {
      continue;
    }
    for (uint32_t data_index = 0; data_index < data_fragments.size(); ++data_index) {
      ROWAN_CO_ASSIGN_OR_RETURN(Buffer blocks, target.placement.is_coded()
                                                   ? DecodeRows(target, {data_index, rows}, intact_rows)
                                                   : intact_rows.front().bytes);
      data_fragments[data_index].Append(std::move(blocks));
    }
    co_return Status();
  }
  if (rows.count == 1 || usable_sources.size() < data_fragments.size()) {
    co_return error;
  }
  const uint32_t half_count = rows.count / 2;
  for (const IndexRange half :
       {IndexRange{rows.first, half_count}, {rows.first + half_count, rows.count - half_count}}) {
    if (const Status status = co_await AppendRows(context, target, usable_sources, half, data_fragments);
        !status.ok()) {
      // A source that has not answered may have the row.
      co_return error.code == ErrorCode::kCorrupt ? status : error;
    }
  }
  co_return Status();
}

}  // namespace

Task<Result<Buffer>> SalvageObject(const StoreContext& context, ObjectId target, std::vector<ObjectSource> sources) {
  const Placement placement = target.placement;
  sources.push_back({context.GetSelf(), target});
  std::vector<BufferList> data_fragments(std::max(placement.data_fragment_count(), 1U));
  const IndexRange rows{0, placement.is_coded() ? placement.fragment_block_count() : kMaxObjectBlocks};
  ROWAN_CO_RETURN_IF_ERROR(co_await AppendRows(context, target, sources, rows, data_fragments));
  std::vector<FragmentRows> fragments;
  for (uint32_t index = 0; index < data_fragments.size(); ++index) {
    fragments.push_back({index, data_fragments[index].Flatten()});
  }
  co_return placement.is_coded() ? RebuildFragment(target, fragments) : fragments.front().bytes;
}

}  // namespace rowan
