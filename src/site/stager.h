// Makes a site's maps and payload match the plan. Channels are staged concurrently, and each channel's releases in
// ascending order; what the plan omits is dropped. Nothing is dropped before a plan has been read. The payload that a
// release lacks after SiteOptions::staging_timeout is its volumes' backlog, which is copied in the background.
#pragma once

#include <map>
#include <memory>

#include "rpc/schema/site.h"
#include "site/volume_transfer.h"

namespace rowan {

class Stager {
 public:
  // `changed` is the queue that the follower notifies.
  Stager(StagingContext& context, WaitQueue& changed);

  std::vector<StagingProgress> GetProgress() const;
  MapState GetMapState(const View& view) const;

 private:
  struct Job {
    Release release;
    StagingProgress progress;
    View current_view;
    bool is_finished = false;
    TaskGroup task;
  };

  struct Backlog {
    StagingProgress progress;     // Names no release.
    std::vector<NodeId> sources;  // The plan omits them once the release is staged.
    bool is_counted = false;      // Whether `progress` includes all pending objects.
    TaskGroup task;
  };

  Task<> Run();
  // Whether the plan has `release`, and not another one that a restored cluster has given the same number.
  bool IsPlanned(const Release& release) const;
  void DropRetiredReleases();
  void DropRetiredSnapshots(VolumeId volume);
  void StartJobs();
  // Tells the catalog and the peers at once if the disk keeps `job` from finishing, so that neither waits for it.
  Task<> WatchDisk(Job& job);
  Task<> RunJob(Job& job, TimePoint payload_deadline);
  Task<Status> StageRelease(Job& job, const Release& release, TimePoint payload_deadline);

  // Does nothing unless MapStore::HasBacklog. Empty `sources` keep the earlier ones.
  void StartBacklog(VolumeId volume, std::vector<NodeId> sources);
  Task<> RunBacklog(VolumeId volume, Backlog& backlog);
  Task<> CountBacklog(VolumeId volume, StagingProgress& progress);

  Task<> RunReclamation();
  Task<Status> ReclaimSpace();
  Task<Status> DeleteOrphanObjects();

  StagingContext& context_;
  MapStore& maps_;
  WaitQueue& changed_;
  bool may_have_orphans_ = true;
  bool is_reclamation_due_ = false;
  WaitQueue reclamation_due_;
  std::map<std::string, Job> jobs_;  // By channel.
  // Of the unstaged releases. Each counts from the release's arrival in the plan, so that a publish does not wait for
  // one timeout for each older release.
  std::map<ReleaseKey, TimePoint> payload_deadlines_;
  std::map<VolumeId, Backlog> backlogs_;
  TaskGroup tasks_;
};

}  // namespace rowan
