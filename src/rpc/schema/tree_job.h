// Tree jobs: the removal or the copy of a whole tree, which the shard carries out in steps and makes visible in one
// commit (docs/directories.md). The mutations are in mutation.h. Feature version 5.
#pragma once

#include <algorithm>
#include <vector>

#include "rpc/schema/transaction.h"

namespace rowan {

// The version of the mutation that has begun the job.
using TreeJobId = Id<struct TreeJobIdTag>;

// A directory that has no name and no parent. It holds the removed trees and the unfinished copies, and exists only
// while there are any.
inline constexpr InodeId kHiddenDirectory{kFirstBranchInode.value() - 1};

inline constexpr size_t kMaxCredentialGroups = 1024;

// The user whose permissions the shard checks, as the host has reported it.
struct Credentials {
  using Format = FrozenValueFormat;
  bool IsInGroup(uint32_t id) const { return id == group_id || std::ranges::find(groups, id) != groups.end(); }

  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::vector<uint32_t> groups;  // The supplementary ones.
};

struct TreeJobStatus {
  using Format = FrozenValueFormat;
  InodeId directory;  // In which the job removes or adds a name.
  bool has_ended = false;
  Status outcome;  // After an error, nothing visible has changed.
  // What a copy has copied so far.
  uint64_t inode_count = 0;
  uint64_t byte_count = 0;
  uint64_t unfinished_file_count = 0;
};

// kNotFound unless the job is one of `directory`, and is running or among the last 1,024 that have ended.
struct GetTreeJobQuery {
  using Answer = TreeJobStatus;
  InodeId directory;
  TreeJobId id;

  QueryProperties GetProperties() const {
    return {directory, RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kIrrelevant, 1};
  }
};

}  // namespace rowan
