// A gateway worker's copy of the catalog's list of the snapshots in each channel's releases. It is fetched only while
// hosts read releases through this worker.
#pragma once

#include <map>
#include <set>

#include "cluster/cluster_view.h"
#include "rpc/schema/file_types.h"
#include "runtime/synchronization.h"

namespace rowan {

class ReleasedViews {
 public:
  ReleasedViews(Runtime& runtime, ClusterView& cluster) : runtime_(runtime), cluster_(cluster) {}

  // Succeeds if a release of `channel` had `view` at most 30 s ago. It may fail for a release of the last second.
  // `channel` must outlive the task.
  Task<Status> CheckView(const std::string& channel, View view);

 private:
  bool Contains(const std::string& channel, View view) const;
  Task<> Refresh();

  Runtime& runtime_;
  ClusterView& cluster_;
  std::map<std::string, std::set<View>> views_by_channel_;
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint last_request_time_ = TimePoint::min();
  TaskGroup refresh_;
};

}  // namespace rowan
