#include "meta/reclamation/compactor.h"

#include "base/log.h"
#include "payload/storage_classes.h"
#include "volume/map/chunk.h"

namespace rowan {
namespace {

constexpr Duration kMaxRoundDuration = 2s;
// For the relocations of one page of candidates.
constexpr Duration kMaxStepDuration = 4s;
// The payload in flight while a caller waits.
constexpr size_t kMaxBufferBytes = 4 * kMaxObjectBytes;
constexpr Duration kFillRefreshInterval = 500ms;
constexpr Duration kCatalogTimeout = 2s;
// Above kLazyStoreFill, the pause between two periodic passes.
constexpr Duration kMinPassInterval = 1s;
// When space is short, dead objects are deleted after this time, although some reads must then restart.
constexpr Duration kShortGracePeriod = 500ms;
// Candidates wait at most this long for others to fill the window, because their sources may die meanwhile.
constexpr Duration kMaxScanDuration = 50ms;
// After a relocation from another storage class has failed, none is tried for this long.
constexpr Duration kColdRetryDelay = 1min;
constexpr Duration kMaxPublishDelay = 2s;
constexpr uint64_t kMinPublishGarbageBytes = 4 * kMiB;
constexpr size_t kMaxPagesPerStep = 256;
constexpr size_t kMaxPackedBytes = kMiB;
// A turn of the loop that is shorter has had hardly any other work.
constexpr Duration kMinBusyTurnDuration = 200us;

// Yields once, and again for up to `max_duration` while the loop has other work.
Task<> YieldWhileBusy(Runtime& runtime, Duration max_duration) {
  const TimePoint deadline = runtime.Now() + max_duration;
  TimePoint turn_time;
  do {
    turn_time = runtime.Now();
    co_await runtime.Yield();
  } while (runtime.Now() - turn_time >= kMinBusyTurnDuration && runtime.Now() < deadline);
}

uint32_t SumLengths(const CompactionCandidate& candidate) {
  return static_cast<uint32_t>(volume::SumLengths(candidate.extents));
}

VolumeId GetVolume(const CompactionCandidate& candidate) { return candidate.extents.front().source.object.volume; }

// Each result is for one new object.
std::vector<std::vector<CompactionCandidate>> PackCandidates(std::vector<CompactionCandidate> candidates) {
  std::vector<std::vector<CompactionCandidate>> batches;
  // The bytes that only snapshots hold die together with them, so they get objects of their own.
  for (const bool is_history : {false, true}) {
    size_t batch_bytes = kMaxPackedBytes;
    for (CompactionCandidate& candidate : candidates) {
      if (candidate.is_history != is_history) continue;
      batch_bytes += SumLengths(candidate);
      if (batch_bytes > kMaxPackedBytes || GetVolume(candidate) != GetVolume(batches.back().front())) {
        batches.emplace_back();
        batch_bytes = SumLengths(candidate);
      }
      batches.back().push_back(std::move(candidate));
    }
  }
  return batches;
}

// Each result has the extents of one source object, and the smallest comes first.
std::vector<std::vector<CompactionCandidate>> GroupBySourceObject(std::span<const CompactionCandidate> candidates) {
  std::map<ObjectId, std::vector<CompactionCandidate>> batches_by_object;
  std::map<ObjectId, size_t> bytes_by_object;
  for (const CompactionCandidate& candidate : candidates) {
    std::map<ObjectId, std::vector<Extent>> extents_by_object;
    for (const Extent& extent : candidate.extents) {
      // Shared extents can add up to more than one object holds.
      if ((bytes_by_object[extent.source.object] += extent.source.length) <= kMaxObjectBytes) {
        extents_by_object[extent.source.object].push_back(extent);
      }
    }
    for (auto& [object, extents] : extents_by_object) {
      batches_by_object[object].push_back({candidate.inode, std::move(extents)});
    }
  }
  std::vector<std::vector<CompactionCandidate>> batches;
  batches.reserve(batches_by_object.size());
  for (auto& [object, batch] : batches_by_object) {
    batches.push_back(std::move(batch));
  }
  std::ranges::sort(batches, {},
                    [&](const auto& batch) { return bytes_by_object.at(batch.front().extents.front().source.object); });
  return batches;
}

}  // namespace

Compactor::Compactor(NodeContext context, Shard& shard, ObjectRewriter& rewriter, GarbageCollector& collector,
                     ShardOptions options)
    : context_(context), shard_(shard), rewriter_(rewriter), collector_(collector), options_(options) {
  tasks_.Spawn(RefreshFills());
  tasks_.Spawn(Run());
}

Task<> Compactor::RefreshFills() {
  while (true) {
    co_await context_.runtime.Sleep(kFillRefreshInterval);
    const Result<StoreFills> fills =
        co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(GetStoreFillsRequest{}, kCatalogTimeout);
    if (fills.ok()) {
      pacer_.RecordFills(fills->stores, GetCurrentDataFragmentCount(context_.cluster.topology()));
      rewriter_.payload().RecordStoreFills(fills->stores);
    }
    fills_refreshed_.NotifyAll();
    SetBehind(pacer_.IsBehind(context_.runtime.Now()));
    // A shard without changes asks only as often as it runs a regular pass.
    co_await WaitUntil(context_.runtime, shard_.proposal_completed(),
                       context_.runtime.Now() + options_.compaction_interval);
  }
}

void Compactor::SetBehind(bool is_behind) {
  auto& shard_count = context_.runtime.metrics().GetValue("shard_compaction_behind");
  shard_count -= std::exchange(is_behind_, is_behind) ? 1 : 0;
  shard_count += is_behind ? 1 : 0;
}

bool Compactor::DelaysPublish(VolumeId volume, LogIndex attempt) {
  const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(volume);
  if (!summary.ok() || summary->stored_bytes <
                           summary->referenced_bytes + std::max(summary->stored_bytes / 8, kMinPublishGarbageBytes)) {
    return false;
  }
  auto& [last_attempt, request_time] = publish_requests_[volume];
  if (last_attempt < attempt) {
    last_attempt = attempt;
    request_time = context_.runtime.Now();
    is_pass_requested_ = true;
    pass_requested_.NotifyAll();
  }
  return completed_pass_start_time_ < request_time && context_.runtime.Now() < request_time + kMaxPublishDelay;
}

Task<> Compactor::Run() {
  Runtime& runtime = context_.runtime;
  for (TimePoint regular_time = runtime.Now() + options_.compaction_interval;;) {
    if (!is_pass_requested_) {
      co_await WaitUntil(runtime, pass_requested_,
                         runtime.Now() + std::min(kMinPassInterval, options_.compaction_interval));
    }
    const TimePoint start_time = runtime.Now();
    const bool is_regular = std::exchange(is_pass_requested_, false) || start_time >= regular_time;
    if (!is_regular && pacer_.store_fill() <= kLazyStoreFill) continue;
    const Status status = co_await RunPeriodicPass(is_regular);
    if (is_regular) completed_pass_start_time_ = start_time;
    if (!status.ok()) LogDebug("shard {}: compaction failed: {}", shard_.group().id(), status);
    if (is_regular) regular_time = runtime.Now() + options_.compaction_interval;
  }
}

Task<Status> Compactor::RunPeriodicPass(bool is_regular) {
  Runtime& runtime = context_.runtime;
  const auto find_candidates = [&](ShardState& state) {
    const bool may_duplicate = pacer_.has_fills() && !shard_.group().IsSpaceLow();
    return state.garbage().FindPeriodicCandidates(
        {pacer_.GetSettledFill(runtime.Now()), is_regular, may_duplicate, rewriter_.attachment().generation()});
  };
  Candidates candidates;
  size_t candidate_bytes = 0;
  TaskGroup steps;
  for (bool has_more_work = true; has_more_work || !candidates.empty();) {
    const size_t step_count = pacer_.GetConcurrentStepCount();
    Semaphore::Permit permit = co_await step_permits_.Acquire(CompactionPacer::kMaxConcurrentStepCount / step_count);
    const TimePoint start_time = runtime.Now();
    const Limits limits{.window_bytes = pacer_.GetWindowBytes(),
                        .uses_reserve = pacer_.MayUseReserve(),
                        .requires_coding = pacer_.store_fill() > kLazyStoreFill,
                        .accepts_write_quorum = pacer_.IsSpaceRunningOut(),
                        .deadline = start_time + kMaxStepDuration};
    for (size_t page_count = 0; has_more_work && page_count < kMaxPagesPerStep &&
                                candidate_bytes < limits.window_bytes && runtime.Now() < start_time + kMaxScanDuration;
         ++page_count) {
      const TimePoint page_time = runtime.Now();
      ROWAN_CO_ASSIGN_OR_RETURN(std::optional<Candidates> page, co_await shard_.RunScan(find_candidates));
      has_more_work = page.has_value();
      if (!page) break;
      for (CompactionCandidate& candidate : *page) {
        candidate_bytes += SumLengths(candidates.emplace_back(std::move(candidate)));
      }
      if ((page_count + 1) % pacer_.GetPagesPerTurn() != 0) continue;
      co_await YieldWhileBusy(runtime, std::min(pacer_.GetRequestTime(runtime.Now() - page_time), kMaxScanDuration));
    }
    Candidates step_candidates;
    for (size_t step_bytes = 0; step_bytes < limits.window_bytes && step_candidates.size() < candidates.size();) {
      const uint32_t length = SumLengths(step_candidates.emplace_back(std::move(candidates[step_candidates.size()])));
      step_bytes += length;
      candidate_bytes -= length;
    }
    candidates.erase(candidates.begin(), candidates.begin() + std::ssize(step_candidates));
    steps.Spawn(RunPeriodicStep(std::move(step_candidates), limits, std::move(permit)));
    if (step_count == 1) co_await steps.Join();
    co_await runtime.Sleep(pacer_.GetPause(runtime.Now() - start_time));
    if (pacer_.NeedsNewFills()) co_await WaitUntil(runtime, fills_refreshed_, runtime.Now() + kFillRefreshInterval);
  }
  co_await steps.Join();
  ++runtime.metrics().GetValue("shard_compaction_passes_total");
  co_return {};
}

Task<> Compactor::RunPeriodicStep(Candidates candidates, Limits limits, Semaphore::Permit /*permit*/) {
  const uint64_t relocated_bytes = co_await RelocateAll(std::move(candidates), limits);
  pacer_.RecordRound(context_.runtime.Now(), relocated_bytes);
  if (prompt_deletion_.size() == 0) prompt_deletion_.Spawn(DeletePromptly());
}

Task<> Compactor::DeletePromptly() {
  while (pacer_.NeedsPromptDeletion(context_.runtime.Now())) {
    std::ignore = co_await collector_.Collect(std::min(kShortGracePeriod, options_.deletion_grace_period));
    co_await context_.runtime.Sleep(kShortGracePeriod / 4);
  }
}

Task<Result<GarbageReport>> Compactor::Compact(CompactionMode mode) {
  const Semaphore::Permit lock = co_await step_permits_.Acquire(CompactionPacer::kMaxConcurrentStepCount);
  const bool is_urgent = mode == CompactionMode::kUrgent;
  GarbageReport report{.has_more_work = true};
  for (const TimePoint deadline = context_.runtime.Now() + kMaxRoundDuration; context_.runtime.Now() < deadline;) {
    const auto find_candidates = [mode](ShardState& state) { return state.garbage().FindCompactionCandidates(mode); };
    ROWAN_CO_ASSIGN_OR_RETURN(auto candidates, co_await shard_.RunScan(find_candidates));
    if (!candidates) {
      report.has_more_work = false;
      break;
    }
    const Limits limits{.window_bytes = kMaxBufferBytes,
                        .uses_reserve = is_urgent,
                        .requires_coding = is_urgent,
                        .accepts_write_quorum = is_urgent,
                        .retries_by_object = is_urgent,
                        .deadline = context_.runtime.Now() + kMaxStepDuration};
    report.relocated_bytes += co_await RelocateAll(*std::move(candidates), limits);
    co_await context_.runtime.Yield();
  }
  co_return report;
}

Compactor::Candidates Compactor::TakeColdCandidates(Candidates& candidates) {
  const Topology& topology = context_.cluster.topology();
  const auto is_cold = [&](const Extent& extent) {
    const std::optional<ObjectUsage> usage = shard_.state().garbage().FindObject(extent.source.object);
    return usage && usage->forward && !GetStorageClass(topology, usage->forward->object.placement.group()).empty();
  };
  const auto is_default = [](const PlacementGroup& group) { return group.storage_class.empty(); };
  if (std::ranges::all_of(topology.placement_groups, is_default)) return {};
  Candidates cold_candidates;
  for (CompactionCandidate& candidate : std::exchange(candidates, {})) {
    (std::ranges::any_of(candidate.extents, is_cold) ? cold_candidates : candidates).push_back(std::move(candidate));
  }
  return cold_candidates;
}

Task<uint64_t> Compactor::RelocateAll(Candidates candidates, Limits limits) {
  Semaphore buffer_space(limits.window_bytes);
  std::vector<Task<Result<uint64_t>>> relocations;
  // A class that is down must not fail the batches of the default class, and its data frees no space there.
  Candidates cold_candidates = TakeColdCandidates(candidates);
  if (limits.requires_coding || context_.runtime.Now() < cold_retry_time_) cold_candidates.clear();
  std::vector<Candidates> batches = PackCandidates(std::move(candidates));
  const size_t hot_batch_count = batches.size();
  std::ranges::move(PackCandidates(std::move(cold_candidates)), std::back_inserter(batches));
  relocations.reserve(batches.size());
  for (const Candidates& batch : batches) relocations.push_back(Relocate(batch, limits, buffer_space));
  uint64_t relocated_bytes = 0;
  Candidates refused_candidates;
  size_t batch_index = 0;
  for (const Result<uint64_t>& byte_count : co_await RunAll(std::move(relocations))) {
    if (batch_index < hot_batch_count) {
      rewriter_.RecordResult(byte_count.code());
    } else if (!byte_count.ok() && byte_count.code() != ErrorCode::kBusy) {
      cold_retry_time_ = context_.runtime.Now() + kColdRetryDelay;
    }
    if (byte_count.ok()) relocated_bytes += *byte_count;
    if (!byte_count.ok()) LogDebug("shard {}: a relocation failed: {}", shard_.group().id(), byte_count.status());
    if (limits.retries_by_object && byte_count.code() == ErrorCode::kNoSpace) {
      std::ranges::copy(batches[batch_index], std::back_inserter(refused_candidates));
    }
    ++batch_index;
  }
  // An object is freed only when all its extents have moved, so passes that succeed in part would fill the reserve.
  for (Candidates& batch : GroupBySourceObject(refused_candidates)) {
    const Result<uint64_t> byte_count = co_await Relocate(std::move(batch), limits, buffer_space);
    rewriter_.RecordResult(byte_count.code());
    if (!byte_count.ok()) break;
    relocated_bytes += *byte_count;
  }
  context_.runtime.metrics().GetValue("shard_relocated_bytes_total") += relocated_bytes;
  co_return relocated_bytes;
}

Task<Result<uint64_t>> Compactor::Relocate(Candidates candidates, const Limits& limits, Semaphore& buffer_space) {
  std::vector<ObjectRange> sources;
  for (const CompactionCandidate& candidate : candidates) {
    for (const Extent& extent : candidate.extents) sources.push_back(extent.source);
  }
  const auto object_size = static_cast<uint32_t>(SumLengths(sources));
  const Semaphore::Permit space = co_await buffer_space.Acquire(object_size);
  if (context_.runtime.Now() > limits.deadline) {
    co_return MakeError(ErrorCode::kBusy, "the deadline passed before a relocation of {} bytes began", object_size);
  }
  Coding coding = Coding::kNever;
  if (GetCurrentDataFragmentCount(context_.cluster.topology()) > 1) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume,
                              co_await context_.cluster.FindVolume(sources.front().object.volume));
    if (volume.redundancy == Redundancy::kAuto) {
      coding = limits.requires_coding ? Coding::kRequired : Coding::kWithAllFragments;
    }
  }
  Result<PlacementChoice> choice = rewriter_.payload().ChoosePlacement(object_size, coding);
  PutOptions put_options{.needs_all_fragments = true, .uses_reserve = limits.uses_reserve};
  if (limits.accepts_write_quorum && coding == Coding::kRequired && choice.code() == ErrorCode::kUnavailable) {
    // Every coded group has a store down. A write quorum is as durable as the writes that wait for the space (I2).
    const Result<PlacementChoice> degraded = rewriter_.payload().ChoosePlacement(object_size, Coding::kWithQuorum);
    if (degraded.ok() && degraded->placement.is_coded()) {
      choice = degraded;
      put_options.needs_all_fragments = false;
    }
  }
  ROWAN_CO_RETURN_IF_ERROR(choice);
  if (const PlacementGroupId group = choice->placement.group(); !choice->placement.is_coded()) {
    put_options.needs_all_fragments = !limits.accepts_write_quorum;
    if (put_options.needs_all_fragments && !rewriter_.payload().AreAllMembersReady(group)) {
      co_return MakeError(ErrorCode::kUnavailable, "no group of copies has all its stores available");
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attachment::ObjectReservation object,
                            co_await rewriter_.Rewrite(std::move(sources), *choice, put_options));

  std::vector<Task<Status>> commits;
  for (uint32_t offset = 0; const CompactionCandidate& candidate : candidates) {
    const StoredRange payload{{*object, offset, SumLengths(candidate)}, object_size};
    commits.push_back(rewriter_.attachment().Relocate({candidate.inode, candidate.extents, payload}));
    offset += payload.range.length;
  }
  uint64_t relocated_bytes = 0;
  for (auto candidate = candidates.begin(); const Status& status : co_await RunAll(std::move(commits))) {
    relocated_bytes += status.ok() ? SumLengths(*candidate) : 0;
    ++candidate;
  }
  co_return relocated_bytes;
}

}  // namespace rowan
