// What a shard's leader reads in order to propose the steps of commits and of composite snapshots. The conventions are
// those of ShardQueries.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "volume/branch/transaction_commands.h"
#include "volume/map/size_page.h"

namespace rowan::volume {

struct NextCommitStep {
  // The leader must first do what its fields state: revoke the leases if `may_publish`, and recall `recalled_inode`.
  AdvanceCommitCommand command;
  InodeId root;  // With its tag.
  bool is_first = false;
};

struct LiveShard;
class RecordHistory;

class ShardTransactions {
 public:
  explicit ShardTransactions(LiveShard& shard) : shard_(shard) {}

  // These three read only memory.
  std::optional<NextCommitStep> FindNextStep(VolumeId id);
  // Returns the tagged root of the branch whose records are deleted next, or InodeId().
  InodeId FindEndedRoot(VolumeId id);
  bool AreRequired(VolumeId id);
  // Returns up to `max_count` of the live inodes that the commit of the branch `tag` may change or create, or nothing
  // if the shard has no such branch.
  std::optional<std::vector<InodeId>> ListClaimedInodes(VolumeId id, BranchTag tag, size_t max_count);
  // As MeasureBranch. Empty if the shard has no such branch.
  SizePage MeasureCommit(VolumeId id, BranchTag tag, const std::string& cursor);

  // Returns CompositeSnapshot::inputs, or kConflict if `composite` has been deleted.
  Result<std::vector<Version>> GetCompositeInputs(VolumeId id, Version composite);
  // Calls `read` if those inputs still exist.
  Status ReadCompositeInputs(VolumeId id, Version composite, const std::function<void(RecordHistory&)>& read);

 private:
  LiveShard& shard_;
};

}  // namespace rowan::volume
