// Tells the sites what to stage, and activates a release once those that carry its channel have, with one commit.
//
// What the sites report is soft state, and decides only when a release is activated. Safety rests on the sites: one
// that has not staged the current release refuses or redirects (I11).
#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/service/catalog_replica.h"

namespace rowan {

class StagingController {
 public:
  explicit StagingController(CatalogReplica& replica) : replica_(replica) {}

  void Reset();
  // Runs until it is cancelled.
  Task<> Run();

  Task<Result<SitePlan>> HandleSyncSite(const PeerIdentity& peer, SyncSiteRequest request);
  std::vector<SiteReleaseStatus> GetSiteStatuses(const ReleaseKey& release) const;
  // kBusy if `site`, with only `patterns`, would drop a channel whose current release no other live site has staged.
  Status CheckMayLimitSite(NodeId site, const std::vector<std::string>& patterns) const;

 private:
  struct SiteReport {
    std::set<ReleaseKey> staged_releases;
    std::vector<StagingProgress> progress;
    bool is_disk_unwritable = false;
    std::vector<ReleaseKey> incomplete_releases;
  };

  // Those that carry `channel`.
  std::vector<NodeId> ListSites(const std::string& channel, bool includes_dead) const;
  bool IsStaged(NodeId site, const ReleaseKey& release) const;
  bool IsBlockedByDisk(NodeId site) const;
  std::set<NodeId> FindStagedSites(const std::vector<NodeId>& sites, const ReleaseKey& release) const;
  SitePlan BuildPlan(NodeId site) const;
  // When `release` is to be activated unless something changes; TimePoint::max() if it lacks a majority.
  TimePoint UpdateActivationTime(const ReleaseKey& release);
  Task<> ActivateRelease(ReleaseKey release);
  // An error if every live site has found a map of `release` corrupt. It would block the channel's later releases.
  Status CheckMayBeStaged(const ReleaseKey& release) const;
  Task<> FailRelease(ReleaseKey release, Status error);

  CatalogReplica& replica_;
  std::map<NodeId, SiteReport> reports_;
  // Since when a majority of the live sites has had each staging release.
  std::map<ReleaseKey, TimePoint> majority_times_;
};

}  // namespace rowan
