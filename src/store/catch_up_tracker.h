// The placement groups in which this store may lack an object that it once acknowledged, and so must not count as a
// sealed source (I15).
//
// A new index proves nothing about the past: the groups held then are *lost* until every peer has been pulled, which is
// remembered across restarts. An old disk looks like a good one, so after any start the groups held are *unverified*
// until every live peer has been pulled. A group that the store joins later is complete from the start.
#pragma once

#include <set>

#include "base/formats.h"
#include "cluster/record_saver.h"
#include "store/store_context.h"

namespace rowan {

class CatchUpTracker {
 public:
  explicit CatchUpTracker(const StoreContext& context);

  Task<Status> Load();
  // Notices a new index. Requires a confirmed topology and a log whose status is ok; call it before the getters.
  void Refresh();
  void MarkComplete(PlacementGroupId group);

  bool IsComplete(PlacementGroupId group) const { return !incomplete_groups_.contains(group); }
  bool IsLost(PlacementGroupId group) const { return record_.lost_groups.contains(group); }
  const std::set<PlacementGroupId>& incomplete_groups() const { return incomplete_groups_; }
  // As in ReplicaStates; 0 before the first Refresh.
  uint64_t incarnation() const { return incarnation_; }

 private:
  struct Record {
    using Format = StoredRecordFormat;
    uint64_t index_id = 0;
    std::set<PlacementGroupId> lost_groups;
  };

  const StoreContext& context_;
  Record record_;
  std::set<PlacementGroupId> incomplete_groups_;
  uint64_t incarnation_ = 0;
  RecordSaver saver_;
};

}  // namespace rowan
