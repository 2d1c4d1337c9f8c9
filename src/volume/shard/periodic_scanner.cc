#include "volume/shard/periodic_scanner.h"

#include <algorithm>
#include <cmath>

namespace rowan::volume {
namespace {

// A volume with this many commits between two regular passes is busy: much of its live data is about to die.
constexpr uint64_t kMinBusyCommitCount = 20'000;
constexpr double kMinBusyUtilization = 0.5;
// An object that a frozen snapshot holds is freed only with that snapshot. While the stores have ample space, it must
// be much sparser than others to be worth a copy.
constexpr double kMinLazyFrozenUtilization = 0.25;
// Above this fill of the stores, nothing is copied that does not free space at once, and new objects are not spared.
constexpr double kCriticalStoreFill = 0.95;
// A slice that was written in sequence, in parts of 128 KiB or more, is never rewritten for a stream.
constexpr size_t kMaxStreamedSliceExtents = 9;
// A pass sweeps this many chunks and extents, and one more for each kGarbageBytesPerSweptRecord of new garbage.
constexpr size_t kMinSweepBudget = 16384;
constexpr int64_t kGarbageBytesPerSweptRecord = 1024;
constexpr RecordKey kFirstChunkKey{RecordKind::kChunk};
constexpr RecordKey kEndChunkKey{RecordKind::kChunk, InodeId(kMaxInteger)};

// An object is emptied once it takes this many times the space that its live bytes would take after a rewrite: 3 up to
// kLazyStoreFill, 1.2 at kEagerStoreFill, and at least 1.03.
double GetMaxSpaceRatio(double store_fill) {
  const double urgency = (store_fill - kLazyStoreFill) / (kEagerStoreFill - kLazyStoreFill);
  return 1 + std::clamp(2 * std::pow(0.1, urgency), 0.03, 2.0);
}

}  // namespace

std::optional<std::vector<CompactionCandidate>> PeriodicScanner::FindCandidates(LiveVolumes& volumes,
                                                                                CompactionPolicy policy,
                                                                                const SealPoint& seal_point) {
  policy_ = policy;
  if (!current_volume_) previous_seal_point_ = std::exchange(seal_point_, seal_point);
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
  pass_ = {.is_busy = true, .reads_history = ShouldReadHistory(volume, state)};
  if (policy_.is_regular_pass) {
    state.previous_version = std::exchange(state.version, header.version);
    pass_.is_busy = state.version - state.previous_version >= kMinBusyCommitCount;
    pass_.streamed_slices = std::exchange(volume.compaction_hints.streamed_slices, {});
    for (const auto& [inode, index] : pass_.streamed_slices) {
      pass_.regions.insert({inode, index - index % kChunksPerRegion});
    }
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

// An object that a snapshot holds gains garbage only when a snapshot is deleted, so most additional passes skip
// history.
bool PeriodicScanner::ShouldReadHistory(LiveVolume& volume, VolumeState& state) const {
  const RecordHistory& history = volume.map.history();
  const std::pair current(history.stamp(), history.GetSnapshotCount());
  // The first pass spares the newest objects of a new snapshot.
  const bool has_changed = std::exchange(state.stamp_and_snapshot_count, current) != current;
  state.history_pass_count = has_changed || history.HasSweeps() ? 2 : std::max(state.history_pass_count - 1, 0);
  return state.history_pass_count > 0 || policy_.is_regular_pass;
}

void PeriodicScanner::PlanSweep(LiveVolume& volume, VolumeState& state) {
  const int64_t growth_bytes = volume.map.objects().garbage_growth_bytes();
  const int64_t new_bytes =
      std::max<int64_t>(growth_bytes - std::exchange(state.garbage_growth_bytes, growth_bytes), 0);
  // Deleting the newest snapshot uncovers objects, even if it changes no reference count.
  const Version newest_snapshot = volume.map.history().GetNewestSnapshot();
  state.needs_sweep |= newest_snapshot < std::exchange(state.newest_snapshot, newest_snapshot) || new_bytes > 0;
  const auto& snapshots = volume.header.map.history.snapshots;
  const Version oldest_snapshot = snapshots.empty() ? Version() : snapshots.begin()->first;
  if (const Version previous = std::exchange(state.oldest_snapshot, oldest_snapshot);
      previous && previous < oldest_snapshot) {
    state.last_expired_snapshot = previous;
    state.needs_sweep = true;
  }
  if (!state.sweep_cursor && std::exchange(state.needs_sweep, false)) state.sweep_cursor = kFirstChunkKey;
  if (state.sweep_cursor) pass_.sweep_budget = kMinSweepBudget + new_bytes / kGarbageBytesPerSweptRecord;
}

size_t PeriodicScanner::AdvancePass(LiveVolume& volume, std::vector<CompactionCandidate>& candidates) {
  VolumeState& state = states_[volume.map.volume()];
  const uint64_t budget_bytes = GetDuplicationBudget(volume);
  Step step{.duplication_budget_bytes = budget_bytes};
  const bool is_sweeping = pass_.regions.empty();
  if (is_sweeping) {
    ExamineChunks(volume, *state.sweep_cursor, kEndChunkKey, step);
  } else {
    const auto [inode, index] = *pass_.regions.begin();
    const uint64_t end_index = index - index % kChunksPerRegion + kChunksPerRegion;
    ExamineChunks(volume, {RecordKind::kChunk, inode, index}, {RecordKind::kChunk, inode, end_index}, step);
  }
  if (volume.store().HasMissed()) return step.work_count;
  if (is_sweeping) {
    state.sweep_cursor = step.next_key;
    pass_.sweep_budget -= step.next_key ? std::min(pass_.sweep_budget, step.work_count) : pass_.sweep_budget;
  } else {
    const auto [inode, index] = *pass_.regions.begin();
    pass_.regions.erase(pass_.regions.begin());
    if (step.next_key) {
      pass_.regions.insert({inode, step.next_key->index});
    } else {
      pass_.examined_regions.insert({inode, index - index % kChunksPerRegion});
    }
  }
  if (step.duplication_budget_bytes < budget_bytes) {
    state.duplicated_bytes[volume.map.history().GetNewestSnapshot()] += budget_bytes - step.duplication_budget_bytes;
  }
  candidates = std::move(step.candidates);
  return step.work_count;
}

uint64_t PeriodicScanner::GetDuplicationBudget(LiveVolume& volume) {
  const VolumeHeader& header = volume.header;
  const auto& snapshots = header.map.history.snapshots;
  std::map<Version, uint64_t>& duplicated_bytes = states_[volume.map.volume()].duplicated_bytes;
  uint64_t budget_bytes = header.usage.used_bytes;
  // The bytes of a deleted snapshot pass to the next older one, which may hold them too.
  for (const auto& [snapshot, byte_count] : std::exchange(duplicated_bytes, {})) {
    if (const auto newer = snapshots.upper_bound(snapshot); newer != snapshots.begin()) {
      duplicated_bytes[std::prev(newer)->first] += byte_count;
      budget_bytes -= std::min(budget_bytes, byte_count);
    }
  }
  const bool is_allowed = policy_.may_duplicate && policy_.store_fill < kCriticalStoreFill;
  return is_allowed && volume.MayRelocateCoveredExtents() ? budget_bytes : 0;
}

void PeriodicScanner::ExamineChunks(LiveVolume& volume, const RecordKey& begin, const RecordKey& end, Step& step) {
  const auto is_examined = [&](InodeId inode, uint64_t index) {
    return pass_.examined_regions.contains({inode, index - index % kChunksPerRegion});
  };
  const SlicePage page = ReadSlices(volume, begin, end, pass_.reads_history, is_examined);
  step.work_count += page.work_count;
  step.next_key = page.next_key;
  if (volume.store().HasMissed()) return;
  for (const Slice& slice : page.slices) ExamineSlice(volume, slice, step);
  std::ranges::move(step.history_candidates, std::back_inserter(step.candidates));
}

void PeriodicScanner::ExamineSlice(LiveVolume& volume, const Slice& slice, Step& step) {
  const InodeId inode = slice.inode;
  const uint64_t index = slice.first_chunk_index;
  const auto select_whole_slice = [&](const std::vector<Extent>& extents) {
    // Starting a new candidate keeps the slice in one object.
    std::vector<CompactionCandidate> candidates;
    for (const Extent& extent : extents) AddExtent(candidates, inode, extent);
    std::ranges::move(candidates, std::back_inserter(step.candidates));
  };
  const auto take_budget = [&](uint64_t byte_count) {
    if (byte_count > step.duplication_budget_bytes) return false;
    step.duplication_budget_bytes -= byte_count;
    return true;
  };
  VolumeState& state = states_[volume.map.volume()];
  const bool is_lazy = policy_.store_fill <= kLazyStoreFill;
  // A slice that is still being written would only fragment again.
  const bool is_idle = slice.version <= state.previous_version;
  const std::vector<Extent> movable_extents =
      slice.ListExtents([](auto& entry) { return !entry.is_frozen && !IsShared(entry.utilization); });
  if (pass_.streamed_slices.Contains(inode, index)) {
    const std::vector<Extent> extents =
        slice.ListExtents([](auto& entry) { return entry.is_frozen || !IsShared(entry.utilization); });
    const bool is_fragmented = CountMergeableExtents(extents) >= kMaxStreamedSliceExtents;
    if (is_fragmented && !is_idle) volume.compaction_hints.streamed_slices.Add(inode, index);
    if (is_fragmented && is_idle && is_lazy && take_budget(SumLengths(extents) - SumLengths(movable_extents))) {
      return select_whole_slice(extents);
    }
  }

  const double max_space_ratio = GetMaxSpaceRatio(policy_.store_fill);
  const double min_frozen_utilization = is_lazy ? kMinLazyFrozenUtilization : kMinObjectUtilization;
  bool has_work = slice.has_fragmented_chunk;
  uint64_t movable_bytes = 0;
  const auto select_extent = [&](const SliceExtent& entry) {
    if (entry.is_frozen) {
      // Each new snapshot holds the object again, so rotating snapshots would keep its garbage forever.
      return pass_.reads_history && entry.stamp <= state.last_expired_snapshot &&
             entry.utilization < min_frozen_utilization && take_budget(entry.extent.source.length);
    }
    if (IsShared(entry.utilization)) return false;
    const bool is_sparse = entry.utilization < kMinObjectUtilization;
    const bool is_wasteful = slice.GetSpaceRatio(entry, policy_.own_generation) >= max_space_ratio;
    has_work |= is_sparse || is_wasteful;
    // Under skewed writes, most bytes of a new object die within seconds, so it is spared for one pass.
    const bool is_spared = pass_.is_busy && policy_.store_fill < kCriticalStoreFill &&
                           !previous_seal_point_.IsSealed(entry.extent.source.object);
    const bool is_selected = (is_sparse && !pass_.is_busy) || (is_wasteful && !is_spared);
    movable_bytes += is_selected && entry.is_live ? entry.extent.source.length : 0;
    return is_selected;
  };
  const std::vector<Extent> selected_extents = slice.ListExtents(select_extent);
  for (const Extent& extent : slice.ListHistoryExtents(select_extent)) {
    AddExtent(step.history_candidates, inode, extent, /*is_history=*/true);
  }
  if (has_work) state.deferred_regions.Add(inode, index);
  // Copying the smaller half too leaves one extent.
  const bool is_mostly_selected = pass_.is_busy && movable_bytes >= kChunksPerSlice * kChunkBytes / 2;
  const bool should_merge = is_mostly_selected || (slice.has_fragmented_chunk && is_idle && !pass_.is_busy);
  if (should_merge && movable_bytes == SumLengths(selected_extents)) return select_whole_slice(movable_extents);
  for (const Extent& extent : selected_extents) AddExtent(step.candidates, inode, extent);
}

}  // namespace rowan::volume
