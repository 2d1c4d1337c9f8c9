#include "catalog/releases/snapshot_cut.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "rpc/schema/composite_snapshot.h"
#include "rpc/schema/shard.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/snapshot_names.h"
#include "rpc/schema/volume_drain.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr size_t kMaxNamedVolumeCount = 8;

}  // namespace

std::string MakeSnapshotName(const std::string& channel, AttemptId attempt) {
  return fmt::format("{}{}/{}", kReleaseSnapshotPrefix, channel, attempt);
}

SnapshotCut::SnapshotCut(NodeContext context, const PendingPublish& publish, Duration hold_timeout,
                         std::map<VolumeId, std::vector<Version>> released_snapshots)
    : context_(context),
      publish_(publish),
      hold_timeout_(hold_timeout),
      released_snapshots_(std::move(released_snapshots)) {}

template <typename Request>
Task<Result<typename Request::Response>> SnapshotCut::CallShard(const SnapshotSource& source, Request request) {
  auto result = co_await context_.cluster.GetGroupClient(request.group).Call(request, hold_timeout_ / 2);
  if (result.ok()) co_return result;
  co_return MakeError(result.code(), "volume {:?}: {}", source.volume.name, result.status());
}

Task<Status> SnapshotCut::HoldVolume(const SnapshotSource& source) {
  const HoldVolumeRequest request{source.volume.group,
                                  source.volume.id,
                                  hold_id_,
                                  hold_timeout_,
                                  /*allows_unfinished_files=*/!source.paths.empty(),
                                  released_snapshots_[source.volume.id]};
  co_return (co_await CallShard(source, request)).status();
}

// If it fails, the hold expires by itself.
Task<> SnapshotCut::ResumeVolume(const SnapshotSource& source) {
  std::ignore = co_await CallShard(source, ResumeVolumeRequest{source.volume.group, source.volume.id, hold_id_});
}

Task<Status> SnapshotCut::CallLiveVolumes(std::function<Task<Status>(const SnapshotSource&)> call,
                                          SourceResults& results) {
  if (refusing_source_ != nullptr) {
    const Status status = co_await call(*refusing_source_);
    results.emplace_back(refusing_source_, status);
    ROWAN_CO_RETURN_IF_ERROR(status);
  }
  std::vector<const SnapshotSource*> sources;
  std::vector<Task<Status>> calls;
  for (const SnapshotSource& source : publish_.sources) {
    if (!source.is_live() || &source == refusing_source_) continue;
    sources.push_back(&source);
    calls.push_back(call(source));
  }
  const std::vector<Status> statuses = co_await RunAll(std::move(calls));
  for (size_t index = 0; index < sources.size(); ++index) results.emplace_back(sources[index], statuses[index]);
  const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
  if (failure == statuses.end()) co_return Status();
  refusing_source_ = sources[failure - statuses.begin()];
  co_return *failure;
}

Task<Status> SnapshotCut::HoldVolumes(uint64_t hold_id) {
  hold_id_ = hold_id;
  SourceResults results;
  const Status status = co_await CallLiveVolumes(std::bind_front(&SnapshotCut::HoldVolume, this), results);
  if (status.ok()) co_return status;
  TaskGroup resumptions;
  for (const auto& [source, result] : results) {
    if (result.ok() || result.code == ErrorCode::kOutcomeUnknown) resumptions.Spawn(ResumeVolume(*source));
  }
  co_await resumptions.Join();
  std::vector<std::string> refusals;
  size_t refusal_count = 0;
  for (const auto& [source, result] : results) {
    if (result.code == ErrorCode::kNotPermitted && ++refusal_count <= kMaxNamedVolumeCount) {
      refusals.push_back(result.message);
    }
  }
  if (refusals.empty()) co_return status;
  if (refusal_count > refusals.size()) {
    refusals.push_back(fmt::format("so have {} more volumes", refusal_count - refusals.size()));
  }
  co_return MakeError(ErrorCode::kNotPermitted, "{}{}", fmt::join(refusals, "; "), kUncommittedChangeAdvice);
}

Task<Status> SnapshotCut::DrainVolume(const SnapshotSource& source, Duration duration, bool is_last) {
  const DrainVolumeRequest request{
      source.volume.group, source.volume.id, publish_.attempt, duration, is_last, /*is_partial=*/!source.paths.empty()};
  ROWAN_CO_ASSIGN_OR_RETURN(const Duration delay, co_await CallShard(source, request));
  if (duration == Duration::zero()) co_return Status();
  drained_volumes_.insert(source.volume.id);
  if (delay > Duration::zero()) co_await context_.runtime.Sleep(std::min(delay, duration));
  co_return Status();
}

Task<Status> SnapshotCut::DrainVolumes(bool is_last) {
  SourceResults results;
  const Status status = co_await CallLiveVolumes(
      [this, is_last](const SnapshotSource& source) { return DrainVolume(source, kMaxDrainRenewal, is_last); },
      results);
  if (!status.ok()) co_await EndDrains();
  co_return status;
}

// If a call fails, that drain expires by itself.
Task<> SnapshotCut::EndDrains() {
  std::vector<Task<Status>> calls;
  for (const SnapshotSource& source : publish_.sources) {
    if (drained_volumes_.erase(source.volume.id) > 0) calls.push_back(DrainVolume(source, Duration::zero()));
  }
  co_await RunAll(std::move(calls));
}

template <typename TypedQuery>
Task<Result<typename TypedQuery::Answer>> SnapshotCut::RunQuery(const SnapshotSource& source, Version snapshot,
                                                                TypedQuery query) {
  const ViewQuery view_query{.view = {source.volume.id, snapshot}, .query = std::move(query)};
  ROWAN_CO_ASSIGN_OR_RETURN(const ValidateResponse response,
                            co_await CallShard(source, ValidateRequest{source.volume.group, {view_query}}));
  if (response.answers.size() == 1) {
    ROWAN_CO_RETURN_IF_ERROR(response.answers.front().answer);
    if (const auto* answer = std::get_if<typename TypedQuery::Answer>(&*response.answers.front().answer)) {
      co_return *answer;
    }
  }
  co_return MakeError(ErrorCode::kCorrupt, "shard {} sent a malformed answer", source.volume.group);
}

Task<std::optional<std::string>> SnapshotCut::FindAbandonedFile() {
  for (const SnapshotSource& source : publish_.sources) {
    if (!source.is_live() || !source.paths.empty()) continue;
    ListUnfinishedQuery query{.omits_open_files = true};
    do {
      const Result<UnfinishedPage> page = co_await RunQuery(source, Version(), query);
      if (!page.ok()) co_return std::nullopt;
      if (!page->files.empty()) {
        const UnfinishedFile& file = *std::ranges::max_element(page->files, {}, &UnfinishedFile::cause);
        co_return fmt::format("volume {:?}: {}", source.volume.name, DescribeUnfinishedFile(file));
      }
      query.cursor = page->next_cursor;
    } while (!query.cursor.empty());
  }
  co_return std::nullopt;
}

auto SnapshotCut::ListOpenFiles() -> Task<Result<std::set<OpenFile>>> {
  std::set<OpenFile> files;
  for (const SnapshotSource& source : publish_.sources) {
    if (!source.is_live() || !source.paths.empty()) continue;
    ROWAN_CO_ASSIGN_OR_RETURN(const UnfinishedPage page, co_await RunQuery(source, Version(), ListUnfinishedQuery()));
    std::vector<Task<Result<Attributes>>> queries;
    for (const UnfinishedFile& file : page.files) {
      if (file.inode) queries.push_back(RunQuery(source, Version(), GetAttributesQuery{file.inode}));
    }
    for (const Result<Attributes>& attributes : co_await RunAll(std::move(queries))) {
      if (attributes.code() == ErrorCode::kStale) continue;
      ROWAN_CO_RETURN_IF_ERROR(attributes);
      files.insert({&source, attributes->inode, attributes->content_version});
    }
  }
  co_return files;
}

Task<Status> SnapshotCut::CheckSnapshotFinished(const SnapshotSource& source, Version snapshot) {
  if (publish_.allows_unfinished_snapshots) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(const UnfinishedPage page, co_await RunQuery(source, snapshot, ListUnfinishedQuery()));
  if (page.files.empty()) co_return Status();
  co_return MakeError(ErrorCode::kNotPermitted,
                      "snapshot {0}@{1} has unfinished files (when it was taken: {2}); `rowan volume unfinished "
                      "{0}@{1}` lists them, and --allow-unfinished publishes them as they are",
                      source.volume.name, source.snapshot_name, DescribeUnfinishedFile(page.files.front()));
}

Task<Result<Version>> SnapshotCut::FindNamedSnapshot(const SnapshotSource& source) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await RunQuery(source, Version(), ListSnapshotsQuery()));
  const auto found = std::ranges::find(snapshots, source.snapshot_name, &SnapshotInfo::name);
  if (found != snapshots.end()) co_return found->version;
  co_return MakeError(ErrorCode::kNotFound, "volume {:?} has no snapshot {:?}", source.volume.name,
                      source.snapshot_name);
}

Task<Result<Version>> SnapshotCut::ComposeSnapshot(const SnapshotSource& source, std::string name) {
  // Writers need not wait while the shard builds it.
  if (drained_volumes_.erase(source.volume.id) > 0) std::ignore = co_await DrainVolume(source, Duration::zero());
  const ComposeSnapshotRequest request{source.volume.group, source.volume.id, std::move(name), source.base_snapshot,
                                       source.paths};
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Version composite, co_await CallShard(source, request));
    if (composite) co_return composite;
  }
}

Task<Result<Version>> SnapshotCut::TakeSnapshot(const SnapshotSource& source) {
  CreateSnapshotRequest request{.group = source.volume.group,
                                .volume = source.volume.id,
                                .name = MakeSnapshotName(publish_.channel, publish_.attempt),

                                .hold_id = source.is_live() ? hold_id_ : 0,
                                .source_snapshot = source.snapshot,
                                .attempt = publish_.attempt};
  if (!source.snapshot_name.empty()) {
    ROWAN_CO_ASSIGN_OR_RETURN(request.source_snapshot, co_await FindNamedSnapshot(source));
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckSnapshotFinished(source, request.source_snapshot));
  }
  const Result<SnapshotInfo> snapshot = co_await CallShard(source, request);
  if (source.is_live()) co_await ResumeVolume(source);
  ROWAN_CO_RETURN_IF_ERROR(snapshot);
  if (!source.paths.empty()) co_return co_await ComposeSnapshot(source, request.name);
  co_return snapshot->version;
}

Task<Result<std::vector<Version>>> SnapshotCut::TakeSnapshots() {
  std::vector<Task<Result<Version>>> tasks;
  for (const SnapshotSource& source : publish_.sources) tasks.push_back(TakeSnapshot(source));
  std::vector<Version> versions;
  for (const Result<Version>& version : co_await RunAll(std::move(tasks))) {
    ROWAN_CO_RETURN_IF_ERROR(version);
    versions.push_back(*version);
  }
  co_return versions;
}

}  // namespace rowan
