#include "store/scrubber.h"

namespace rowan {
namespace {

constexpr size_t kPageSize = 256;
// What a read costs besides its bytes.
constexpr uint64_t kReadOverheadBytes = 16 * kKiB;
constexpr Duration kMinSleep = 50ms;

// Scrubs the objects that follow `cursor`.
Task<> ScrubObjects(const StoreContext& context, ObjectRepairer& repairer, ObjectId cursor) {
  Duration accumulated_delay{};
  while (true) {
    const Result<std::vector<StoredObject>> objects = context.log.ListObjects(cursor, kPageSize);
    if (!objects.ok()) {
      co_await context.runtime.Sleep(1s);
      continue;
    }
    if (objects->empty()) co_return;
    for (const auto& [object, size] : *objects) {
      std::ignore = co_await repairer.ReadBlocks(object, 0, kMaxObjectBlocks);
      accumulated_delay += Duration(1s) * (kReadOverheadBytes + size) / context.options.scrub_bytes_per_second;
      if (accumulated_delay >= kMinSleep) co_await context.runtime.Sleep(std::exchange(accumulated_delay, {}));
    }
    context.runtime.metrics().GetValue("store_scrubbed_objects_total") += objects->size();
    cursor = objects->back().object;
  }
}

}  // namespace

Task<> ScrubPeriodically(const StoreContext& context, ObjectRepairer& repairer) {
  const Duration interval = context.options.scrub_interval;
  co_await context.runtime.Sleep(interval / 20 + context.runtime.GetRandomDuration(interval / 20));
  // A pass may take longer than the store runs, so each start first scrubs from a random group to the last.
  const uint64_t group_count = context.cluster.topology().placement_groups.size();
  co_await ScrubObjects(context, repairer,
                        {.placement = PlacementGroupId(1 + context.runtime.GetRandomBelow(group_count))});
  while (true) {
    co_await ScrubObjects(context, repairer, {});
    co_await context.runtime.Sleep(interval);
  }
}

}  // namespace rowan
