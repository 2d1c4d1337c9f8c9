// The log entries of tree jobs, apart from the mutations. All need feature version 5.
#pragma once

#include "rpc/schema/tree_job.h"

namespace rowan {
namespace volume {

enum class TreeJobPhase : uint8_t {
  kWalking,    // A removal checks the permissions. A copy is built in the hidden directory.
  kFinishing,  // The next step makes the result visible. The leader must first revoke the leases.
  kCleaning,   // The job has its outcome, and its rows are deleted.
};

}  // namespace volume

// Does a step of the job, if it is in `phase`.
struct AdvanceTreeJobCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  TreeJobId id;
  volume::TreeJobPhase phase = volume::TreeJobPhase::kWalking;
  uint32_t budget = 0;        // In records and extents.
  bool is_space_low = false;  // As in CommitCommand.
};

// Unlinks the next inodes of the hidden directory's garbage, if they are those whose leases the leader has revoked.
struct UnlinkHiddenInodesCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  uint32_t budget = 0;
  uint64_t plan_checksum = 0;  // As in UnlinkPlan.
};

}  // namespace rowan
