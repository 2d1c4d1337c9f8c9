#include "site/plan_follower.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kCallTimeout = 1500ms;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxReadReleaseCount = 1024;

ReleaseKey MakeKey(const Release& release) { return {release.channel, release.number}; }

// A restored cluster gives a number to a second release, which has another creation time. `listed` may omit its
// volumes.
bool IsSameRelease(const Release& known, const Release& listed) {
  return known.creation_time == listed.creation_time &&
         (listed.volumes.empty() ||
          std::ranges::equal(known.volumes, listed.volumes, {}, &ReleasedVolume::view, &ReleasedVolume::view));
}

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
    request.omits_volumes = true;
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
  const bool has_plan = response.ok() && response->digest != request.known_digest;
  const Status status = has_plan ? co_await ReadNewReleases(*response) : response.status();
  if (!status.ok()) {
    LogDebug("cannot read the plan: {}", status);
    co_await context_.runtime.Sleep(kRetryDelay);
  } else if (has_plan) {
    ApplyPlan(*std::move(response));
    completed_refresh_count_ = refresh_count;
    refreshed_.NotifyAll();
    changed_.NotifyAll();
  }
  is_call_running_ = false;
  call_state_changed_.NotifyAll();
}

const Release* PlanFollower::FindKnownRelease(const Release& listed) const {
  for (const Plan* plan : {&plan_, &excluded_releases_}) {
    const auto found = plan->find(MakeKey(listed));
    if (found != plan->end() && IsSameRelease(found->second.release, listed)) return &found->second.release;
  }
  return nullptr;
}

Task<Status> PlanFollower::ReadNewReleases(const SitePlan& plan) {
  std::vector<const Release*> missing_releases;
  const auto is_read = [&](const Release* listed) {
    const auto found = new_releases_.find(MakeKey(*listed));
    return found != new_releases_.end() && IsSameRelease(found->second, *listed);
  };
  const auto examine = [&](const Release& listed) {
    if (FindKnownRelease(listed) != nullptr || is_read(&listed)) return;
    if (plan.omits_volumes) return missing_releases.push_back(&listed);
    new_releases_[MakeKey(listed)] = listed;
  };
  for (const PlannedRelease& planned : plan.releases) examine(planned.release);
  std::ranges::for_each(plan.excluded_releases, examine);
  while (!missing_releases.empty()) {
    ReadReleasesRequest request;
    for (const Release* listed : missing_releases) {
      if (request.releases.size() < kMaxReadReleaseCount) request.releases.push_back(MakeKey(*listed));
    }
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<Release> releases,
                              co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(request, kCallTimeout));
    for (Release& release : releases) new_releases_[MakeKey(release)] = std::move(release);
    if (std::erase_if(missing_releases, is_read) == 0) co_return MakeError(ErrorCode::kStale, "the plan is outdated");
  }
  co_return {};
}

void PlanFollower::ApplyPlan(SitePlan plan) {
  Plan next_plan;
  Plan next_excluded_releases;
  const auto add_release = [&](PlannedRelease listed, bool is_excluded) {
    const ReleaseKey key = MakeKey(listed.release);
    Plan& previous = is_excluded ? excluded_releases_ : plan_;
    const Release* const known = FindKnownRelease(listed.release);
    if (known != nullptr && previous.contains(key)) {
      listed.release = std::move(previous.extract(key).mapped().release);
    } else {
      listed.release = known != nullptr ? *known : new_releases_.at(key);
      AddViews(listed.release, is_excluded);
    }
    (is_excluded ? next_excluded_releases : next_plan)[key] = std::move(listed);
  };
  for (PlannedRelease& planned : plan.releases) add_release(std::move(planned), /*is_excluded=*/false);
  for (Release& release : plan.excluded_releases) add_release({std::move(release)}, /*is_excluded=*/true);
  // Only those that have left either list remain in it.
  for (const auto& [key, left] : std::exchange(plan_, std::move(next_plan))) {
    RemoveViews(left.release, /*is_excluded=*/false);
  }
  for (const auto& [key, left] : std::exchange(excluded_releases_, std::move(next_excluded_releases))) {
    RemoveViews(left.release, /*is_excluded=*/true);
  }
  new_releases_.clear();
  digest_ = plan.digest;
}

void PlanFollower::AddViews(const Release& release, bool is_excluded) {
  if (is_excluded) ++exclusion_change_count_;
  for (const ReleasedVolume& volume : release.volumes) {
    if (is_excluded) {
      excluded_channels_[volume.view].push_back(release.channel);
    } else {
      views_.insert(volume.view);
    }
  }
}

void PlanFollower::RemoveViews(const Release& release, bool is_excluded) {
  if (is_excluded) ++exclusion_change_count_;
  for (const ReleasedVolume& volume : release.volumes) {
    if (!is_excluded) {
      views_.erase(views_.find(volume.view));
      continue;
    }
    std::vector<std::string>& channels = excluded_channels_.at(volume.view);
    channels.erase(std::ranges::find(channels, release.channel));
    if (channels.empty()) excluded_channels_.erase(volume.view);
  }
}

}  // namespace rowan
