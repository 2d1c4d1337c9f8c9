// Takes the snapshots of one publish attempt at one consistent cut across shards.
//
// All live volumes are held before the first is snapshotted, and a snapshot succeeds only while its hold lasts. So each
// snapshot is the volume's state at the instant when the last hold was acknowledged.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "cluster/cluster_view.h"

namespace rowan {

std::string MakeSnapshotName(const std::string& channel, AttemptId attempt);

class SnapshotCut {
 public:
  struct OpenFile {
    const SnapshotSource* source = nullptr;
    InodeId inode;
    Version content_version;

    auto operator<=>(const OpenFile&) const = default;
  };

  // `released_snapshots` has HoldVolumeRequest::released_snapshots for the volumes that need the check.
  SnapshotCut(NodeContext context, const PendingPublish& publish, Duration hold_timeout,
              std::map<VolumeId, std::vector<Version>> released_snapshots);

  // Begins or renews the drains of all live volumes (rpc/schema/volume_drain.h), and completes when they may be held.
  // On an error it ends them.
  Task<Status> DrainVolumes(bool is_last);
  Task<> EndDrains();
  // Describes a file of a live volume that waiting cannot finish, if it finds one.
  Task<std::optional<std::string>> FindAbandonedFile();
  // The files of the live volumes that are being written, from the first page of each volume's marks.
  Task<Result<std::set<OpenFile>>> ListOpenFiles();
  // Holds all live volumes, or on an error none of them. kNotPermitted, which names each, if some have
  // uncommitted changes, and otherwise kBusy if one has an unfinished file or another hold. It creates no snapshot, so
  // the attempt may call it again; it then asks the volume that refused before any other.
  Task<Status> HoldVolumes(uint64_t hold_id);
  // Follows a successful HoldVolumes, and resumes the volumes. Returns the versions in the order of the sources. After
  // an error some snapshots may exist; kConflict means that a hold expired.
  Task<Result<std::vector<Version>>> TakeSnapshots();

 private:
  using SourceResults = std::vector<std::pair<const SnapshotSource*, Status>>;

  // Runs `call` for the live volumes: first for the one that last refused, and only after its success for the others.
  // Returns the first error, and appends each result to `results`.
  Task<Status> CallLiveVolumes(std::function<Task<Status>(const SnapshotSource&)> call, SourceResults& results);
  template <typename Request>
  Task<Result<typename Request::Response>> CallShard(const SnapshotSource& source, Request request);
  Task<Status> DrainVolume(const SnapshotSource& source, Duration duration, bool is_last = false);
  Task<Status> HoldVolume(const SnapshotSource& source);
  Task<> ResumeVolume(const SnapshotSource& source);
  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> RunQuery(const SnapshotSource& source, Version snapshot, TypedQuery query);
  Task<Status> CheckSnapshotFinished(const SnapshotSource& source, Version snapshot);
  Task<Result<Version>> FindNamedSnapshot(const SnapshotSource& source);
  Task<Result<Version>> ComposeSnapshot(const SnapshotSource& source, std::string name);
  Task<Result<Version>> TakeSnapshot(const SnapshotSource& source);

  NodeContext context_;
  const PendingPublish& publish_;
  Duration hold_timeout_;
  std::map<VolumeId, std::vector<Version>> released_snapshots_;
  uint64_t hold_id_ = 0;
  std::set<VolumeId> drained_volumes_;
  const SnapshotSource* refusing_source_ = nullptr;
};

}  // namespace rowan
