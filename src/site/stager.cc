#include "site/stager.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kMinDiskCheckInterval = 100ms;
constexpr Duration kMaxDiskCheckInterval = 1s;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr size_t kPageSize = 1024;

}  // namespace

Stager::Stager(StagingContext& context, WaitQueue& changed)
    : context_(context), maps_(context.maps), changed_(changed) {
  tasks_.Spawn(Run());
  tasks_.Spawn(RunReclamation());
}

std::vector<StagingProgress> Stager::GetProgress() const {
  std::vector<StagingProgress> progress;
  for (const auto& [channel, job] : jobs_) {
    if (!job.is_finished) progress.push_back(job.progress);
  }
  for (const auto& [key, release] : maps_.staged_releases()) {
    std::optional<StagingProgress> sum;
    for (const ReleasedVolume& volume : release.volumes) {
      const auto backlog = backlogs_.find(volume.view.volume);
      if (backlog == backlogs_.end() || backlog->second.task.size() == 0) continue;
      if (!sum) sum.emplace().release = key;
      sum->staged_bytes += backlog->second.progress.staged_bytes;
      sum->total_bytes += backlog->second.progress.total_bytes;
      if (sum->problem.empty()) sum->problem = backlog->second.progress.problem;
    }
    if (sum) progress.push_back(*std::move(sum));
  }
  return progress;
}

MapState Stager::GetMapState(const View& view) const {
  if (maps_.replica().HasSnapshot(view)) return MapState::kComplete;
  const bool is_staging = std::ranges::any_of(jobs_, [&](const auto& entry) {
    return entry.second.current_view == view && entry.second.progress.problem.empty();
  });
  if (!is_staging) return MapState::kMissing;
  return maps_.replica().HasFirstRecords(view, "") ? MapState::kStreaming : MapState::kStaging;
}

Task<> Stager::Run() {
  while (!(co_await context_.follower.RefreshPlan()).ok()) {
  }
  for (const VolumeId volume : maps_.replica().ListVolumes()) StartBacklog(volume, {});
  while (true) {
    DropRetiredReleases();
    for (const VolumeId volume : maps_.replica().ListVolumes()) DropRetiredSnapshots(volume);
    StartJobs();
    is_reclamation_due_ = true;
    reclamation_due_.NotifyAll();
    co_await changed_.Wait();
  }
}

bool Stager::IsPlanned(const Release& release) const {
  const PlanFollower::Plan& plan = context_.follower.plan();
  const auto planned = plan.find({release.channel, release.number});
  return planned != plan.end() && planned->second.release.creation_time == release.creation_time &&
         std::ranges::equal(planned->second.release.volumes, release.volumes, {}, &ReleasedVolume::view,
                            &ReleasedVolume::view);
}

void Stager::DropRetiredReleases() {
  std::vector<ReleaseKey> retired_releases;
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    const bool is_planned = IsPlanned(entry->second.release);
    // A cancelled job may have written its release's record already, and its puts may still take effect.
    if (!is_planned) {
      retired_releases.push_back(entry->second.progress.release);
      may_have_orphans_ = true;
    }
    entry = entry->second.is_finished || !is_planned ? jobs_.erase(entry) : std::next(entry);
  }
  for (const auto& [key, release] : maps_.staged_releases()) {
    if (!IsPlanned(release)) retired_releases.push_back(key);
  }
  for (const ReleaseKey& key : retired_releases) {
    LogInfo("dropping release {} of channel {:?}", key.number, key.channel);
    maps_.RemoveStagedRelease(key);
    context_.follower.RequestReport();
  }
}

void Stager::DropRetiredSnapshots(VolumeId volume) {
  SnapshotReplica& replica = maps_.replica();
  const auto is_planned = [&](Version snapshot) { return context_.follower.ContainsView({volume, snapshot}); };
  if (const auto partial = replica.GetPartialSnapshot(volume); partial && !is_planned(partial->target)) {
    replica.AbortSnapshot(volume);
  }
  const std::vector<Version> snapshots = replica.ListSnapshots(volume);
  // A site that missed all planned releases keeps its payload referenced until a new map names what is still used.
  if (context_.follower.ContainsVolume(volume) && std::ranges::none_of(snapshots, is_planned)) return;
  for (const Version snapshot : snapshots) {
    if (!is_planned(snapshot)) replica.DeleteSnapshot({volume, snapshot});
  }
}

void Stager::StartJobs() {
  std::erase_if(payload_deadlines_, [&](const auto& entry) {
    return !context_.follower.plan().contains(entry.first) || maps_.staged_releases().contains(entry.first);
  });
  const TimePoint new_deadline = context_.node.runtime.GetDeadline(context_.options.staging_timeout);
  for (const auto& [key, planned] : context_.follower.plan()) {
    if (maps_.staged_releases().contains(key)) continue;
    const TimePoint payload_deadline = payload_deadlines_.try_emplace(key, new_deadline).first->second;
    if (jobs_.contains(key.channel)) continue;
    Job& job = jobs_[key.channel];
    job.progress.release = key;
    job.release = planned.release;
    job.task.Spawn(RunJob(job, payload_deadline));
  }
}

Task<> Stager::WatchDisk(Job& job) {
  ClusterView& cluster = context_.node.cluster;
  for (Backoff backoff(context_.node.runtime, kMinDiskCheckInterval, kMaxDiskCheckInterval);;) {
    co_await backoff.Wait();
    co_await cluster.RefreshDiskProblem();
    const std::optional<Problem> problem = cluster.FindDiskProblem();
    if (!problem) continue;
    job.progress.problem = problem->description;
    context_.follower.RequestReport();
    context_.transfer_advanced.NotifyAll();
  }
}

Task<> Stager::RunJob(Job& job, TimePoint payload_deadline) {
  const Release& release = job.release;
  Runtime& runtime = context_.node.runtime;
  const TimePoint start_time = runtime.Now();
  Backoff backoff(runtime, kMinRetryDelay, kMaxRetryDelay);
  TaskGroup disk_watch;
  disk_watch.Spawn(WatchDisk(job));
  for (Status previous_error;;) {
    const Status status = co_await StageRelease(job, release, payload_deadline);
    if (status.ok()) break;
    if (status.code != previous_error.code) {
      LogWarning("cannot stage release {} of channel {:?}: {}", release.number, release.channel, status);
    }
    previous_error = status;
    job.progress.problem = status.ToString();
    job.progress.total_bytes = job.progress.staged_bytes;
    co_await backoff.Wait();
  }
  LogInfo("staged release {} of channel {:?}: {} bytes in {:.3f} s", release.number, release.channel,
          job.progress.staged_bytes, ConvertToSeconds(runtime.Now() - start_time));
  ++runtime.metrics().GetValue("site_staged_releases_total");
  job.is_finished = true;
  context_.follower.RequestReport();
  changed_.NotifyAll();
}

Task<Status> Stager::StageRelease(Job& job, const Release& release, TimePoint payload_deadline) {
  // A site that cannot fetch payload could not serve the release either, so the deadline does not end a failure.
  const auto is_overdue = [&] {
    return context_.node.runtime.Now() >= payload_deadline && job.progress.problem.empty();
  };
  for (const ReleasedVolume& volume : release.volumes) {
    if (maps_.FindChannels(volume.view) != nullptr) continue;
    const PlanFollower::Plan& plan = context_.follower.plan();
    const auto planned = plan.find(job.progress.release);
    if (planned == plan.end()) co_return MakeError(ErrorCode::kStale, "the release is retired");
    job.current_view = volume.view;
    context_.transfer_advanced.NotifyAll();
    const std::vector<NodeId> sources = planned->second.sources;
    VolumeTransfer transfer(context_, volume.view, sources, job.progress, is_overdue);
    if (const Status status = co_await transfer.Run(); !status.ok()) {
      co_return MakeError(status.code, "volume {:?}: {}", volume.name, status);
    }
    StartBacklog(volume.view.volume, sources);
  }
  co_return co_await maps_.AddStagedRelease(release);
}

void Stager::StartBacklog(VolumeId volume, std::vector<NodeId> sources) {
  if (!maps_.HasBacklog(volume)) return;
  Backlog& backlog = backlogs_[volume];
  if (!sources.empty()) backlog.sources = std::move(sources);
  backlog.is_counted = false;
  if (backlog.task.size() == 0) backlog.task.Spawn(RunBacklog(volume, backlog));
}

Task<> Stager::RunBacklog(VolumeId volume, Backlog& backlog) {
  const auto is_volume_in_use = [&] {
    return std::ranges::any_of(jobs_, [&](const auto& entry) { return entry.second.current_view.volume == volume; });
  };
  StagingProgress& progress = backlog.progress = {};
  // Runs beside the copying, which a long count after each of many releases would otherwise starve.
  TaskGroup count;
  for (Backoff backoff(context_.node.runtime, kMinRetryDelay, kMaxRetryDelay); maps_.HasBacklog(volume);) {
    if (count.size() == 0 && !std::exchange(backlog.is_counted, true)) count.Spawn(CountBacklog(volume, progress));
    co_await backoff.Wait();
    if (is_volume_in_use() || (count.size() > 0 && progress.total_bytes == 0)) continue;
    VolumeTransfer transfer(context_, {volume}, backlog.sources, progress, is_volume_in_use);
    const Status status = co_await transfer.CopyBacklog();
    progress.problem = status.ok() ? "" : status.ToString();
  }
  // A release may have been dropped while one of its objects was being fetched.
  may_have_orphans_ = true;
  context_.follower.RequestReport();
  changed_.NotifyAll();
}

Task<> Stager::CountBacklog(VolumeId volume, StagingProgress& progress) {
  uint64_t total_bytes = progress.staged_bytes;
  for (auto page = maps_.ListPendingObjects(volume, std::nullopt, kPageSize); !page.empty();
       page = maps_.ListPendingObjects(volume, page.back().object, kPageSize)) {
    for (const PendingObject& pending : page) total_bytes += pending.blocks.GetByteCount();
    co_await context_.node.runtime.Yield();
  }
  progress.total_bytes = total_bytes;
}

Task<> Stager::RunReclamation() {
  while (true) {
    while (!std::exchange(is_reclamation_due_, false)) co_await reclamation_due_.Wait();
    Status status = co_await ReclaimSpace();
    // Until the plan is staged, an unreferenced object may be one that discarded maps named and new ones will name.
    if (status.ok() && jobs_.empty() && std::exchange(may_have_orphans_, false)) {
      status = co_await DeleteOrphanObjects();
      may_have_orphans_ |= !status.ok();
    }
    if (status.ok()) continue;
    LogWarning("cannot reclaim space: {}", status);
    is_reclamation_due_ = true;
    co_await context_.node.runtime.Sleep(kMaxRetryDelay);
  }
}

Task<Status> Stager::ReclaimSpace() {
  SnapshotReplica& replica = maps_.replica();
  while (replica.HasReclaimableRecords()) {
    replica.ReclaimRecords();
    ROWAN_CO_RETURN_IF_ERROR(co_await maps_.YieldAndCheckpoint());
  }
  while (!replica.ListUnreferencedObjects(1).empty()) {
    // Otherwise a crash could bring back a release without its payload.
    ROWAN_CO_RETURN_IF_ERROR(co_await maps_.Flush());
    const std::vector<ObjectId> objects = replica.ListUnreferencedObjects(kPageSize);
    ROWAN_CO_RETURN_IF_ERROR(maps_.status());
    for (const ObjectId& object : objects) {
      ROWAN_CO_RETURN_IF_ERROR(context_.payload.DeleteCopy(object));
      if (maps_.IsObjectPending(object)) maps_.RemovePendingObject(object.volume, object);
      maps_.RemoveAbsentObject(object);
    }
    replica.ForgetObjects(objects);
  }
  co_return {};
}

// A crash may undo deletions, and discarded maps leave their objects behind.
Task<Status> Stager::DeleteOrphanObjects() {
  ObjectLog& log = context_.payload.log();
  for (std::optional<ObjectId> last_object;;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<StoredObject> page, co_await log.ListObjects(last_object, kPageSize));
    if (page.empty()) co_return {};
    for (const StoredObject& stored : page) {
      if (maps_.replica().IsObjectReferenced(SitePayload::GetCopiedObject(stored.object))) continue;
      ROWAN_CO_RETURN_IF_ERROR(maps_.status());
      ROWAN_CO_RETURN_IF_ERROR(log.Delete(stored.object));
    }
    last_object = page.back().object;
    ROWAN_CO_RETURN_IF_ERROR(co_await maps_.YieldAndCheckpoint());
  }
}

}  // namespace rowan
