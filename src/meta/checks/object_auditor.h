// Finds referenced objects that the stores have lost, which no store can know by itself. A shard's leader
// inspects its objects for a bounded time, together with those that were suspect before. So a small shard is checked
// whole, and in a large one the loss of a placement group shows in the samples. Only `rowan fsck` checks everything.
#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/periodic_check.h"
#include "meta/shard/shard.h"
#include "store_client/object_inspector.h"

namespace rowan {

class ObjectAuditor {
 public:
  ObjectAuditor(NodeContext context, RaftGroup& group);

  // Audits now, for at most kNodeCheckDuration.
  Task<> Refresh();
  // Includes `objects` in the next audit.
  void AddSuspects(const std::vector<ObjectUsage>& objects);
  void FillReport(NodeReport& report);

 private:
  Task<> Audit();
  Task<std::vector<ObjectUsage>> FindNextSuspects();
  Task<Status> InspectSample(std::vector<Inspection>& sample);
  // Continues from the cursor, and visits each volume at most once.
  Task<std::vector<ObjectUsage>> ListNextObjects();

  NodeContext context_;
  Shard shard_;
  ListVolumeObjectsRequest cursor_;
  std::map<ObjectId, ObjectUsage> added_suspects_;
  // Of the last audit, unreadable ones first.
  std::vector<Inspection> suspects_;
  PeriodicCheck check_;
};

}  // namespace rowan
