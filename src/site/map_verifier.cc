#include "site/map_verifier.h"

#include <ranges>

#include "base/log.h"
#include "rpc/schema/map_check.h"
#include "volume/map/map_balance.h"
#include "volume/replica/replica_volume.h"

namespace rowan {
namespace {

constexpr Duration kShardTimeout = 5s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kScrubPartInterval = 1s;
constexpr Duration kDamageCheckInterval = 1s;

using PageReader = std::function<Task<Result<DifferencePage>>(ReadDifferenceRequest)>;

struct SnapshotSummary {
  uint64_t digest = 0;
  uint64_t balance = 0;  // See map_balance.h.
};

// Passes each term of the balance to `visit_term`, if that is set.
Task<Result<SnapshotSummary>> SummarizeSnapshot(ReadDifferenceRequest request, PageReader read_page,
                                                std::function<void(InodeId, uint64_t)> visit_term = {}) {
  SnapshotSummary summary;
  do {
    ROWAN_CO_ASSIGN_OR_RETURN(DifferencePage page, co_await read_page(request));
    for (const auto& [key, value] : page.changes) {
      summary.digest += volume::ComputeRecordDigest(key, value.value_or(""));
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const auto changes, volume::DecodeChanges(page));
    const auto add_term = [&](InodeId inode, uint64_t term) {
      summary.balance += term;
      if (visit_term) visit_term(inode, term);
    };
    for (const volume::DecodedChange& change : changes) {
      std::visit([&](const auto& record) { volume::VisitTerms(change.key.inode, record, add_term); }, change.record);
    }
    request.cursor = std::move(page.next_cursor);
  } while (!request.cursor.empty());
  co_return summary;
}

Task<Result<DifferencePage>> ReadLocalPage(MapStore& maps, ReadDifferenceRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await maps.YieldAndCheckpoint());
  // Otherwise the page could be one of a snapshot that is being staged again.
  const View view{request.volume, request.target_snapshot};
  if (!maps.replica().HasSnapshot(view)) co_return MakeError(ErrorCode::kStale, "the snapshot has been dropped");
  co_return maps.replica().ReadDifference(request);
}

Task<Result<DifferencePage>> ReadShardPage(ClusterView& cluster, ReadDifferenceRequest request) {
  const ReadComparedDifferenceRequest call{std::move(request)};
  co_return co_await cluster.GetGroupClient(call.difference.group).Call(call, kShardTimeout);
}

}  // namespace

MapVerifier::MapVerifier(StagingContext& context) : context_(context), is_verified_(context.maps.IsVerified()) {
  if (!is_verified_) tasks_.Spawn(CompareAllMaps());
  tasks_.Spawn(RunScrubs());
}

Status MapVerifier::CheckIsVerified() const {
  if (is_verified_) return {};
  return MakeError(ErrorCode::kUnavailable, "it has yet to compare its maps with the shards'");
}

Status MapVerifier::CheckAnswer(const ViewQuery& query, const Result<Answer>& answer) const {
  const auto volume = damaged_inodes_.find(query.view.volume);
  if (volume == damaged_inodes_.end()) return {};
  // These answers have only records that exist.
  const bool is_single_record =
      std::holds_alternative<GetAttributesQuery>(query.query) || std::holds_alternative<LookupQuery>(query.query);
  const InodeId inode = GetProperties(query.query).inode;
  if (!inode || (is_single_record && answer.ok())) return {};
  const auto has_inode = [&](const auto& entry) { return entry.second.contains(inode); };
  const auto snapshot = volume->second.find(query.view.snapshot);
  // A map that is not checked yet may have the damage of any other.
  if (snapshot != volume->second.end() ? !has_inode(*snapshot) : std::ranges::none_of(volume->second, has_inode)) {
    return {};
  }
  return MakeError(ErrorCode::kIoError, "inode {} lacks map records in snapshot {} of volume {}; run `rowan fsck`",
                   inode, query.view.snapshot, query.view.volume);
}

Task<> MapVerifier::CompareAllMaps() {
  SnapshotReplica& replica = context_.maps.replica();
  std::set<View> equal_views;
  // A map that is staged meanwhile may rest on a damaged one, so it ends only with a pass that finds nothing to do.
  for (Backoff backoff(context_.node.runtime, kMinRetryDelay, kMaxRetryDelay);; co_await backoff.Wait()) {
    bool has_partial_snapshot = false;
    std::vector<View> views;
    for (const VolumeId volume : replica.ListVolumes()) {
      has_partial_snapshot |= replica.GetPartialSnapshot(volume).has_value();
      for (const Version snapshot : replica.ListSnapshots(volume)) {
        if (!equal_views.contains({volume, snapshot})) views.push_back({volume, snapshot});
      }
    }
    if (views.empty() && !has_partial_snapshot) break;
    for (const View& view : views) {
      const Status status = co_await CompareMap(view);
      if (!context_.maps.status().ok()) co_return;
      if (status.ok()) equal_views.insert(view);
    }
  }
  if (!equal_views.empty()) LogInfo("compared {} staged maps with the shards'", equal_views.size());
  is_verified_ = true;
  // The damaged inodes are not stored, so a restart must find them again.
  co_await TrackDamagedInodes();
  context_.maps.MarkVerified();
}

Task<> MapVerifier::TrackDamagedInodes() {
  SnapshotReplica& replica = context_.maps.replica();
  for (; !damaged_inodes_.empty(); co_await context_.node.runtime.Sleep(kDamageCheckInterval)) {
    std::vector<View> new_views;
    for (auto volume = damaged_inodes_.begin(); volume != damaged_inodes_.end();) {
      auto& [id, snapshots] = *volume;
      bool is_checked = !replica.GetPartialSnapshot(id);
      for (const Version snapshot : replica.ListSnapshots(id)) {
        if (snapshots.contains(snapshot)) continue;
        new_views.push_back({id, snapshot});
        is_checked = false;
      }
      if (is_checked) {
        std::erase_if(snapshots, [&](const auto& entry) { return !replica.HasSnapshot({volume->first, entry.first}); });
      }
      const bool is_whole =
          is_checked && std::ranges::all_of(snapshots | std::views::values, &std::set<InodeId>::empty);
      volume = is_whole ? damaged_inodes_.erase(volume) : std::next(volume);
    }
    for (const View& view : new_views) std::ignore = co_await FindDamagedInodes(view);
  }
}

Task<Status> MapVerifier::FindDamagedInodes(View view) {
  std::map<InodeId, uint64_t> balances;
  const auto add_term = [&](InodeId inode, uint64_t term) {
    if ((balances[inode] += term) == 0) balances.erase(inode);
  };
  const ReadDifferenceRequest request{GroupId(), view.volume, Version(), view.snapshot};
  ROWAN_CO_RETURN_IF_ERROR(
      co_await SummarizeSnapshot(request, std::bind_front(ReadLocalPage, std::ref(context_.maps)), add_term));
  ROWAN_CO_RETURN_IF_ERROR(context_.maps.status());
  std::set<InodeId>& inodes = damaged_inodes_[view.volume][view.snapshot];
  for (const auto& [inode, balance] : balances) inodes.insert(inode);
  if (!inodes.empty()) {
    LogWarning("{} inodes lack records in snapshot {} of volume {}, and give errors", inodes.size(), view.snapshot,
               view.volume);
  }
  co_return {};
}

Task<Status> MapVerifier::CompareMap(View view) {
  ClusterView& cluster = context_.node.cluster;
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await cluster.FindVolume(view.volume));
  const ReadDifferenceRequest request{volume.group, view.volume, Version(), view.snapshot};
  const Result<SnapshotSummary> expected =
      co_await SummarizeSnapshot(request, std::bind_front(ReadShardPage, std::ref(cluster)));
  if (expected.code() == ErrorCode::kVolumeMoved) cluster.ForgetVolume(view.volume);
  ROWAN_CO_RETURN_IF_ERROR(expected);
  // This site may have the only whole copy, and could not stage the shard's.
  if (expected->balance != 0) {
    LogWarning("the shard lacks records of snapshot {} of volume {:?}; keeping the staged map", view.snapshot,
               volume.name);
    co_return co_await FindDamagedInodes(view);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(
      const SnapshotSummary actual,
      co_await SummarizeSnapshot(request, std::bind_front(ReadLocalPage, std::ref(context_.maps))));
  if (actual.digest != expected->digest) {
    context_.maps.SetError(MakeError(ErrorCode::kCorrupt, "snapshot {} of volume {:?} differs from the shard's",
                                     view.snapshot, volume.name));
  }
  co_return context_.maps.status();
}

Task<> MapVerifier::RunScrubs() {
  Runtime& runtime = context_.node.runtime;
  const Duration interval = context_.options.map_scrub_interval;
  // A random start reaches a site that restarts more often than the interval.
  for (Duration delay = runtime.GetRandomDuration(interval);;) {
    co_await runtime.Sleep(delay);
    const Result<bool> is_pass_complete = co_await context_.maps.VerifyNextPart();
    if (!is_pass_complete.ok()) co_return context_.maps.SetError(is_pass_complete.status());
    delay = *is_pass_complete ? interval : kScrubPartInterval;
  }
}

}  // namespace rowan
