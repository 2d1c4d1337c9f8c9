// Keeps one SyncSite call open at the catalog: it carries this site's staged releases there, and brings the plan back.
// The volumes of a release are read once, so the cost of a new plan does not grow with those of the earlier releases.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/cluster_view.h"
#include "rpc/schema/release_site.h"
#include "runtime/synchronization.h"

namespace rowan {

class PlanFollower {
 public:
  using Plan = std::map<ReleaseKey, PlannedRelease>;
  // Sets `staged_releases` and `progress`.
  using ReportFiller = std::function<void(SyncSiteRequest&)>;

  // Notifies `changed` of each new plan.
  PlanFollower(NodeContext context, Duration report_interval, ReportFiller fill_report, WaitQueue& changed);

  void Start();

  // Empty before the first plan. Do not keep references into it across a co_await.
  const Plan& plan() const { return plan_; }
  bool ContainsView(const View& view) const { return views_.contains(view); }
  bool ContainsVolume(VolumeId volume) const {
    const auto first_view = views_.lower_bound({volume});
    return first_view != views_.end() && first_view->volume == volume;
  }
  // By view, the channels that have it and that this site does not carry.
  const std::map<View, std::vector<std::string>>& excluded_channels() const { return excluded_channels_; }
  // Grows whenever those change.
  uint64_t exclusion_change_count() const { return exclusion_change_count_; }
  // Sends the report now, because the staged releases have changed.
  void RequestReport();
  // Succeeds once plan() comes from a read of the catalog that began after this call. kUnavailable within 2 s.
  Task<Status> RefreshPlan();

 private:
  Task<> Run();
  Task<> SyncSite(SyncSiteRequest request, uint64_t refresh_count);
  // The release of the present plan that `listed` names, or null.
  const Release* FindKnownRelease(const Release& listed) const;
  // Puts each release of `plan` that the present plan lacks into `new_releases_`.
  Task<Status> ReadNewReleases(const SitePlan& plan);
  void ApplyPlan(SitePlan plan);
  void AddViews(const Release& release, bool is_excluded);
  void RemoveViews(const Release& release, bool is_excluded);

  NodeContext context_;
  Duration report_interval_;
  ReportFiller fill_report_;
  WaitQueue& changed_;

  Plan plan_;
  Plan excluded_releases_;
  // Read for a plan that has yet to be applied. They outlast an interrupted call.
  std::map<ReleaseKey, Release> new_releases_;
  std::multiset<View> views_;  // Once for each release of `plan_`.
  std::map<View, std::vector<std::string>> excluded_channels_;
  uint64_t exclusion_change_count_ = 0;
  uint64_t digest_ = 0;

  bool is_call_running_ = false;
  bool is_report_due_ = false;
  uint64_t requested_refresh_count_ = 0;
  uint64_t completed_refresh_count_ = 0;
  WaitQueue call_state_changed_;
  WaitQueue refreshed_;
  TaskGroup tasks_;
};

}  // namespace rowan
