#include "meta/reclamation/archiver.h"

#include "base/log.h"
#include "meta/reclamation/object_lookup.h"
#include "meta/reclamation/recoding_rules.h"
#include "payload/storage_classes.h"
#include "volume/backup/lost_ranges.h"
#include "volume/shard/cold_objects.h"

namespace rowan {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr size_t kMaxConcurrentPasses = 8;
constexpr size_t kObjectsPerPage = 512;
// Passes that only time or writes call for are this many per `min_age`, at least one a day, and list for at most this
// share of the time.
constexpr int kPassesPerMinAge = 8;
constexpr Duration kMaxPassInterval = 24h;
constexpr int kListingTimeDivisor = 20;
// A pass gives up after so many failed batches in a row.
constexpr size_t kMaxFailureCount = 8;
constexpr Duration kMaxRetryDelay = 15s;
// Elections and restarts fail moves for less than this.
constexpr Duration kMinReportedErrorDuration = 5s;
// A bucket charges for each request and each byte that is read, so its objects are repacked later.
constexpr double kMinBucketTargetUtilization = 0.5;
// While a volume changes, a batch of less than half of a bucket's object waits this long for more.
constexpr Duration kMaxShortBatchDelay = 24h;
constexpr Duration kMinQuietDuration = 10s;

struct ListedObject {
  ObjectUsage usage;
  std::optional<ObjectUsage> target;
};

Result<std::vector<ListedObject>> ListPage(ShardState& state, VolumeId volume, const std::optional<ObjectId>& cursor) {
  ROWAN_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> usages,
                         state.garbage().ListObjects({.volume = volume, .after = cursor}, kObjectsPerPage));
  std::vector<ListedObject> page;
  page.reserve(usages.size());
  for (const ObjectUsage& usage : usages) {
    page.push_back({usage, usage.forward ? state.garbage().FindObject(usage.forward->object) : std::nullopt});
  }
  return page;
}

}  // namespace

struct Archiver::Pass {
  VolumeId volume;
  VolumeState& state;
  Goal goal;
  SealPoint seal_point;
  WallTime start_time;
  std::map<std::string, uint32_t, std::less<>> data_fragment_counts;  // By class, for the volume's redundancy.
  std::map<std::string, MoveBatch> batches;
  // Of the objects that are to enter the policy's class.
  WallTime first_cold_time = WallTime::max();
  WallTime last_write_time{};
  Status error;
  size_t failure_count = 0;  // Since the last success.
  TaskGroup moves;
};

Archiver::Archiver(NodeContext context, Shard& shard, ClassMover& mover)
    : context_(context), shard_(shard), mover_(mover), pass_permits_(kMaxConcurrentPasses) {
  tasks_.Spawn(Run());
}

std::map<VolumeId, Status> Archiver::ListErrors() const {
  std::map<VolumeId, Status> errors;
  for (const auto& [volume, state] : volumes_) {
    if (!state.error.ok() && context_.runtime.Now() >= state.first_error_time + kMinReportedErrorDuration) {
      errors[volume] = state.error;
    }
  }
  return errors;
}

Task<> Archiver::Run() {
  const auto is_cold = [](const PlacementGroup& group) { return !group.storage_class.empty(); };
  while (std::ranges::none_of(context_.cluster.topology().placement_groups, is_cold)) {
    co_await context_.cluster.topology_changed().Wait();
  }
  while (true) {
    co_await context_.runtime.Sleep(kCheckInterval);
    co_await StartDuePasses();
  }
}

Task<> Archiver::StartDuePasses() {
  const std::vector<VolumeId> volumes = shard_.state().queries().ListVolumes();
  std::erase_if(volumes_, [&](const auto& entry) {
    return !entry.second.is_in_pass && !std::ranges::binary_search(volumes, entry.first);
  });
  Goal common_goal;
  for (const PlacementGroup& group : context_.cluster.topology().placement_groups) {
    common_goal.group_count += group.storage_class.empty() ? 0 : 1;
    common_goal.closed_group_count += !group.storage_class.empty() && group.is_closed ? 1 : 0;
  }
  for (const VolumeId volume : volumes) {
    Goal goal = common_goal;
    // A deleted volume may be restored, so its objects still keep a closed group from emptying.
    if (!context_.cluster.topology().deleted_volumes.contains(volume)) {
      const Result<VolumeInfo> info = co_await context_.cluster.FindVolume(volume);
      if (info.ok() ? !info->cold_policy : info.code() != ErrorCode::kStale) continue;
      if (info.ok()) goal = {*info->cold_policy, info->redundancy, goal.group_count, goal.closed_group_count};
    }
    const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(volume);
    if (!summary.ok()) continue;
    VolumeState& state = volumes_[volume];
    if (state.is_in_pass && state.goal != goal) state.goal.reset();  // Ends the pass.
    if (state.is_in_pass || !IsPassDue(volume, state, goal, *summary)) continue;
    if (state.goal != goal) state = {.goal = goal};
    state.is_in_pass = true;
    tasks_.Spawn(RunPass(volume, state));
  }
}

bool Archiver::IsPassDue(VolumeId volume, VolumeState& state, const Goal& goal, const VolumeSummary& summary) {
  if (!goal.policy.revision && goal.closed_group_count == 0) return false;
  // A pass would repack the targets that the recall is about to empty.
  if (mover_.IsRecalling(volume)) return false;
  if (state.goal != goal) return true;
  const Duration idle_duration = context_.runtime.Now() - state.pass_end_time;
  if (idle_duration < kListingTimeDivisor * state.listing_duration) return false;
  if (!state.error.ok()) return idle_duration >= state.retry_delay;
  const ForwardTotals totals = shard_.state().garbage().GetForwardTotals(volume);
  state.target_garbage_bytes = std::min(state.target_garbage_bytes, totals.garbage_bytes);
  if (totals.garbage_bytes - state.target_garbage_bytes > totals.target_bytes / kTargetGarbageDivisor) return true;
  const bool has_changed = state.has_recalled || summary.version != state.summary.version ||
                           summary.stored_bytes != state.summary.stored_bytes;
  return !goal.policy.storage_class.empty() &&
         (has_changed || context_.runtime.GetWallTime() >= state.next_cold_time) &&
         idle_duration >= std::min(goal.policy.min_age / kPassesPerMinAge, kMaxPassInterval);
}

Task<> Archiver::RunPass(VolumeId volume, VolumeState& state) {
  Pass pass{volume, state, *state.goal};
  const Semaphore::Permit permit = co_await pass_permits_.Acquire();
  const bool is_continued = state.cursor.has_value();
  const Status status = co_await ListAndMove(pass);
  co_await pass.moves.Join();
  state.is_in_pass = false;
  state.pass_end_time = context_.runtime.Now();
  if (!status.ok()) pass.error = status;
  if (pass.error.ok()) {
    state.error = {};
    state.retry_delay = {};
    // The objects before the cursor have yet to be tried again.
    if (is_continued) state.goal.reset();
    co_return;
  }
  LogDebug("cannot move objects of volume {} between classes: {}", volume, pass.error);
  if (std::exchange(state.error, pass.error).ok()) state.first_error_time = context_.runtime.Now();
  state.retry_delay = std::min(2 * state.retry_delay + kCheckInterval, kMaxRetryDelay);
}

Task<Status> Archiver::ListAndMove(Pass& pass) {
  Runtime& runtime = context_.runtime;
  VolumeState& state = pass.state;
  ROWAN_CO_ASSIGN_OR_RETURN(state.summary, shard_.state().queries().GetVolumeSummary(pass.volume));
  state.target_garbage_bytes = shard_.state().garbage().GetForwardTotals(pass.volume).garbage_bytes;
  state.next_cold_time = WallTime::max();
  state.listing_duration = {};
  state.has_recalled = false;
  pass.seal_point = shard_.state().garbage().GetSealPoint();
  pass.start_time = runtime.GetWallTime();
  for (bool has_more = true; has_more;) {
    const TimePoint start_time = runtime.Now();
    co_await FlushCachesGradually(runtime, shard_);
    const auto list_page = [&](ShardState& shard_state) { return ListPage(shard_state, pass.volume, state.cursor); };
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ListedObject> page, co_await shard_.RunQuery(list_page));
    const Duration page_duration = runtime.Now() - start_time;
    state.listing_duration += page_duration;
    has_more = page.size() == kObjectsPerPage;
    for (const auto& [usage, target] : page) {
      if (state.goal != pass.goal || pass.failure_count >= kMaxFailureCount) co_return {};
      state.cursor = usage.object;
      const std::optional<std::string> storage_class = ChooseClass(usage, target ? &*target : nullptr, pass);
      if (!storage_class) continue;
      MoveBatch& batch =
          pass.batches.try_emplace(*storage_class, *storage_class, pass.goal.redundancy, pass.goal.policy.revision)
              .first->second;
      while (!mover_.AddToBatch(usage, batch)) co_await StartBatch(pass, batch);
    }
    // Foreground work gets the shard's loop to itself for half of the time.
    co_await runtime.Sleep(page_duration);
  }
  state.cursor.reset();
  for (auto& [storage_class, batch] : pass.batches) {
    if (ShouldWaitForMore(pass, batch)) continue;
    co_await StartBatch(pass, batch);
  }
  co_return {};
}

bool Archiver::ShouldWaitForMore(Pass& pass, const MoveBatch& batch) const {
  if (batch.storage_class != pass.goal.policy.storage_class || batch.byte_count >= kMaxBucketObjectBytes / 2 ||
      pass.first_cold_time == WallTime::max() || !batch.is_for_bucket) {
    return false;
  }
  const WallTime deadline = pass.first_cold_time + kMaxShortBatchDelay;
  const WallTime quiet_time = pass.last_write_time + kMinQuietDuration;
  WallTime& next_cold_time = pass.state.next_cold_time;
  if (pass.start_time >= deadline || (pass.start_time >= quiet_time && next_cold_time >= deadline)) return false;
  next_cold_time = std::min({next_cold_time, deadline, pass.start_time < quiet_time ? quiet_time : WallTime::max()});
  return true;
}

std::optional<std::string> Archiver::ChooseClass(const ObjectUsage& usage, const ObjectUsage* target,
                                                 Pass& pass) const {
  if (usage.is_forward_target || usage.object.generation == volume::kLostObjectGeneration) return std::nullopt;
  pass.last_write_time = std::max<WallTime>(pass.last_write_time, std::chrono::seconds(usage.age_origin));
  const Topology& topology = context_.cluster.topology();
  const ColdPolicy& policy = pass.goal.policy;
  const PlacementGroup* group =
      target != nullptr ? FindPlacementGroup(topology, target->object.placement.group()) : nullptr;
  const std::string_view present_class = group != nullptr ? group->storage_class : std::string_view();
  const bool is_in_class = present_class == policy.storage_class;
  // A held object that is still in the class may leave it after this pass.
  if (!policy.storage_class.empty() && (!is_in_class || IsHeldByRecall(usage, policy.revision, pass.start_time))) {
    const WallTime cold_time = GetColdTime(usage, policy);
    if (cold_time <= pass.start_time && pass.seal_point.IsSealed(usage.object)) {
      pass.first_cold_time = std::min(pass.first_cold_time, std::max(cold_time, policy.time));
      return policy.storage_class;
    }
    pass.state.next_cold_time = std::min(pass.state.next_cold_time, cold_time);
  }
  if (present_class.empty()) return std::nullopt;
  if (group->is_closed) return group->storage_class;
  // The volume is deleted.
  if (!policy.revision) return std::nullopt;
  const double utilization = static_cast<double>(target->referenced_bytes) / target->size;
  if (group->is_bucket) {
    return utilization < kMinBucketTargetUtilization ? std::optional(group->storage_class) : std::nullopt;
  }
  const auto [count, is_new] = pass.data_fragment_counts.try_emplace(group->storage_class, 1);
  if (is_new && pass.goal.redundancy == Redundancy::kAuto) {
    count->second = GetCurrentDataFragmentCount(topology, group->storage_class);
  }
  const bool should_recode = utilization < kMinTargetUtilization || IsLayoutOutdated(target->object, count->second);
  return should_recode ? std::optional(group->storage_class) : std::nullopt;
}

Task<> Archiver::StartBatch(Pass& pass, MoveBatch& batch) {
  Semaphore::Permit permit = co_await mover_.WaitForTurn(batch);
  pass.moves.Spawn(MoveAndRecord(pass, batch, std::move(permit)));
  batch.objects.clear();
  batch.byte_count = 0;
}

Task<> Archiver::MoveAndRecord(Pass& pass, MoveBatch batch, Semaphore::Permit /*permit*/) {
  // The policy may have changed while the batch waited.
  if (pass.state.goal != pass.goal) co_return;
  const Status status = co_await mover_.Move(batch);
  pass.failure_count = status.ok() ? 0 : pass.failure_count + 1;
  if (!status.ok()) pass.error = MakeError(status.code, "to class {}: {}", batch.storage_class, status);
}

}  // namespace rowan
