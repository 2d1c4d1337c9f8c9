#include "volume/map/difference_page_cache.h"

namespace rowan {
namespace {

// About 150,000 files, by which one site may lag behind another.
constexpr size_t kCapacityBytes = 64 * kMiB;

size_t EstimateBytes(const DifferencePage& page) {
  size_t byte_count = kKiB;
  for (const RecordChange& change : page.changes) {
    byte_count += sizeof(change) + change.key.size() + (change.value ? change.value->size() : 0);
  }
  return byte_count;
}

}  // namespace

DifferencePageCache::DifferencePageCache(Runtime& runtime) : runtime_(runtime), pages_(kCapacityBytes) {}

DifferencePageCache::~DifferencePageCache() {
  for (const auto& [key, page] : pending_pages_) page.Set(MakeError(ErrorCode::kUnavailable, "the map was closed"));
}

Task<Result<DifferencePage>> DifferencePageCache::GetPage(std::string key, const PageReader& read) {
  if (const Entry* entry = pages_.Find(key); entry != nullptr && runtime_.Now() < entry->expiry_time) {
    return entry->page.Get();
  }
  const auto [pending, is_new] = pending_pages_.try_emplace(key);
  Task<Result<DifferencePage>> page = pending->second.Get();
  if (is_new) reads_.Spawn(RunRead(std::move(key), read()));
  return page;
}

Task<> DifferencePageCache::RunRead(std::string key, Task<Result<DifferencePage>> read) {
  Result<DifferencePage> result = co_await read;
  const PageFuture page = pending_pages_.extract(key).mapped();
  if (result.ok()) {
    const TimePoint expiry_time = runtime_.Now() + kLifetime;
    pages_.Insert(key, {page, expiry_time}, EstimateBytes(*result));
    idle_timer_.emplace(runtime_, expiry_time, [this] { pages_.Clear(); });
  }
  page.Set(std::move(result));
}

}  // namespace rowan
