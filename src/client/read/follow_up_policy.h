// Decides which leases a mount asks for with the result of a mutation (ListFollowUpQueries). One that the mount uses
// saves it a validation, and one that it does not use delays another host's change by a revocation. So these depend on
// what its programs have done before (journal/create-queue.md, journal/task-exchanges.md):
//
//   A directory's names   Only additions end that lease. The leader lists the directory for each request, so a host
//   asks
//                         only while others change the directory, and ever more rarely while it gets no lease.
//   A rename's target     Before the rename, if the created name resembles the source of the last one, as frame.exr.tmp
//                         does. After it, unless the last few targets were not looked up.
//   A log's attributes    With an append, if they have been read since the previous one, as by each `open`.
#pragma once

#include <string>

#include "base/lru_cache.h"
#include "rpc/schema/mutation.h"

namespace rowan {

class FollowUpPolicy {
 public:
  FollowUpPolicy();

  // Sets the fields of `mutation` that ask for leases.
  void RequestLeases(Mutation& mutation);
  void RecordMutation(const Operation& operation, const MutationResult& result);
  // For each query of a program.
  void RecordQuery(const Query& query);
  // For each lookup that the lease on the names has answered.
  void RecordNameLeaseHit(InodeId directory);
  // Whether this host has appended to `file` lately.
  bool IsLog(InodeId file) { return logs_.Find(file) != nullptr; }

 private:
  struct Directory {
    Version version;  // After this host's last change.
    // How many more additions ask for the lease on the names unless another host changes the directory again.
    uint32_t remaining_request_count = 0;
    uint32_t additions_since_hit = 0;
    std::string last_rename_target;
    uint32_t renames_since_target_lookup = 0;
  };
  // How the source of a rename has differed from its target. The rest of the suffix may be random.
  struct TemporaryName {
    std::string prefix;
    char suffix_start = 0;
    size_t suffix_length = 0;
    uint32_t remaining_guess_count = 0;
  };

  bool ShouldRequestNameLease(const Operation& operation);
  // Empty if `name` does not look temporary.
  std::string GuessRenameTarget(const std::string& name);
  void RecordRename(const RenameEntry& rename);
  void RecordChange(InodeId directory, Version previous_version, Version version);

  LruCache<InodeId, Directory> directories_;
  TemporaryName temporary_name_;
  LruCache<InodeId, bool> logs_;  // Whether the attributes have been read since the last append.
};

}  // namespace rowan
