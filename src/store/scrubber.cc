#include "store/scrubber.h"

namespace rowan {
namespace {

constexpr size_t kPageSize = 256;
// What a read costs besides its bytes.
constexpr uint64_t kReadOverheadBytes = 16 * kKiB;
constexpr Duration kMinSleep = 50ms;
constexpr uint64_t kMinBytesPerSecond = 16 * kMiB;
constexpr Duration kMaxPassDuration = 7 * 24h;
constexpr int kMinPausePerReadDuration = 3;

// Scrubs the objects that follow `cursor`.
Task<> ScrubObjects(const StoreContext& context, ObjectRepairer& repairer, ObjectId cursor) {
  Duration accumulated_delay{};
  while (true) {
    const Result<std::vector<StoredObject>> objects = co_await context.log.ListObjects(cursor, kPageSize);
    if (!objects.ok()) {
      co_await context.runtime.Sleep(1s);
      continue;
    }
    if (objects->empty()) co_return;
    for (const auto& [object, size] : *objects) {
      const auto read_object = [&]() -> Task<Result<Buffer>> {
        const TimePoint start_time = context.runtime.Now();
        Result<Buffer> blocks = co_await repairer.ReadBlocks(object, 0, kMaxObjectBlocks);
        accumulated_delay += ComputeScrubDelay(context.options, context.log.GetUsage().live_bytes, size,
                                               context.runtime.Now() - start_time);
        co_return blocks;
      };
      std::ignore = co_await context.reads.RunBackgroundRead(BackgroundPriority::kScrub, read_object());
      if (accumulated_delay >= kMinSleep) co_await context.runtime.Sleep(std::exchange(accumulated_delay, {}));
    }
    context.runtime.metrics().GetValue("store_scrubbed_objects_total") += objects->size();
    cursor = objects->back().object;
  }
}

}  // namespace

Duration ComputeScrubDelay(const StoreOptions& options, uint64_t live_bytes, uint64_t object_bytes,
                           Duration read_duration) {
  const auto get_duration = [](uint64_t bytes, uint64_t bytes_per_second) {
    return Duration(Duration(1s) * bytes / bytes_per_second);
  };
  if (options.scrub_bytes_per_second != 0) {
    return get_duration(kReadOverheadBytes + object_bytes, options.scrub_bytes_per_second);
  }
  const Duration interval = std::min(get_duration(kReadOverheadBytes + object_bytes, kMinBytesPerSecond),
                                     get_duration(object_bytes, 1 + live_bytes / (kMaxPassDuration / 1s)));
  return std::max(interval - read_duration, kMinPausePerReadDuration * read_duration);
}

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
