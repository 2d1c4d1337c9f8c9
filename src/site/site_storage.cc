#include "site/site_storage.h"

#include "base/log.h"

namespace rowan {
namespace {

// Requests check the maps themselves, so this delays only the recovery.
constexpr Duration kMonitorInterval = 500ms;
// Opening the maps and the payload's index writes a few small files, also if another program has filled the disk.
constexpr uint64_t kReserveBytes = kMiB;

}  // namespace

SiteStorage::Staging::Staging(SiteStorage& storage, std::unique_ptr<MapStore> opened_maps)
    : maps(std::move(opened_maps)),
      context{storage.context_, storage.options_,          *maps, *storage.payload_, storage.follower_,
              storage.advisor_, storage.transfer_advanced_},
      stager(context, storage.plan_changed_) {}

SiteStorage::SiteStorage(NodeContext context, const SiteOptions& options)
    : context_(context),
      options_(options),
      reserve_(context.runtime, "site", kReserveBytes),
      follower_(context, SiteOptions::kProgressInterval, std::bind_front(&SiteStorage::FillSyncRequest, this),
                plan_changed_) {}

Task<Status> SiteStorage::Start() {
  Status status = co_await OpenPayloadAndMaps();
  if (status.code == ErrorCode::kNoSpace) {
    co_await reserve_.ReleaseForStartup();
    status = co_await OpenPayloadAndMaps();
    // The program that has filled the disk would take this space, which the next start needs too.
    std::ignore = co_await reserve_.RestoreStartupReserve();
  }
  ROWAN_CO_RETURN_IF_ERROR(status);
  context_.cluster.SetReportFiller(std::bind_front(&SiteStorage::FillNodeReport, this));
  follower_.Start();
  tasks_.Spawn(MonitorMaps());
  tasks_.Spawn(MonitorExcludedChannels());
  tasks_.Spawn(reserve_.Maintain());
  co_return {};
}

Task<Status> SiteStorage::OpenPayloadAndMaps() {
  // New maps are followed by a sweep for orphans.
  const auto may_be_referenced = [this](const ObjectId& object) {
    return !staging_ || staging_->maps->replica().IsObjectReferenced(object) || !CheckMaps().ok();
  };
  const SitePayload::Callbacks callbacks{may_be_referenced, std::bind_front(&SiteStorage::RecordPresence, this)};
  if (payload_ == nullptr) {
    ROWAN_CO_ASSIGN_OR_RETURN(payload_, co_await SitePayload::Open(context_, options_, callbacks));
  }
  co_return co_await OpenMaps();
}

Task<Status> SiteStorage::OpenMaps() {
  ROWAN_CO_ASSIGN_OR_RETURN(auto maps, co_await MapStore::Open(context_.runtime, options_, payload_->log().index_id()));
  maps->SetViewChangeHandler([this] { ++view_change_count_; });
  staging_ = std::make_unique<Staging>(*this, std::move(maps));
  co_return {};
}

Status SiteStorage::CheckMaps() const {
  return staging_ ? staging_->maps->status() : MakeError(ErrorCode::kUnavailable, "they are being replaced");
}

Result<MapStore*> SiteStorage::GetMaps() {
  const Status status = CheckMaps();
  if (status.ok()) return staging_->maps.get();
  return MakeError(ErrorCode::kUnavailable, "{} cannot read its maps: {}", context_.cluster.self().name, status);
}

Task<Result<std::vector<std::string>>> SiteStorage::FindChannels(View view) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MapStore* maps, GetMaps());
  if (const std::vector<std::string>* staged_channels = maps->FindChannels(view)) {
    // A host of an excluded channel with the same snapshot may read it too, and must not be denied.
    const auto excluded = follower_.excluded_channels().find(view);
    std::vector<std::string> channels = *staged_channels;
    if (excluded != follower_.excluded_channels().end()) {
      std::ranges::copy(excluded->second, std::back_inserter(channels));
    }
    co_return channels;
  }
  // The host learned of the view before it asked, so a plan that was read later and omits it proves its retirement.
  if (!follower_.ContainsView(view) && !follower_.excluded_channels().contains(view)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await follower_.RefreshPlan());
    if (!follower_.ContainsView(view) && !follower_.excluded_channels().contains(view)) {
      co_return MakeError(ErrorCode::kStale, "no release contains snapshot {} of volume {}", view.snapshot,
                          view.volume);
    }
  }
  co_return RefuseUnstagedView(view);
}

Result<VersionedAnswer> SiteStorage::AnswerQuery(const ViewQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(MapStore * maps, GetMaps());
  ROWAN_RETURN_IF_ERROR(CheckMapsAreVerified());
  // The maps may have been replaced since the caller's FindChannels.
  if (maps->FindChannels(query.view) == nullptr) return RefuseUnstagedView(query.view);
  VersionedAnswer answer = maps->replica().AnswerQuery(query);
  ROWAN_RETURN_IF_ERROR(GetMaps());
  ROWAN_RETURN_IF_ERROR(staging_->verifier.CheckAnswer(query, answer.answer));
  return answer;
}

Status SiteStorage::RefuseUnstagedView(const View& view) {
  ++refusal_count_;
  return MakeError(ErrorCode::kUnavailable, "{} has not staged snapshot {} of volume {}", context_.cluster.self().name,
                   view.snapshot, view.volume);
}

// The workers cache the results of FindChannels.
Task<> SiteStorage::MonitorExcludedChannels() {
  for (uint64_t known_count = 0;; co_await plan_changed_.Wait()) {
    if (std::exchange(known_count, follower_.exclusion_change_count()) != follower_.exclusion_change_count()) {
      ++view_change_count_;
    }
  }
}

Task<> SiteStorage::MonitorMaps() {
  while (true) {
    co_await context_.runtime.Sleep(kMonitorInterval);
    if (std::exchange(has_presence_changed_, false) && staging_) std::ignore = co_await staging_->maps->Flush();
    const ObjectLog& log = payload_->log();
    Status status = CheckMaps();
    if (status.ok() && (!log.status().ok() || log.index_id() == staging_->maps->payload_index_id())) continue;
    if (staging_) LogWarning("reopening the maps: {}", status.ok() ? "the payload index was rebuilt" : status.message);
    staging_.reset();
    ++view_change_count_;
    follower_.RequestReport();
    // After any other error, the durable state is still consistent.
    status = status.code == ErrorCode::kCorrupt ? co_await MapStore::Remove(context_.runtime) : Status();
    if (status.ok()) status = co_await OpenMaps();
    if (!status.ok()) LogWarning("cannot open the maps: {}", status);
  }
}

void SiteStorage::RecordPresence(const ObjectId& object, bool is_present) {
  if (!CheckMaps().ok()) return;
  MapStore& maps = *staging_->maps;
  if (is_present) {
    maps.RemoveAbsentObject(object);
  } else if (maps.replica().IsObjectReferenced(object)) {
    maps.AddAbsentObject(object, /*is_superseded=*/false);
  }
  has_presence_changed_ = true;
}

void SiteStorage::FillSyncRequest(SyncSiteRequest& request) {
  if (!CheckMaps().ok()) return;
  for (const auto& [key, release] : staging_->maps->staged_releases()) {
    request.staged_releases.push_back(key);
    const auto is_incomplete = [&](const ReleasedVolume& volume) {
      return staging_->maps->HasAbsentObjects(volume.view);
    };
    if (std::ranges::any_of(release.volumes, is_incomplete)) request.incomplete_releases.push_back(key);
  }
  request.progress = staging_->stager.GetProgress();
}

void SiteStorage::FillNodeReport(NodeReport& report) {
  const ObjectLogUsage usage = payload_->log().GetUsage();
  report.capacity_bytes = usage.capacity_bytes;
  report.used_bytes = usage.live_bytes;
  if (const Status status = CheckMaps(); !status.ok()) {
    report.problems.push_back(fmt::format("cannot read its maps ({}); check its disk", status));
    return;
  }
  if (const Status status = CheckMapsAreVerified(); !status.ok()) {
    report.problems.push_back("serves no host, because " + status.message);
  }
  for (const StagingProgress& progress : staging_->stager.GetProgress()) {
    if (progress.problem.empty()) continue;
    report.problems.push_back(fmt::format("cannot stage release {} of {}, and keeps trying: {}",
                                          progress.release.number, progress.release.channel, progress.problem));
  }
}

}  // namespace rowan
