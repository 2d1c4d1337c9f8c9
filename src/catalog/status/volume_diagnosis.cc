#include "catalog/status/volume_diagnosis.h"

#include <deque>

#include "base/quantities.h"
#include "catalog/state/catalog_commands.h"
#include "rpc/schema/shard.h"
#include "rpc/schema/storage_class.h"

namespace rowan {
namespace {

using enum ProblemKind;

// A write that does not fit is refused whole, so the usage stops short of the quota.
constexpr uint64_t kQuotaWarningPercent = 95;
// Covers an election, and the recall of a silent host's write leases.
constexpr Duration kMaxSnapshotDelay = 60s;
constexpr Duration kMaxTransactionIdleTime = 1h;
constexpr size_t kMaxUnfinishedFileCount = 5;
constexpr size_t kMaxProblemsPerKind = 10;
constexpr size_t kVolumesPerRequest = 16;

template <typename... Arguments>
Problem MakeNotice(ProblemKind kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {Severity::kNotice, fmt::format(format, std::forward<Arguments>(arguments)...), kind};
}

struct CheckedVolume {
  VolumeInfo info;
  // The channels whose newest release has the volume, so that their next publish will probably need it.
  std::vector<std::string> channels;
  std::string cursor;  // Of the next ListUnfinishedQuery.
  size_t unfinished_file_count = 0;
};

std::map<GroupId, std::deque<CheckedVolume>> ListVolumesByShard(const CatalogState& state) {
  std::map<std::string, std::vector<std::string>> channels_by_volume;
  for (const auto& [name, channel] : state.channels) {
    if (channel.releases.empty()) continue;
    for (const ReleasedVolume& released : channel.releases.rbegin()->second.release.volumes) {
      channels_by_volume[released.name].push_back(name);
    }
  }
  std::map<GroupId, std::deque<CheckedVolume>> volumes_by_shard;
  for (const auto& [name, id] : state.volume_names) {
    if (const Result<VolumeInfo> volume = FindActiveVolume(state, name); volume.ok()) {
      volumes_by_shard[volume->group].push_back({*volume, std::move(channels_by_volume[name])});
    }
  }
  return volumes_by_shard;
}

class ShardCheck {
 public:
  ShardCheck(CatalogReplica& replica, GroupId shard, Duration timeout, std::vector<Problem>& problems)
      : replica_(replica), shard_(shard), deadline_(replica.runtime().Now() + timeout), problems_(problems) {}

  Task<> Run(std::deque<CheckedVolume> volumes) {
    if (const auto spaces = co_await CallShard(ListVolumeSpaceRequest{shard_, /*includes_backups=*/true});
        spaces.ok()) {
      for (const CheckedVolume& volume : volumes) {
        const auto space = spaces->find(volume.info.id);
        if (space == spaces->end()) continue;
        std::ranges::move(DiagnoseVolume(volume.info.name, space->second, replica_.runtime().GetWallTime(),
                                         replica_.options().max_mirror_lag),
                          std::back_inserter(problems_));
      }
    }
    co_await CheckClassMoves(volumes);
    std::erase_if(volumes, [](const CheckedVolume& volume) { return volume.channels.empty(); });
    co_await CheckUnfinishedFiles(std::move(volumes));
  }

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> CallShard(Request request) {
    const Duration timeout = deadline_ - replica_.runtime().Now();
    if (timeout <= Duration::zero()) co_return MakeError(ErrorCode::kUnavailable, "shard {} is too slow", shard_);
    co_return co_await replica_.context().cluster.GetGroupClient(shard_).Call(request, timeout);
  }

  Task<> CheckClassMoves(const std::deque<CheckedVolume>& volumes) {
    if (std::ranges::none_of(volumes,
                             [](const CheckedVolume& volume) { return volume.info.cold_policy.has_value(); })) {
      co_return;
    }
    const Result<std::map<VolumeId, Status>> errors = co_await CallShard(ListClassMoveErrorsRequest{shard_});
    if (!errors.ok()) co_return;
    for (const CheckedVolume& volume : volumes) {
      if (const auto error = errors->find(volume.info.id); error != errors->end()) {
        problems_.push_back(MakeNotice(kOther, "data of volume {} cannot move {}; it stays where it is, and is retried",
                                       volume.info.name, error->second));
      }
    }
  }

  // Sends one batch at a time. A volume with further pages returns to the end of `volumes`.
  Task<> CheckUnfinishedFiles(std::deque<CheckedVolume> volumes) {
    while (!volumes.empty()) {
      ValidateRequest request{shard_};
      for (size_t index = 0; index < std::min(volumes.size(), kVolumesPerRequest); ++index) {
        request.queries.push_back(
            {.view = {volumes[index].info.id},
             .query = ListUnfinishedQuery{.omits_open_files = true, .cursor = volumes[index].cursor}});
      }
      const Result<ValidateResponse> response = co_await CallShard(request);
      if (!response.ok() || response->answers.empty() || response->answers.size() > request.queries.size()) co_return;
      for (const auto& entry : response->answers) {
        CheckedVolume volume = std::move(volumes.front());
        volumes.pop_front();
        const auto* page = entry.answer.ok() ? std::get_if<UnfinishedPage>(&*entry.answer) : nullptr;
        if (page == nullptr) continue;
        ReportUnfinishedFiles(*page, volume);
        volume.cursor = page->next_cursor;
        if (!volume.cursor.empty() && volume.unfinished_file_count == 0) volumes.push_back(std::move(volume));
      }
    }
  }

  void ReportUnfinishedFiles(const UnfinishedPage& page, CheckedVolume& volume) {
    for (const UnfinishedFile& file : page.files) {
      if (++volume.unfinished_file_count > kMaxUnfinishedFileCount) return;
      problems_.push_back(MakeNotice(
          kPublishBlocked, "the next publish of {0} is blocked: in volume {1}, {2}; see `rowan volume unfinished {1}`",
          fmt::join(volume.channels, ", "), volume.info.name, DescribeUnfinishedFile(file)));
    }
  }

  CatalogReplica& replica_;
  const GroupId shard_;
  const TimePoint deadline_;
  std::vector<Problem>& problems_;
};

void DiagnoseMoves(const CatalogState& state, std::vector<Problem>& problems) {
  for (const auto& [id, record] : state.volumes) {
    if (!record.move_target || HasLiveMajority(state.topology, state.topology.groups.at(record.move_target))) continue;
    problems.push_back(MakeNotice(kPublishBlocked,
                                  "volume {0} cannot be published while its move waits for shard-{1}; start that "
                                  "shard's servers, or cancel the move with `rowan volume move {0} shard-{2}`",
                                  record.info.name, record.move_target, record.info.group));
  }
}

// Sorted, so that the list does not depend on the order of the shards' answers.
std::vector<Problem> LimitProblems(std::vector<Problem> problems) {
  std::ranges::sort(problems, {}, [](const Problem& problem) { return std::tie(problem.kind, problem.description); });
  std::vector<Problem> limited;
  for (auto begin = problems.begin(); begin != problems.end();) {
    const auto end = std::ranges::upper_bound(problems, begin->kind, {}, &Problem::kind);
    const auto count = static_cast<size_t>(end - begin);
    std::copy_n(begin, std::min(count, kMaxProblemsPerKind), std::back_inserter(limited));
    if (count > kMaxProblemsPerKind) {
      limited.push_back(MakeNotice(begin->kind, "{} more findings of the kind {} are not listed",
                                   count - kMaxProblemsPerKind, GetProblemKindName(begin->kind)));
    }
    begin = end;
  }
  return limited;
}

}  // namespace

std::vector<Problem> DiagnoseVolume(const std::string& name, const VolumeSpace& space, WallTime now,
                                    Duration max_mirror_lag) {
  std::vector<Problem> problems;
  if (space.quota_bytes > 0 &&
      space.used_bytes >= space.quota_bytes - space.quota_bytes / 100 * (100 - kQuotaWarningPercent)) {
    problems.push_back(MakeNotice(kVolumeAtQuota,
                                  "volume {0} uses {1} of its quota of {2}; delete files, or run `rowan volume resize "
                                  "{0} --quota SIZE`",
                                  name, FormatSize(space.used_bytes), FormatSize(space.quota_bytes)));
  }
  if (space.mirrored_time && now - *space.mirrored_time > max_mirror_lag) {
    problems.push_back(MakeNotice(kMirrorBehind,
                                  "the mirror {} still shows its source as of {}; check that `rowan mirror` runs", name,
                                  FormatTime(*space.mirrored_time)));
  }
  if (space.oldest_mirror_snapshot_time && now - *space.oldest_mirror_snapshot_time > max_mirror_lag) {
    problems.push_back(MakeNotice(kMirrorBehind,
                                  "a mirror of volume {0} lacks the changes since {1}; check that `rowan mirror` runs, "
                                  "or give the mirror up with `rowan mirror {0} --detach`",
                                  name, FormatTime(*space.oldest_mirror_snapshot_time)));
  }
  if (const auto& idlest = space.idlest_transaction; idlest && now - idlest->change_time > kMaxTransactionIdleTime) {
    problems.push_back(
        MakeNotice(kOther,
                   "volume {0} has {1} open transactions, and that of user {2} on host {3:?} in {4:?} has "
                   "been idle since {5}; commit or abort it, as it keeps deleted data (`rowan transaction list {0}`)",
                   name, space.transaction_count, idlest->user_id, idlest->host_name, idlest->path,
                   FormatTime(idlest->change_time)));
  }
  if (const std::optional<ScheduleProgress>& schedule = space.schedule) {
    if (now - schedule->next_time > kMaxSnapshotDelay) {
      problems.push_back(MakeNotice(kScheduleOverdue,
                                    "volume {0} has not taken the scheduled snapshot of {1}; see `rowan volume show "
                                    "{0}`, and the log of its shard's leader",
                                    name, FormatTime(schedule->next_time)));
    } else if (!schedule->has_last_snapshot) {
      problems.push_back(MakeNotice(kScheduleOverdue,
                                    "the newest scheduled snapshot of volume {0} has failed or was deleted, and the "
                                    "next is due at {1}; see `rowan snapshot list {0}`",
                                    name, FormatTime(schedule->next_time)));
    }
  }
  return problems;
}

Task<> DiagnoseVolumes(CatalogReplica& replica, Duration timeout, std::vector<Problem>& problems) {
  std::vector<Problem> all_problems;
  DiagnoseMoves(replica.state(), all_problems);
  std::deque<ShardCheck> checks;
  TaskGroup tasks;
  for (auto& [shard, volumes] : ListVolumesByShard(replica.state())) {
    tasks.Spawn(checks.emplace_back(replica, shard, timeout, all_problems).Run(std::move(volumes)));
  }
  co_await tasks.Join();
  problems = LimitProblems(std::move(all_problems));
}

}  // namespace rowan
