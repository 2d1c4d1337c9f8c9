// Finds extents that are worth relocating. Its position is local to one process and is not replicated.
#pragma once

#include <map>
#include <tuple>

#include "volume/live_volume.h"

namespace rowan::volume {

using LiveVolumes = std::map<VolumeId, LiveVolume>;

class CompactionScanner {
 public:
  explicit CompactionScanner(size_t page_record_count) : page_record_count_(std::max<size_t>(page_record_count, 1)) {}

  // As ShardState::FindCompactionCandidates.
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

  size_t page_record_count_;
  std::map<VolumeId, Pass> passes_;
  std::optional<VolumeId> current_volume_;
  // The keys that the pass over `current_volume_` has yet to visit. `next_key_` is empty after its last.
  std::string next_key_;
  Key end_key_;
};

}  // namespace rowan::volume
