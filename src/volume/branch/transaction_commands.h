// The log entries of transactions, apart from the mutations. All need feature version 5.
#pragma once

#include "rpc/schema/transaction.h"

namespace rowan {
namespace volume {

enum class CommitPhase : uint8_t {
  kValidating,  // The branch claims its inodes, and its records are compared with the live ones.
  kMerging,     // Its records are copied to the live volume, where they are hidden.
  kPublishing,  // The next step makes them visible.
  kNotifying,   // They are visible. The next step reports the transaction as committed.
};

}  // namespace volume

// As SetTransactionModeRequest.
struct SetTransactionModeCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  GroupId group;
  VolumeId volume;
  bool are_required = false;
  RequestId request_id;
};

// Does a bounded amount of work for the commit of `request_version`, if it is the next one and is in `phase`. Before
// kNotifying, the leader must have revoked the watches on the branch's inodes.
struct AdvanceCommitCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
  Version request_version;
  volume::CommitPhase phase = volume::CommitPhase::kValidating;
  bool may_publish = false;  // The leader has revoked the read leases on the branch's inodes.
  InodeId recalled_inode;    // If this inode is still leased, its holder has not answered the recall.

  static constexpr size_t kBaseFieldCount = 5;
  // If set, the step only refuses the commit, unless that has begun: see CommitProblem. Feature version 6.
  uint64_t required_disk_bytes = 0;
};

// Deletes a bounded number of the records of transactions that have ended.
struct DeleteBranchRecordsCommand {
  using Format = LogEntryFormat;
  using Response = Empty;
  VolumeId volume;
};

}  // namespace rowan
