#include "client/release/release_prefetcher.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace rowan {
namespace {

constexpr size_t kMaxFileStateCount = 8192;
constexpr size_t kMaxHistoryLength = 4096;
constexpr uint64_t kSmallFileBytes = 128 * kKiB;
constexpr uint64_t kMinStreamBytes = 512 * kKiB;
constexpr uint64_t kMaxAheadBytes = 16 * kMiB;
// A first miss risks this fraction of the earned credit, so guesses shrink as they fail, and grow again as they
// succeed.
constexpr uint64_t kGuessesPerCredit = 48;
constexpr uint32_t kMaxGuessDoublings = 4;
constexpr uint32_t kMinRegionMissCount = 11;
// Each miss in a directory after the first pays for this much of its small files if that covers all of them, and
// otherwise for this much of the nearest.
constexpr uint64_t kDirectoryBytesPerMiss = 384 * kKiB;
constexpr uint64_t kNearestSiblingBytesPerMiss = 32 * kKiB;
constexpr size_t kMaxSiblingCount = 128;
// The siblings of a large file are fetched once this many files of their directory have had a miss.
constexpr uint32_t kMinDirectoryMissCount = 3;
// A round trip to a saturated server costs about as much as this many bytes. Once the misses of a directory's small
// files have cost as much as all of them would, the rest does not wait for spare capacity.
constexpr uint64_t kMissCostBytes = 64 * kKiB;
constexpr size_t kMaxResolutionCount = 8;
constexpr Duration kMinAdviceInterval = 25ms;
constexpr Duration kMaxAdviceInterval = 3s;

// A renderer's tiles are clustered, so a second miss in a block predicts more. Under uniformly random reads it does
// not: the credit then falls, and the rest of it is kept for whole regions.
uint32_t GetMinBlockMissCount(uint64_t credit_bytes) {
  const uint64_t percent = 100 * credit_bytes / ReleaseContent::kInitialCreditBytes;
  if (percent >= 80) return 2;
  return percent >= 65 ? 3 : 5;
}

}  // namespace

ReleasePrefetcher::ReleasePrefetcher(ServerPool& sites, std::string channel, ReleaseContent& content,
                                     DirectoryCache& directories)
    : sites_(sites),
      runtime_(sites.runtime()),
      content_(content),
      directories_(directories),
      files_(kMaxFileStateCount),
      region_miss_counts_(kMaxFileStateCount),
      directory_miss_counts_(kMaxFileStateCount),
      next_request_{std::move(channel), SessionId(runtime_.GetRandom())} {
  content_.EnableGapFilling();
}

void ReleasePrefetcher::RecordRead(const ReleasedFile& file, InodeId directory, ByteRange range) {
  FileState& state = GetFileState(file, directory);
  if (!content_.Contains(file, range)) {
    if (state.miss_count == 0) PrefetchSiblings(file, directory);
    if (const uint64_t length = GetGuessBytes(state.miss_count++); length >= kDenseBlockBytes) {
      // Files are read forwards more often than backwards, and the later call has priority.
      const uint64_t preceding_bytes = range.offset % length;
      content_.Prefetch(file, {range.offset - preceding_bytes, preceding_bytes}, PrefetchKind::kNeighbor);
      content_.Prefetch(file, {range.offset, length - preceding_bytes}, PrefetchKind::kNeighbor);
    }
    PrefetchDensePart(file, range.offset);
    // The site would rank regions that it refuses, or that this host cannot fetch.
    next_request_.requests_regions = !content_.AreSitesBusy() && content_.HasCredit(PrefetchKind::kBackground);
    if (next_request_.requests_regions) missed_.NotifyAll();
  }

  const bool continues_stream = range.offset == state.stream.offset + state.stream.length;
  state.stream = continues_stream ? ByteRange{state.stream.offset, state.stream.length + range.length} : range;
  if (continues_stream && state.stream.length >= kMinStreamBytes) {
    content_.Prefetch(file, {range.offset + range.length, std::min(state.stream.length, kMaxAheadBytes)},
                      PrefetchKind::kStream);
  }

  const View view = file.reader->view();
  if (std::shared_ptr<ViewReader>& reader = readers_[view.volume]; !reader || reader->view() < view) {
    // It is a reader of its own, because the mount takes a release for used while a reader of its tree exists.
    reader = std::make_shared<ViewReader>(sites_, view);
    resolutions_.Spawn(PrefetchRegions({history_.begin(), history_.end()}));
  }
  if (state.name.empty()) return;
  for (uint64_t index = range.offset / kFileRegionBytes; index * kFileRegionBytes < range.offset + range.length;
       ++index) {
    if (known_regions_.emplace(file.content, index).second) {
      RecordUse({{view.volume, directory, state.name, index}, file.content});
    }
  }
}

ReleasePrefetcher::FileState& ReleasePrefetcher::GetFileState(const ReleasedFile& file, InodeId directory) {
  if (FileState* state = files_.Find(file.content)) return *state;
  const std::span<const DirectoryEntry> entries = directories_.FindEntries(file.reader->view(), directory);
  const auto entry =
      std::ranges::find(entries, file.content.inode, [](const auto& listed) { return listed.attributes.inode; });
  return files_.Insert(file.content, {.name = entry != entries.end() ? entry->name : ""});
}

uint64_t ReleasePrefetcher::GetGuessBytes(uint32_t miss_count) const {
  const uint64_t earned_bytes =
      std::max(content_.credit_bytes(), ReleaseContent::kInitialCreditBytes) - ReleaseContent::kInitialCreditBytes;
  const uint64_t bytes = earned_bytes / kGuessesPerCredit << std::min(miss_count, kMaxGuessDoublings);
  return std::bit_floor(std::min(bytes, kMaxAheadBytes));
}

void ReleasePrefetcher::PrefetchDensePart(const ReleasedFile& file, uint64_t miss_offset) {
  const uint64_t region_offset = miss_offset - miss_offset % kDenseRegionBytes;
  MissCounts* counts = region_miss_counts_.Find({file.content, region_offset});
  if (counts == nullptr) counts = &region_miss_counts_.Insert({file.content, region_offset}, {});
  const uint32_t block_miss_count = ++(*counts)[(miss_offset - region_offset) / kDenseBlockBytes];
  if (std::accumulate(counts->begin(), counts->end(), 0U) >= kMinRegionMissCount) {
    content_.Prefetch(file, {region_offset, kDenseRegionBytes}, PrefetchKind::kNeighbor);
  }
  if (block_miss_count >= GetMinBlockMissCount(content_.credit_bytes())) {
    content_.Prefetch(file, {miss_offset - miss_offset % kDenseBlockBytes, kDenseBlockBytes}, PrefetchKind::kNeighbor);
  }
}

// Inode numbers follow the order of creation, and files that were written together tend to be read together.
void ReleasePrefetcher::PrefetchSiblings(const ReleasedFile& file, InodeId directory) {
  const bool is_small = file.size <= kSmallFileBytes;
  const std::pair key(file.content.volume, directory);
  const uint32_t* previous_count = directory_miss_counts_.Find(key);
  const uint32_t miss_count = directory_miss_counts_.Insert(key, previous_count != nullptr ? *previous_count + 1 : 1);
  if (!is_small && miss_count < kMinDirectoryMissCount) return;
  uint64_t max_bytes = GetGuessBytes(miss_count - 1);
  if (max_bytes == 0 && (!is_small || miss_count == 1)) return;

  std::vector<const Attributes*> siblings;
  uint64_t total_bytes = 0;
  for (const auto& [name, cookie, attributes] : directories_.FindEntries(file.reader->view(), directory)) {
    if (S_ISREG(attributes.mode) && (attributes.size <= kSmallFileBytes) == is_small &&
        (is_small || attributes.size <= max_bytes)) {
      siblings.push_back(&attributes);
      total_bytes += std::max<uint64_t>(attributes.size, kPageBytes);
    }
  }
  PrefetchKind kind = is_small ? PrefetchKind::kNeighbor : PrefetchKind::kBackground;
  if (is_small) {
    const bool is_dense = (miss_count - 1) * kDirectoryBytesPerMiss >= total_bytes;
    max_bytes += is_dense ? total_bytes : (miss_count - 1) * kNearestSiblingBytesPerMiss;
    if (content_.AreSitesBusy() && miss_count >= kMinDirectoryMissCount && miss_count * kMissCostBytes >= total_bytes) {
      kind = PrefetchKind::kStream;
    }
  }
  const auto nearest_end = siblings.begin() + std::min(siblings.size(), kMaxSiblingCount);
  std::ranges::partial_sort(siblings, nearest_end, {}, [&](const Attributes* sibling) {
    return std::abs(static_cast<int64_t>(sibling->inode.value() - file.content.inode.value()));
  });
  uint64_t bytes = 0;
  for (const Attributes* attributes : std::span(siblings.begin(), nearest_end)) {
    ReleasedFile sibling(file.reader, *attributes);
    if (sibling.content == file.content || content_.Contains(sibling, {0, attributes->size})) continue;
    if ((bytes += attributes->size) > max_bytes) break;
    content_.Prefetch(std::move(sibling), {0, attributes->size}, kind);
  }
}

void ReleasePrefetcher::RecordUse(RegionUse use) {
  if (next_request_.read_regions.size() < kMaxAdviceRegionCount) next_request_.read_regions.push_back(use.region);
  history_.push_back(std::move(use));
  if (history_.size() > kMaxHistoryLength) {
    known_regions_.erase({history_.front().content, history_.front().region.index});
    history_.pop_front();
  }
  if (advice_.size() == 0) advice_.Spawn(RunAdvice());
}

// The first miss after a quiet period asks at once, and the interval doubles while misses continue.
Task<> ReleasePrefetcher::RunAdvice() {
  Backoff backoff(runtime_, kMinAdviceInterval, kMaxAdviceInterval);
  while (true) {
    co_await RequestAdvice();
    co_await backoff.Wait();
    if (next_request_.requests_regions) continue;
    if (!co_await WaitUntil(runtime_, missed_, runtime_.GetDeadline(kMaxAdviceInterval))) backoff.Reset();
  }
}

Task<> ReleasePrefetcher::RequestAdvice() {
  const AdviseReadsRequest request = std::exchange(next_request_, {next_request_.channel, next_request_.session});
  Result<ReadAdvice> advice = co_await sites_.rpc_client().Call(sites_.current_address(), request, kMaxAdviceInterval);
  if (!advice.ok()) co_return;
  std::vector<RegionUse> uses;
  for (FileRegion& region : advice->regions) uses.push_back({std::move(region)});
  if (resolutions_.size() < kMaxResolutionCount) resolutions_.Spawn(PrefetchRegions(std::move(uses)));
  if (advice->newest_release && advice->newest_release->number > warmed_release_) {
    warmed_release_ = advice->newest_release->number;
    warming_.Cancel();
    warming_.Spawn(WarmRelease(*std::move(advice->newest_release)));
  }
}

auto ReleasePrefetcher::ResolveRegion(std::shared_ptr<ViewReader> reader, RegionUse use)
    -> Task<std::optional<std::pair<ReleasedFile, ByteRange>>> {
  const Result<Attributes> attributes = co_await directories_.Lookup(reader, use.region.directory, use.region.name);
  if (!attributes.ok() || !S_ISREG(attributes->mode) || use.region.index > attributes->size / kFileRegionBytes) {
    co_return std::nullopt;
  }
  ReleasedFile file(std::move(reader), *attributes);
  if (file.content == use.content || known_regions_.contains({file.content, use.region.index})) co_return std::nullopt;
  const uint64_t offset = use.region.index * kFileRegionBytes;
  co_return std::pair(std::move(file), ByteRange{offset, std::min(kFileRegionBytes, attributes->size - offset)});
}

Task<> ReleasePrefetcher::PrefetchRegions(std::vector<RegionUse> uses) {
  for (RegionUse& use : uses) {
    const auto reader = readers_.find(use.region.volume);
    if (reader == readers_.end()) continue;
    auto target = co_await ResolveRegion(reader->second, std::move(use));
    if (!target || content_.Contains(target->first, target->second)) continue;
    content_.Prefetch(std::move(target->first), target->second, PrefetchKind::kBackground);
  }
}

// One region at a time, because every host of the site does this while the site still serves its peers.
Task<> ReleasePrefetcher::WarmRelease(Release release) {
  for (const ReleasedVolume& volume : release.volumes) {
    const auto used = readers_.find(volume.view.volume);
    if (used == readers_.end() || used->second->view() == volume.view) continue;
    const auto reader = std::make_shared<ViewReader>(sites_, volume.view);
    for (RegionUse& use : std::vector(history_.rbegin(), history_.rend())) {
      if (use.region.volume != volume.view.volume) continue;
      const auto target = co_await ResolveRegion(reader, std::move(use));
      if (target && !(co_await content_.FetchToDisk(target->first, target->second)).ok()) co_return;
    }
  }
}

}  // namespace rowan
