// Limits how much one host's splices and mappings slow down the writers of a growing file. Each growth of such a file
// searches /proc (PageCache::IsWaitingForSplices), which can take a hundred times as long as the write.
#pragma once

#include "base/lru_cache.h"
#include "rpc/schema/file_types.h"

namespace rowan {

class SpliceWaitBudget {
 public:
  SpliceWaitBudget();

  bool IsExhausted(InodeId inode, TimePoint now);
  // Waits that overlap count once.
  void RecordWait(InodeId inode, TimePoint start_time, TimePoint end_time);

 private:
  struct Budget {
    TimePoint refill_time;  // When it is whole again.
    TimePoint last_wait_end_time;
  };

  LruCache<InodeId, Budget> budgets_;
};

}  // namespace rowan
