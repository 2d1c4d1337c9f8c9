#include "volume/periodic_scanner.h"

#include <algorithm>
#include <cmath>

namespace rowan::volume {
namespace {

// A volume with this many commits between two regular passes is busy: much of its live data is about to die.
constexpr uint64_t kMinBusyCommitCount = 20'000;
constexpr double kMinBusyUtilization = 0.5;
// A pass sweeps this many chunks and extents, and one more for each kGarbageBytesPerSweptRecord of new garbage.
constexpr size_t kMinSweepBudget = 16384;
constexpr int64_t kGarbageBytesPerSweptRecord = 1024;
constexpr RecordKey kFirstChunkKey{RecordKind::kChunk};
constexpr RecordKey kEndChunkKey{RecordKind::kChunk, InodeId(kMaxInteger)};

// A slice is rewritten once it takes this many times the space that it would take afterwards: 3 while the stores have
// ample space, 2 at kLazyStoreFill, 1.1 at kEagerStoreFill, and at least 1.05.
double GetMaxSpaceRatio(double store_fill) {
  return 1 + std::clamp(std::pow(0.1, (store_fill - kLazyStoreFill) / (kEagerStoreFill - kLazyStoreFill)), 0.05, 2.0);
}

// The readable extents of one slice. An extent is *covered* if a snapshot may hold its object.
struct Slice {
  void AddChunk(VolumeMap& map, uint64_t index, const Chunk& chunk);
  // The space of the uncovered extents, with their share of their objects' garbage, over their space after a rewrite.
  // It assumes no better layout than the slice already has, so it is 1 after any rewrite.
  double GetSpaceRatio() const {
    if (uncovered_extents.empty()) return 1;
    return (physical_bytes / min_overhead + forwarded_bytes) / static_cast<double>(SumLengths(uncovered_extents));
  }

  size_t extent_count = 0;
  std::vector<Extent> uncovered_extents;
  // The extents of sparse objects.
  std::vector<Extent> sparse_uncovered_extents;
  Version version;
  bool has_fragmented_chunk = false;
  double physical_bytes = 0;
  double forwarded_bytes = 0;  // Of recoded objects, whose id does not tell their layout.
  double min_overhead = GetStorageOverhead(1);
};

void Slice::AddChunk(VolumeMap& map, uint64_t index, const Chunk& chunk) {
  const size_t previous_count = uncovered_extents.size();
  for (const ChunkExtent& chunk_extent : chunk.extents) {
    const Extent extent{index * kChunkBytes + chunk_extent.offset, chunk_extent.GetSource(map.volume())};
    const Cached<ObjectRecord>& object = map.objects().Load(extent.source.object);
    // After a miss the loop only collects further misses.
    if (map.store().HasMissed()) continue;
    ++extent_count;
    const double utilization = GetUtilization(object.value);
    if (map.history().IsCovered(object.stamp)) continue;
    uncovered_extents.push_back(extent);
    if (utilization < kMinObjectUtilization) sparse_uncovered_extents.push_back(extent);
    if (object->role == ObjectRole::kForwarded) {
      forwarded_bytes += extent.source.length / utilization;
    } else {
      const double overhead = GetStorageOverhead(std::max(extent.source.object.placement.data_fragment_count(), 1U));
      physical_bytes += overhead * extent.source.length / utilization;
      min_overhead = std::min(min_overhead, overhead);
    }
  }
  version = std::max(version, chunk.version);
  has_fragmented_chunk |=
      CountMergeableExtents(std::span(uncovered_extents).subspan(previous_count)) >= kMaxUnfragmentedExtents;
}

}  // namespace

std::optional<std::vector<CompactionCandidate>> PeriodicScanner::FindCandidates(LiveVolumes& volumes,
                                                                                CompactionPolicy policy) {
  policy_ = policy;
  while (pass_.IsFinished()) {
    const auto next = current_volume_ ? volumes.upper_bound(*current_volume_) : volumes.begin();
    if (next == volumes.end()) {
      current_volume_.reset();
      return std::nullopt;
    }
    current_volume_ = next->first;
    BeginPass(next->second);
  }
  LiveVolume& volume = volumes.at(*current_volume_);
  std::vector<CompactionCandidate> candidates;
  // A miss voids the whole call, so it ends with the first step that has a result.
  for (size_t work_count = 0;
       candidates.empty() && work_count < page_record_count_ && !pass_.IsFinished() && !volume.store().HasMissed();) {
    work_count += AdvancePass(volume, candidates);
  }
  return candidates;
}

void PeriodicScanner::ForgetVolume(VolumeId volume) {
  states_.erase(volume);
  if (current_volume_ == volume) pass_ = {};
}

void PeriodicScanner::BeginPass(LiveVolume& volume) {
  const VolumeHeader& header = volume.header;
  VolumeState& state = states_[volume.map.volume()];
  pass_ = {.is_busy = true};
  if (policy_.is_regular_pass) {
    state.previous_version = std::exchange(state.version, header.version);
    pass_.is_busy = state.version - state.previous_version >= kMinBusyCommitCount;
  }
  const bool is_lazy = policy_.store_fill <= kLazyStoreFill;
  if (is_lazy &&
      (pass_.is_busy ? IsProvenCompact(header, kMinBusyUtilization)
                     : IsProvenCompact(header, kMinVolumeUtilization) && header.fragmented_chunk_count == 0)) {
    return;
  }
  const auto take_regions = [&](RegionSet& regions) {
    state.needs_sweep |= regions.IsFull();
    pass_.regions.insert(regions.begin(), regions.end());
    regions = {};
  };
  take_regions(volume.compaction_hints.changed_regions);
  if (!policy_.is_regular_pass) return;
  if (!pass_.is_busy || !is_lazy) take_regions(state.deferred_regions);
  PlanSweep(volume, state);
}

void PeriodicScanner::PlanSweep(LiveVolume& volume, VolumeState& state) {
  const int64_t growth_bytes = volume.map.objects().garbage_growth_bytes();
  const int64_t new_bytes =
      std::max<int64_t>(growth_bytes - std::exchange(state.garbage_growth_bytes, growth_bytes), 0);
  // Deleting the newest snapshot uncovers objects, even if it changes no reference count.
  const Version newest_snapshot = volume.map.history().GetNewestSnapshot();
  state.needs_sweep |= newest_snapshot < std::exchange(state.newest_snapshot, newest_snapshot) || new_bytes > 0;
  if (!state.sweep_cursor && std::exchange(state.needs_sweep, false)) state.sweep_cursor = kFirstChunkKey;
  if (state.sweep_cursor) pass_.sweep_budget = kMinSweepBudget + new_bytes / kGarbageBytesPerSweptRecord;
}

size_t PeriodicScanner::AdvancePass(LiveVolume& volume, std::vector<CompactionCandidate>& candidates) {
  VolumeState& state = states_[volume.map.volume()];
  Step step;
  const bool is_sweeping = pass_.regions.empty();
  if (is_sweeping) {
    ExamineChunks(volume, *state.sweep_cursor, kEndChunkKey, step);
  } else {
    const auto [inode, index] = *pass_.regions.begin();
    ExamineChunks(volume, {RecordKind::kChunk, inode, index}, {RecordKind::kChunk, inode, index + kChunksPerRegion},
                  step);
  }
  if (volume.store().HasMissed()) return step.work_count;
  if (is_sweeping) {
    state.sweep_cursor = step.next_key;
    pass_.sweep_budget -= step.next_key ? std::min(pass_.sweep_budget, step.work_count) : pass_.sweep_budget;
  } else {
    pass_.examined_regions.insert(pass_.regions.extract(pass_.regions.begin()));
  }
  candidates = std::move(step.candidates);
  return step.work_count;
}

void PeriodicScanner::ExamineChunks(LiveVolume& volume, const RecordKey& begin, const RecordKey& end, Step& step) {
  std::vector<RecordKey> keys;
  volume.store().Scan(volume.MakeKey(VolumeTable::kLive, begin), volume.MakeKey(VolumeTable::kLive, end),
                      [&](std::string_view key, std::string_view /*value*/) {
                        keys.push_back(KeyReader::SkipVolumePrefix(key).ReadRecordKey());
                        return keys.size() <= kChunksPerRegion;
                      });
  step.work_count += keys.size();
  for (auto first = keys.begin(); first != keys.end();) {
    const auto last = std::find_if(first, keys.end(), [&](const RecordKey& key) {
      return key.inode != first->inode || key.index / kChunksPerSlice != first->index / kChunksPerSlice;
    });
    if (last == keys.end() && keys.size() > kChunksPerRegion) {
      step.next_key = *first;  // The slice may have further chunks.
    } else if (!pass_.examined_regions.contains({first->inode, first->index - first->index % kChunksPerRegion})) {
      ExamineSlice(volume, {first, last}, step);
    }
    first = last;
  }
}

void PeriodicScanner::ExamineSlice(LiveVolume& volume, std::span<const RecordKey> keys, Step& step) {
  const InodeId inode = keys.front().inode;
  const uint64_t index = keys.front().index;
  const Inode& file = volume.map.Load<Inode>(inode).value;
  if (file.is_freed) return;
  Slice slice;
  for (const RecordKey& key : keys) {
    const Chunk& chunk = volume.map.Load<Chunk>(inode, key.index).value;
    if (!file.IsChunkRemoved(key.index, chunk)) slice.AddChunk(volume.map, key.index, chunk);
  }
  if (volume.store().HasMissed()) return;
  step.work_count += slice.extent_count;

  const auto select_extents = [&](const std::vector<Extent>& extents) {
    // Starting a new candidate keeps the slice in one object.
    std::vector<CompactionCandidate> candidates;
    for (const Extent& extent : extents) AddExtent(candidates, inode, extent);
    std::ranges::move(candidates, std::back_inserter(step.candidates));
  };
  VolumeState& state = states_[volume.map.volume()];
  // A slice that is still being written would only fragment again.
  const bool is_idle = slice.version <= state.previous_version;
  const bool is_wasteful = slice.GetSpaceRatio() >= GetMaxSpaceRatio(policy_.store_fill);
  if (is_wasteful || slice.has_fragmented_chunk || !slice.sparse_uncovered_extents.empty()) {
    state.deferred_regions.Add(inode, index);
  }
  if (is_wasteful || (slice.has_fragmented_chunk && is_idle && !pass_.is_busy)) {
    select_extents(slice.uncovered_extents);
  } else if (!pass_.is_busy) {
    select_extents(slice.sparse_uncovered_extents);
  }
}

}  // namespace rowan::volume
