// Finds the extents that periodic compaction relocates, with work in proportion to a volume's changes. Its state is
// local to one process and is not replicated.
//
// A pass over a volume examines the regions in its CompactionHints, and then continues a sweep of the whole map for a
// bounded number of records. The sweep finds what hints cannot: the other files of a packed object, the garbage of a
// deleted snapshot, and whatever preceded this process. It stops once it has seen the map without new garbage.
#pragma once

#include "volume/shard/compaction_rules.h"
#include "volume/shard/slice_reader.h"

namespace rowan::volume {

class PeriodicScanner {
 public:
  explicit PeriodicScanner(size_t page_record_count) : page_record_count_(std::max<size_t>(page_record_count, 1)) {}

  // As ShardGarbage::FindPeriodicCandidates.
  std::optional<std::vector<CompactionCandidate>> FindCandidates(LiveVolumes& volumes, CompactionPolicy policy,
                                                                 const SealPoint& seal_point);
  void ForgetVolume(VolumeId volume);

 private:
  // What is kept between the passes over one volume.
  struct VolumeState {
    // When the last two regular passes began.
    Version version;
    Version previous_version;
    // They have work that was not yet worth doing, or that may have failed.
    RegionSet deferred_regions;
    int64_t garbage_growth_bytes = 0;  // ObjectTable::garbage_growth_bytes when the last pass began.
    Version newest_snapshot;           // At the same time.
    Version oldest_snapshot;           // At the same time.
    Version last_expired_snapshot;     // The last one that was deleted while it was the oldest of several.
    std::pair<Version, size_t> stamp_and_snapshot_count;  // When the last pass began.
    int history_pass_count = 0;                           // The further passes that must read history.
    std::optional<RecordKey> sweep_cursor;
    bool needs_sweep = true;  // Another sweep must follow the current one.
    // The relocated bytes that snapshots still hold, by the newest snapshot at that time.
    std::map<Version, uint64_t> duplicated_bytes;
  };

  struct Pass {
    bool IsFinished() const { return regions.empty() && sweep_budget == 0; }

    bool is_busy = false;
    bool reads_history = false;
    absl::btree_set<std::pair<InodeId, uint64_t>> regions;           // By the index of the next chunk to examine.
    absl::btree_set<std::pair<InodeId, uint64_t>> examined_regions;  // The sweep skips these.
    SliceSet streamed_slices;
    size_t sweep_budget = 0;  // In chunks and extents.
  };

  // The result of examining up to kChunksPerRegion chunks. It is void if a read has missed.
  struct Step {
    std::vector<CompactionCandidate> candidates;
    std::vector<CompactionCandidate> history_candidates;
    uint64_t duplication_budget_bytes = 0;
    size_t work_count = 1;
    std::optional<RecordKey> next_key;
  };

  void BeginPass(LiveVolume& volume);
  bool ShouldReadHistory(LiveVolume& volume, VolumeState& state) const;
  void PlanSweep(LiveVolume& volume, VolumeState& state);
  // Sets `candidates`, and returns the work done. Advances the pass unless a read has missed.
  size_t AdvancePass(LiveVolume& volume, std::vector<CompactionCandidate>& candidates);
  // How many more bytes that snapshots hold may be relocated.
  uint64_t GetDuplicationBudget(LiveVolume& volume);
  void ExamineChunks(LiveVolume& volume, const RecordKey& begin, const RecordKey& end, Step& step);
  void ExamineSlice(LiveVolume& volume, const Slice& slice, Step& step);

  size_t page_record_count_;
  CompactionPolicy policy_;
  // When the last two passes over the shard began.
  SealPoint seal_point_;
  SealPoint previous_seal_point_;
  std::map<VolumeId, VolumeState> states_;
  std::optional<VolumeId> current_volume_;
  Pass pass_;
};

}  // namespace rowan::volume
