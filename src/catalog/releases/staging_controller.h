// Tells the sites what to stage, and activates a release once those that carry its channel have, with one commit.
//
// What the sites report is soft state, and decides only when a release is activated. Safety rests on the sites: one
// that has not staged the current release refuses or redirects (I11).
//
// Each report wakes every site's call. So the test for a new plan visits only the releases that the site lacks.
#pragma once

#include <map>
#include <optional>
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
  Task<Result<std::vector<Release>>> HandleReadReleases(const PeerIdentity& peer, ReadReleasesRequest request);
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

  // The part of a site's plan that depends only on the log and on that site's staged releases.
  struct PlanSummary {
    LogIndex applied_index;
    uint64_t digest = 0;
    std::vector<ReleaseKey> unstaged_releases;
  };

  // Those that carry `channel`.
  std::vector<NodeId> ListSites(const std::string& channel, bool includes_dead) const;
  bool IsStaged(NodeId site, const ReleaseKey& release) const;
  bool IsBlockedByDisk(NodeId site) const;
  std::set<NodeId> FindStagedSites(const std::vector<NodeId>& sites, const ReleaseKey& release) const;
  std::vector<NodeId> FindSources(NodeId site, const ReleaseKey& release) const;
  const PlanSummary& SummarizePlan(NodeId site);
  uint64_t ComputePlanDigest(NodeId site);
  SitePlan BuildPlan(NodeId site, bool omits_volumes);
  // When `release` is to be activated unless something changes; TimePoint::max() if it lacks a majority.
  TimePoint UpdateActivationTime(const ReleaseKey& release);
  Task<> ActivateRelease(ReleaseKey release);
  // An error if every live site has found a map of `release` corrupt. It would block the channel's later releases.
  Status CheckMayBeStaged(const ReleaseKey& release) const;
  Task<> FailRelease(ReleaseKey release, Status error);

  CatalogReplica& replica_;
  std::map<NodeId, SiteReport> reports_;
  std::map<NodeId, PlanSummary> summaries_;
  // Since when a majority of the live sites has had each staging release.
  std::map<ReleaseKey, TimePoint> majority_times_;
};

}  // namespace rowan
