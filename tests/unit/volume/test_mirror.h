// The parts that a leader and `rowan mirror` play in reverts and mirrors, for a TestShard.
#pragma once

#include "unit/volume/test_shard.h"

namespace rowan {

// Does one step. Returns false if no revert is in progress afterwards.
bool AdvanceRevert(TestShard& shard);
void FinishRevert(TestShard& shard);

// Its extents name the objects of the source, so that a test can compare the two without payload.
struct TestMirror {
  // Begins or resumes the round to `round_version`, and copies up to `max_page_count` pages. It saves the cursors of
  // only the first `saved_page_count`. Returns true if the round has finished.
  bool CopyPages(TestShard& source, size_t max_page_count = SIZE_MAX, size_t saved_page_count = 0);
  Result<std::vector<std::string>> ApplyStep(MirrorStep step) {
    return shard.Apply(UpdateMirrorCommand{kGroup, kVolume, epoch, std::move(step)});
  }

  TestShard shard{{}, {.mirror_source = VolumeId(1)}};
  uint64_t epoch = 0;
  Version source_version;
  Version round_version;
  std::string saved_cursor;
};

}  // namespace rowan
