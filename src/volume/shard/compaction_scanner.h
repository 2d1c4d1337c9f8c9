// Finds extents that are worth relocating, by whole passes over the maps, for a caller that waits for the space. Its
// position is local to one process and is not replicated.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <tuple>

#include "volume/shard/compaction_rules.h"

namespace rowan::volume {

class CompactionScanner {
 public:
  CompactionScanner(size_t page_record_count, CompactionMode mode)
      : page_record_count_(std::max<size_t>(page_record_count, 1)), mode_(mode) {}

  // As ShardGarbage::FindCompactionCandidates.
  std::optional<std::vector<CompactionCandidate>> FindCandidates(LiveVolumes& volumes);
  void ForgetVolume(VolumeId volume) { passes_.erase(volume); }

 private:
  struct Pass {
    // The volume's version, referenced bytes and newest snapshot when the pass began.
    std::tuple<Version, uint64_t, Version> fingerprint;
    Version previous_version;  // When the previous pass began.
    bool needs_repeat = true;
  };

  // Returns false if a pass could find nothing.
  bool BeginPass(LiveVolume& volume);
  // Returns the number of extents examined.
  size_t ExamineChunk(LiveVolume& volume, const RecordKey& key, std::vector<CompactionCandidate>& candidates);
  bool ShouldEmptyObject(const ObjectId& id, const ObjectRecord& object);

  size_t page_record_count_;
  CompactionMode mode_;
  std::map<VolumeId, Pass> passes_;
  std::optional<VolumeId> current_volume_;
  // The keys that the pass over `current_volume_` has yet to visit. `next_key_` is empty after its last.
  std::string next_key_;
  Key end_key_;
  // Of an urgent pass: the limit on an object's utilization, the objects chosen, and the bytes left for further ones.
  double max_victim_utilization_ = 0;
  absl::flat_hash_set<ObjectId> victims_;
  uint64_t victim_budget_bytes_ = 0;
};

}  // namespace rowan::volume
