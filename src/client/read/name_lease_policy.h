// Decides which of a host's creates and renames ask for a lease on the names of their directory. Only additions end
// that lease, so it answers the lookup of the next new name while other hosts remove entries (journal/create-queue.md).
//
// The leader lists the directory for each request. So a host asks only while others change the directory, and ever more
// rarely while it gets no lease, as in a large directory or one to which others add names too.
#pragma once

#include "base/lru_cache.h"
#include "rpc/schema/mutation.h"

namespace rowan {

class NameLeasePolicy {
 public:
  NameLeasePolicy();

  bool ShouldRequestLease(const Operation& operation);
  void RecordMutation(const Operation& operation, const MutationResult& result);
  // For each lookup that the lease has answered.
  void RecordHit(InodeId directory);

 private:
  struct Directory {
    Version version;  // After this host's last change.
    // How many more additions ask for the lease unless another host changes the directory again.
    uint32_t remaining_request_count = 0;
    uint32_t additions_since_hit = 0;
  };

  void RecordChange(InodeId directory, Version previous_version, Version version);

  LruCache<InodeId, Directory> directories_;
};

}  // namespace rowan
