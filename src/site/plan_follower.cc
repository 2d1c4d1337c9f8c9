#include "site/plan_follower.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kCallTimeout = 1500ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

PlanFollower::PlanFollower(NodeContext context, Duration report_interval, ReportFiller fill_report, WaitQueue& changed)
    : context_(context), report_interval_(report_interval), fill_report_(std::move(fill_report)), changed_(changed) {}

void PlanFollower::Start() { tasks_.Spawn(Run()); }

void PlanFollower::RequestReport() {
  is_report_due_ = true;
  call_state_changed_.NotifyAll();
}

Task<Status> PlanFollower::RefreshPlan() {
  const uint64_t refresh_count = ++requested_refresh_count_;
  call_state_changed_.NotifyAll();
  const TimePoint deadline = context_.runtime.GetDeadline(kCallTimeout);
  while (completed_refresh_count_ < refresh_count) {
    if (!co_await WaitUntil(context_.runtime, refreshed_, deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "{} cannot reach the catalog", context_.cluster.self().name);
    }
  }
  co_return {};
}

Task<> PlanFollower::Run() {
  while (true) {
    // The catalog confirms its leadership only when it returns a plan, so a refresh claims to know none.
    const bool is_refresh = completed_refresh_count_ < requested_refresh_count_;
    SyncSiteRequest request{
        .site = context_.cluster.self().id, .known_digest = is_refresh ? 0 : digest_, .max_wait = report_interval_};
    fill_report_(request);
    request.is_disk_unwritable = context_.cluster.FindDiskProblem().has_value();
    is_report_due_ = false;
    is_call_running_ = true;
    TaskGroup call;
    call.Spawn(SyncSite(std::move(request), is_refresh ? requested_refresh_count_ : completed_refresh_count_));
    // A refresh returns at once, and interrupting it could starve its waiters.
    while (is_call_running_ &&
           (is_refresh || (!is_report_due_ && completed_refresh_count_ == requested_refresh_count_))) {
      co_await call_state_changed_.Wait();
    }
  }
}

Task<> PlanFollower::SyncSite(SyncSiteRequest request, uint64_t refresh_count) {
  Result<SitePlan> response =
      co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(request, report_interval_ + kCallTimeout);
  if (!response.ok()) {
    LogDebug("cannot read the plan: {}", response.status());
    co_await context_.runtime.Sleep(kRetryDelay);
  } else if (response->digest != request.known_digest) {
    digest_ = response->digest;
    plan_.clear();
    views_.clear();
    for (PlannedRelease& planned : response->releases) {
      for (const ReleasedVolume& volume : planned.release.volumes) views_.insert(volume.view);
      const ReleaseKey key{planned.release.channel, planned.release.number};
      plan_[key] = std::move(planned);
    }
    excluded_channels_.clear();
    for (const Release& release : response->excluded_releases) {
      for (const ReleasedVolume& volume : release.volumes) excluded_channels_[volume.view].push_back(release.channel);
    }
    completed_refresh_count_ = refresh_count;
    refreshed_.NotifyAll();
    changed_.NotifyAll();
  }
  is_call_running_ = false;
  call_state_changed_.NotifyAll();
}

}  // namespace rowan
