#include "store/object_fetcher.h"

#include "payload/erasure_code.h"
#include "store/object_salvage.h"

namespace rowan {
namespace {

// In the order in which they are asked: live stores first, and among them those that have `target` itself.
std::vector<ObjectSource> ListSources(const StoreContext& context, const ObjectId& target,
                                      const std::optional<ObjectSource>& first_source) {
  const PlacementGroup& group = *context.FindGroup(target.placement.group());
  StoreList holders = ListHolders(group);
  // Spreads the reads of a rebuild over all members. An emptied group has none.
  if (!holders.empty()) std::ranges::rotate(holders, holders.begin() + target.sequence % holders.size());
  std::vector<ObjectSource> sources;
  if (first_source) sources.push_back(*first_source);
  for (const NodeId store : holders) {
    if (store == context.GetSelf() || FindStore(context.cluster.topology(), store) == nullptr) continue;
    const ObjectId object = GetStoredId(target, GetMemberIndex(group, store));
    if (!first_source || store != first_source->store || object != first_source->object) {
      sources.push_back({store, object});
    }
  }
  std::ranges::sort(sources, {}, [&](const ObjectSource& source) {
    const bool has_answered = first_source && source.store == first_source->store;
    return std::tuple(!has_answered && !context.IsLive(source.store), source.object != target, !has_answered);
  });
  return sources;
}

}  // namespace

Task<Result<Buffer>> FetchObject(const StoreContext& context, ObjectId target, std::optional<ObjectSource> source) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> local_sizes, co_await context.log.GetObjectSizes({target}));
  const PlacementGroup& group = *context.FindGroup(target.placement.group());
  const Epoch epoch = group.epoch;
  const size_t required_count = group.data_fragment_count;
  const std::vector<ObjectSource> sources = ListSources(context, target, source);
  std::vector<FragmentRows> fragments;
  Status error = MakeError(ErrorCode::kCorrupt, "the other stores have too little of object {} intact", target);
  bool has_damaged_source = local_sizes.front() > 0;
  for (auto next = sources.begin(); next != sources.end();) {
    const size_t read_count = next->object == target ? 1 : required_count - fragments.size();
    std::vector<Task<Result<Buffer>>> reads;
    for (auto asked = next; asked != sources.end() && reads.size() < read_count; ++asked) {
      reads.push_back(context.ReadForRepair(asked->store, {asked->object, epoch, 0, kMaxObjectBlocks}));
    }
    for (Result<Buffer>& blocks : co_await RunAll(std::move(reads))) {
      const auto& [store, object] = *next++;
      if (blocks.ok() && object == target) co_return std::move(blocks);
      if (blocks.ok()) blocks = ExtractRows(object, {0, object.placement.fragment_block_count()}, *blocks);
      if (!blocks.ok()) {
        has_damaged_source |= IsDamage(blocks.code());
        // A source that no longer has what it listed may have lost its disk, so its list is not to be relied on.
        const bool is_final = blocks.code() == ErrorCode::kCorrupt ||
                              (blocks.code() == ErrorCode::kNotFound && !(source && store == source->store));
        if (!is_final) error = blocks.status();
      } else if (const uint32_t index = object.placement.fragment_index();
                 std::ranges::count(fragments, index, &FragmentRows::fragment_index) == 0) {
        fragments.push_back({index, *std::move(blocks)});
      }
    }
    if (fragments.size() == required_count) {
      ++context.runtime.metrics().GetValue("store_rebuilt_fragments_total");
      co_return RebuildFragment(target, fragments);
    }
  }
  if (has_damaged_source) {
    if (Result<Buffer> blocks = co_await SalvageObject(context, target, sources);
        blocks.code() != ErrorCode::kCorrupt) {
      co_return blocks;
    }
  }
  co_return error;
}

}  // namespace rowan
