#include "catalog/releases/staging_controller.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/log.h"
#include "catalog/releases/fan_out.h"
#include "catalog/service/keyed_tasks.h"
#include "cluster/site_channels.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

// Of one ReadReleases reply, which then has at most about 1 MiB.
constexpr size_t kMaxReplyVolumeCount = 8192;

}  // namespace

void StagingController::Reset() {
  reports_.clear();
  summaries_.clear();
  majority_times_.clear();
}

std::vector<NodeId> StagingController::ListSites(const std::string& channel, bool includes_dead) const {
  const Topology& topology = replica_.state().topology;
  std::vector<NodeId> sites = ListChannelSites(topology, channel);
  if (!includes_dead) std::erase_if(sites, [&](NodeId site) { return !topology.nodes.at(site).is_live; });
  return sites;
}

bool StagingController::IsStaged(NodeId site, const ReleaseKey& release) const {
  const auto found = reports_.find(site);
  return found != reports_.end() && found->second.staged_releases.contains(release);
}

bool StagingController::IsBlockedByDisk(NodeId site) const {
  const auto found = reports_.find(site);
  return found != reports_.end() && found->second.is_disk_unwritable;
}

std::set<NodeId> StagingController::FindStagedSites(const std::vector<NodeId>& sites, const ReleaseKey& release) const {
  std::set<NodeId> staged_sites;
  for (const NodeId site : sites) {
    if (IsStaged(site, release)) staged_sites.insert(site);
  }
  return staged_sites;
}

std::vector<NodeId> StagingController::FindSources(NodeId site, const ReleaseKey& release) const {
  const std::vector<NodeId> live_sites = ListSites(release.channel, /*includes_dead=*/false);
  return SelectSources(site, live_sites, FindStagedSites(live_sites, release));
}

// A release never changes, and its creation time tells it from one that a restored cluster has given the same number.
const StagingController::PlanSummary& StagingController::SummarizePlan(NodeId site) {
  const LogIndex applied_index = replica_.state_machine().applied_index();
  const auto [entry, is_new] = summaries_.try_emplace(site);
  PlanSummary& summary = entry->second;
  if (!is_new && summary.applied_index == applied_index) return summary;
  summary = {applied_index};
  for (const auto& [name, channel] : replica_.state().channels) {
    const bool is_carried = CarriesChannel(replica_.state().topology, site, name);
    for (const auto& [number, record] : channel.releases) {
      const std::array<uint64_t, 3> identity{number.value(),
                                             static_cast<uint64_t>(record.release.creation_time.count()), is_carried};
      summary.digest = ComputeChecksum({reinterpret_cast<const char*>(identity.data()), sizeof(identity)},
                                       ComputeChecksum(name, summary.digest));
      if (is_carried && !IsStaged(site, {name, number})) summary.unstaged_releases.push_back({name, number});
    }
  }
  return summary;
}

uint64_t StagingController::ComputePlanDigest(NodeId site) {
  const PlanSummary& summary = SummarizePlan(site);
  uint64_t digest = summary.digest;
  for (const ReleaseKey& key : summary.unstaged_releases) {
    if (const std::vector<NodeId> sources = FindSources(site, key); !sources.empty()) {
      digest = ComputeChecksum(EncodeToString(std::pair(key, sources)), digest);
    }
  }
  return digest | 1;
}

SitePlan StagingController::BuildPlan(NodeId site, bool omits_volumes) {
  SitePlan plan{.digest = ComputePlanDigest(site), .omits_volumes = omits_volumes};
  for (const auto& [name, channel] : replica_.state().channels) {
    const bool is_carried = CarriesChannel(replica_.state().topology, site, name);
    for (const auto& [number, record] : channel.releases) {
      Release release{name, number, {}, record.release.creation_time};
      if (!omits_volumes) release.volumes = record.release.volumes;
      if (!is_carried) {
        plan.excluded_releases.push_back(std::move(release));
        continue;
      }
      PlannedRelease& planned = plan.releases.emplace_back(PlannedRelease{std::move(release)});
      if (const ReleaseKey key{name, number}; !IsStaged(site, key)) planned.sources = FindSources(site, key);
    }
  }
  return plan;
}

Task<Result<SitePlan>> StagingController::HandleSyncSite(const PeerIdentity&, SyncSiteRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  const auto& nodes = replica_.state().topology.nodes;
  if (const auto node = nodes.find(request.site); node == nodes.end() || node->second.kind != NodeKind::kSite) {
    co_return MakeError(ErrorCode::kNotFound, "the cluster has no site with the id {}", request.site);
  }
  SiteReport report{{request.staged_releases.begin(), request.staged_releases.end()},
                    std::move(request.progress),
                    request.is_disk_unwritable,
                    std::move(request.incomplete_releases)};
  if (report.staged_releases != reports_[request.site].staged_releases || report.is_disk_unwritable ||
      std::ranges::any_of(report.progress, &StagingProgress::has_corrupt_map)) {
    summaries_.erase(request.site);
    replica_.changed().NotifyAll();
  }
  reports_[request.site] = std::move(report);

  const TimePoint deadline = replica_.GetLongPollDeadline(request.max_wait);
  while (ComputePlanDigest(request.site) == request.known_digest) {
    if (!co_await WaitUntil(replica_.runtime(), replica_.changed(), deadline)) co_return SitePlan{request.known_digest};
    ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  }
  // The site drops what the plan omits, so it must not come from a deposed leader.
  ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  co_return BuildPlan(request.site, request.omits_volumes);
}

Task<Result<std::vector<Release>>> StagingController::HandleReadReleases(const PeerIdentity&,
                                                                         ReadReleasesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  const auto& channels = replica_.state().channels;
  std::vector<Release> releases;
  size_t volume_count = 0;
  for (const ReleaseKey& key : request.releases) {
    const auto channel = channels.find(key.channel);
    if (channel == channels.end() || !channel->second.releases.contains(key.number)) {
      co_return MakeError(ErrorCode::kNotFound, "release {} of channel {:?} is retired", key.number, key.channel);
    }
    volume_count += releases.emplace_back(channel->second.releases.at(key.number).release).volumes.size();
    if (volume_count >= kMaxReplyVolumeCount) break;
  }
  co_return releases;
}

std::vector<SiteReleaseStatus> StagingController::GetSiteStatuses(const ReleaseKey& release) const {
  std::vector<SiteReleaseStatus> statuses;
  for (const NodeId site : ListSites(release.channel, /*includes_dead=*/true)) {
    const NodeInfo& node = replica_.state().topology.nodes.at(site);
    SiteReleaseStatus& status =
        statuses.emplace_back(SiteReleaseStatus{node.name, node.is_live, IsStaged(site, release)});
    const auto report = reports_.find(site);
    if (report == reports_.end()) continue;
    const auto progress = std::ranges::find(report->second.progress, release, &StagingProgress::release);
    if (progress != report->second.progress.end()) status.progress = *progress;
    status.lacks_payload = std::ranges::count(report->second.incomplete_releases, release) > 0;
  }
  return statuses;
}

Status StagingController::CheckMayLimitSite(NodeId site, const std::vector<std::string>& patterns) const {
  const Topology& topology = replica_.state().topology;
  for (const auto& [name, channel] : replica_.state().channels) {
    const ReleaseKey current{name, channel.GetCurrentNumber()};
    if (!current.number || !CarriesChannel(topology, site, name) || MatchesChannel(patterns, name)) continue;
    std::vector<NodeId> other_sites = ListSites(name, /*includes_dead=*/false);
    std::erase(other_sites, site);
    if (!FindStagedSites(other_sites, current).empty()) continue;
    return MakeError(ErrorCode::kBusy,
                     "no running site other than {} has staged release {} of channel {:?}; give another site that "
                     "channel first, and wait for it in `rowan release status`",
                     topology.nodes.at(site).name, current.number, name);
  }
  return {};
}

TimePoint StagingController::UpdateActivationTime(const ReleaseKey& release) {
  const TimePoint now = replica_.runtime().Now();
  const std::vector<NodeId> live_sites = ListSites(release.channel, /*includes_dead=*/false);
  const size_t staged_count = FindStagedSites(live_sites, release).size();
  // With every site dead, activation would only take the current release away from the first one that returns.
  if (staged_count == live_sites.size() &&
      (staged_count > 0 || ListSites(release.channel, /*includes_dead=*/true).empty())) {
    return now;
  }
  // A site whose disk is unwritable counts towards neither side of the majority.
  const auto is_awaited = [&](NodeId site) { return !IsStaged(site, release) && !IsBlockedByDisk(site); };
  const size_t awaited_count = std::ranges::count_if(live_sites, is_awaited);
  if (staged_count <= awaited_count) {
    majority_times_.erase(release);
    return TimePoint::max();
  }
  if (awaited_count == 0) return now;
  return majority_times_.try_emplace(release, now).first->second + replica_.options().straggler_timeout;
}

Task<> StagingController::ActivateRelease(ReleaseKey release) {
  if ((co_await replica_.ProposeUntilApplied(ActivateReleaseCommand{release})).ok()) {
    LogInfo("activated release {} of channel {:?}", release.number, release.channel);
  }
  majority_times_.erase(majority_times_.lower_bound({release.channel}), majority_times_.upper_bound(release));
}

Status StagingController::CheckMayBeStaged(const ReleaseKey& release) const {
  if (!replica_.state().topology.HasFeatureVersion(kFeatureVersion6)) return {};
  std::string problem;
  for (const NodeId site : ListSites(release.channel, /*includes_dead=*/false)) {
    const auto report = reports_.find(site);
    if (report == reports_.end()) return {};
    const auto progress = std::ranges::find(report->second.progress, release, &StagingProgress::release);
    if (progress == report->second.progress.end() || !progress->has_corrupt_map) return {};
    problem = progress->problem;
  }
  if (problem.empty()) return {};
  return MakeError(ErrorCode::kIoError, "no site can stage release {} of channel {:?}: {}", release.number,
                   release.channel, problem);
}

Task<> StagingController::FailRelease(ReleaseKey release, Status error) {
  if ((co_await replica_.ProposeUntilApplied(FailReleaseCommand{release, error})).ok()) LogWarning("{}", error);
}

Task<> StagingController::Run() {
  Runtime& runtime = replica_.runtime();
  KeyedTasks<ReleaseKey> activations(replica_.changed());
  while (true) {
    TimePoint wake_time = runtime.Now() + 1h;
    for (const auto& [name, channel] : replica_.state().channels) {
      for (const auto& [number, record] : channel.releases) {
        if (record.state != ReleaseState::kStaging) continue;
        const ReleaseKey key{name, number};
        if (const Status error = CheckMayBeStaged(key); !error.ok()) {
          activations.SpawnUnlessRunning(key, FailRelease(key, error));
        } else if (const TimePoint activation_time = UpdateActivationTime(key); activation_time <= runtime.Now()) {
          activations.SpawnUnlessRunning(key, ActivateRelease(key));
        } else {
          wake_time = std::min(wake_time, activation_time);
        }
      }
    }
    co_await WaitUntil(runtime, replica_.changed(), wake_time);
  }
}

}  // namespace rowan
