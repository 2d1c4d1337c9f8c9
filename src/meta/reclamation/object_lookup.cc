#include "meta/reclamation/object_lookup.h"

#include "store_client/object_inspector.h"
#include "store_client/payload_client.h"

namespace rowan {
namespace {

// Bounds the wait for the record cache of a busy shard to become clean.
constexpr int kMaxPartialFlushes = 1024;

}  // namespace

Task<Result<std::vector<ObjectUsage>>> FindObjects(Shard& shard, std::span<const ObjectRange> objects) {
  constexpr size_t kObjectsPerStep = 512;
  std::vector<ObjectUsage> usages;
  while (!objects.empty()) {
    const std::span<const ObjectRange> part = objects.first(std::min(objects.size(), kObjectsPerStep));
    objects = objects.subspan(part.size());
    const auto find_part = [part](ShardState& state) {
      std::vector<ObjectUsage> found;
      for (const ObjectRange& range : part) {
        if (const std::optional<ObjectUsage> usage = state.garbage().FindObject(range.object)) found.push_back(*usage);
      }
      return found;
    };
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> found, co_await shard.RunScan(find_part));
    usages.insert(usages.end(), found.begin(), found.end());
  }
  co_return usages;
}

Task<std::vector<ObjectRange>> ListReadableObjects(NodeContext context, Shard& shard,
                                                   std::span<const ObjectRange> objects) {
  const Result<std::vector<ObjectUsage>> usages = co_await FindObjects(shard, objects);
  if (!usages.ok()) co_return {};
  std::vector<Inspection> inspections;
  std::vector<std::pair<ObjectRange, size_t>> inspection_indexes;
  for (const ObjectUsage& usage : *usages) {
    // The objects of one target are adjacent in a batch.
    if (!usage.forward || inspections.empty() || inspections.back().usage.object != usage.forward->object) {
      const std::optional<ObjectUsage> backing =
          usage.forward ? shard.state().garbage().FindObject(usage.forward->object) : usage;
      if (!backing) continue;
      inspections.push_back({*backing});
    }
    inspection_indexes.emplace_back(ObjectRange{usage.object, 0, usage.size}, inspections.size() - 1);
  }
  ObjectInspector inspector(context.rpc_client, /*verifies_checksums=*/true, PayloadOptions::kSilenceTimeout);
  co_await inspector.InspectObjects(context.cluster.topology(), inspections);
  std::vector<ObjectRange> readable_objects;
  for (const auto& [object, index] : inspection_indexes) {
    if (inspections[index].IsReadable()) readable_objects.push_back(object);
  }
  co_return readable_objects;
}

Task<> FlushCachesGradually(Runtime& runtime, Shard& shard) {
  for (int count = 0; count < kMaxPartialFlushes && shard.state().FlushCachesPartly(); ++count) {
    co_await runtime.Yield();
  }
}

}  // namespace rowan
