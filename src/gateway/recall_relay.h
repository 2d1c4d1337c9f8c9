// Forwards the watches, recalls and lock waits of a gateway's clients to one shard's leader (rpc/schema/write_lease.h).
#pragma once

#include "cluster/cluster_view.h"
#include "rpc/schema/lock_wait.h"
#include "rpc/schema/write_lease.h"
#include "runtime/batcher.h"

namespace rowan {

class RecallRelay {
 public:
  RecallRelay(NodeContext context, GroupId group);

  Task<Result<RecallNotice>> ForwardWatch(WatchRecallsRequest watch);
  Task<Result<RecallState>> ForwardRecall(RecallRequest recall);
  Task<Result<bool>> ForwardLockWait(WaitForLockRequest wait);

 private:
  Task<Result<std::vector<Result<RecallNotice>>>> SendWatches(std::vector<WatchRecallsRequest> watches,
                                                              Duration timeout);

  NodeContext context_;
  GroupId group_;
  // The watches of a batch are answered together and so are repeated together, which keeps the batches few.
  Batcher<WatchRecallsRequest, Result<RecallNotice>> watches_;
};

}  // namespace rowan
