// Takes the snapshots of one publish attempt at one consistent cut across shards.
//
// All live volumes are held before the first is snapshotted, and a snapshot succeeds only while its hold lasts. So each
// snapshot is the volume's state at the instant when the last hold was acknowledged.
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog_state.h"
#include "cluster/cluster_view.h"

namespace rowan {

std::string MakeSnapshotName(const std::string& channel, AttemptId attempt);

class SnapshotCut {
 public:
  SnapshotCut(NodeContext context, const PendingPublish& publish, Duration hold_timeout);

  // Holds all live volumes, or on an error none of them. kBusy if one has an unfinished file or another hold. It
  // creates no snapshot, so the attempt may call it again; it then asks the volume that refused before any other.
  Task<Status> HoldVolumes(uint64_t hold_id);
  // Follows a successful HoldVolumes, and resumes the volumes. Returns the versions in the order of the sources. After
  // an error some snapshots may exist; kConflict means that a hold expired.
  Task<Result<std::vector<Version>>> TakeSnapshots();

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> CallShard(const SnapshotSource& source, Request request);
  Task<Status> HoldVolume(const SnapshotSource& source);
  Task<> ResumeVolume(const SnapshotSource& source);
  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> RunQuery(const SnapshotSource& source, Version snapshot, TypedQuery query);
  Task<Status> CheckSnapshotFinished(const SnapshotSource& source, Version snapshot);
  Task<Result<Version>> FindNamedSnapshot(const SnapshotSource& source);
  Task<Result<Version>> TakeSnapshot(const SnapshotSource& source);

  NodeContext context_;
  const PendingPublish& publish_;
  Duration hold_timeout_;
  uint64_t hold_id_ = 0;
  const SnapshotSource* refusing_source_ = nullptr;
};

}  // namespace rowan
