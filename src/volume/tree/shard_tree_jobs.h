// What a leader needs in order to propose the steps of tree jobs, and of the unlinking of hidden trees.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "volume/tree/tree_job_commands.h"

namespace rowan::volume {

struct LiveShard;

struct NextTreeStep {
  TreeJobPhase phase = TreeJobPhase::kWalking;
  bool must_wait = false;
  bool is_copy = false;
  // The entry that the job removes or adds.
  InodeId directory;
  std::string name;
};

struct NextUnlinks {
  UnlinkHiddenInodesCommand command;
  std::vector<InodeId> inodes;  // Those that it changes.
};

class ShardTreeJobs {
 public:
  explicit ShardTreeJobs(LiveShard& shard) : shard_(shard) {}

  std::vector<TreeJobId> ListJobs(VolumeId volume);
  std::optional<NextTreeStep> FindNextStep(VolumeId volume, TreeJobId id);
  // Whether an UnlinkHiddenInodesCommand would have work now.
  bool HasUnlinkableInodes(VolumeId volume);
  NextUnlinks PlanNextUnlinks(VolumeId volume, uint32_t budget);
  void TouchRecords(const AdvanceTreeJobCommand& command);

 private:
  LiveShard& shard_;
};

}  // namespace rowan::volume
