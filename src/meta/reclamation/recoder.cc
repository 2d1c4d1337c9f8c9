#include "meta/reclamation/recoder.h"

#include "base/log.h"
#include "meta/reclamation/object_lookup.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

// One volume's turn in a round.
constexpr Duration kMaxTurnDuration = 2s;
constexpr Duration kFillRefreshInterval = 1min;
constexpr size_t kMinWindowBytes = 256 * kKiB;
constexpr size_t kWindowBytesPerStore = kMiB;
constexpr size_t kMaxWindowBytes = 256 * kMiB;

size_t GetWindowLimit(const Topology& topology) {
  const size_t store_count = std::ranges::count_if(
      topology.nodes, [](const auto& entry) { return IsStoreOfClass(entry.second, {}) && entry.second.is_live; });
  return std::clamp(store_count * kWindowBytesPerStore, kMaxObjectBytes, kMaxWindowBytes);
}

}  // namespace

Recoder::Recoder(NodeContext context, Shard& shard, ObjectRewriter& rewriter, ShardOptions options)
    : context_(context), shard_(shard), rewriter_(rewriter), options_(options) {
  tasks_.Spawn(Run());
}

Task<> Recoder::Run() {
  while (true) {
    co_await context_.runtime.Sleep(options_.compaction_interval);
    TimePoint refresh_time = context_.runtime.Now();
    for (bool has_more_work = true; has_more_work;) {
      if (context_.runtime.Now() >= refresh_time) {
        co_await balancer_.Refresh();
        refresh_time = context_.runtime.Now() + kFillRefreshInterval;
      }
      has_more_work = (co_await RunRound(/*request_time=*/std::nullopt)).has_more_work;
    }
  }
}

Task<GarbageReport> Recoder::RunRound(std::optional<TimePoint> request_time) {
  const Semaphore::Permit lock = co_await round_mutex_.Acquire();
  if (request_time) {
    balancer_.Stop();  // The caller waits for free space, and balancing frees none.
  }
  GarbageReport report;
  // Coded groups exist only from feature version 2 on, which forwards need. Forwards also take space on the shard.
  if (!MayHaveForwards(context_.cluster.topology()) || shard_.group().IsSpaceLow()) co_return report;
  const std::vector<VolumeId> volumes = shard_.state().queries().ListVolumes();
  std::erase_if(scanners_, [&](const auto& entry) { return !std::ranges::binary_search(volumes, entry.first); });
  for (const VolumeId volume : volumes) {
    RecodingScanner& scanner =
        scanners_.try_emplace(volume, context_.cluster, balancer_, volume, options_).first->second;
    co_await RecodeVolume(volume, scanner, request_time, report);
  }
  co_return report;
}

Task<> Recoder::RecodeVolume(VolumeId volume, RecodingScanner& scanner, std::optional<TimePoint> request_time,
                             GarbageReport& report) {
  const bool is_forced = request_time.has_value();
  Runtime& runtime = context_.runtime;
  const Result<VolumeInfo> info = co_await context_.cluster.FindVolume(volume);
  // A deleted volume may be restored, so its objects keep a closed group, and with it a drain, from finishing.
  const bool is_deleted = info.code() == ErrorCode::kStale;
  if (!info.ok() && !is_deleted) co_return;
  const uint32_t data_fragment_count = is_deleted || info->redundancy == Redundancy::kAuto
                                           ? GetCurrentDataFragmentCount(context_.cluster.topology())
                                           : 1;
  if (is_forced && scanner.HasFinishedForcedPass(*request_time)) {
    co_return;
  }
  const bool was_scanning = scanner.is_scanning();
  scanner.Update(shard_.state(), {data_fragment_count, is_deleted}, runtime.Now(), is_forced);
  for (const TimePoint deadline = runtime.Now() + kMaxTurnDuration;
       scanner.is_scanning() && runtime.Now() < deadline;) {
    const TimePoint start_time = runtime.Now();
    co_await FlushCachesGradually(runtime, shard_);
    std::vector<Task<Status>> batches;
    std::vector<ObjectRange> taken_objects;
    const size_t batch_bytes = std::min(window_bytes_, balancer_.GetMaxBatchBytes());
    for (size_t count = std::min(window_bytes_ / batch_bytes, kMaxWindowBytes / kMaxObjectBytes);
         count > 0 && scanner.is_scanning(); --count) {
      std::ignore = co_await shard_.RunScan([&](ShardState& state) { return scanner.TouchBatch(state, batch_bytes); });
      std::vector<ObjectRange> objects = scanner.TakeBatch(shard_.state(), batch_bytes);
      std::ranges::copy(objects, std::back_inserter(taken_objects));
      if (!objects.empty()) batches.push_back(RecodeBatch(std::move(objects), data_fragment_count, report));
      co_await runtime.Yield();
    }
    Status error;
    for (const Status& status : co_await RunAll(std::move(batches))) {
      if (!status.ok()) error = status;
    }
    if (!error.ok()) {
      LogDebug("cannot recode objects of volume {}: {}", volume, error);
      scanner.RecordFailure(runtime.Now());
      balancer_.Stop();  // Its model has counted the failed moves.
      if (error.code != ErrorCode::kNoSpace) co_return;
      scanner.ForgetForcedPass();
      scanner.ReturnBatch(shard_.state(), taken_objects);
      report.has_more_work |= is_forced && window_bytes_ > kMinWindowBytes;
      window_bytes_ = std::max(window_bytes_ / 4, kMinWindowBytes);
      co_return;
    }
    // Foreground work gets the shard's loop and the stores to itself for half of the time.
    if (!is_forced) co_await runtime.Sleep(runtime.Now() - start_time);
  }
  report.has_more_work |= scanner.is_scanning() || (was_scanning && is_forced && *request_time != TimePoint::max() &&
                                                    !scanner.HasFinishedForcedPass(*request_time));
}

Task<Status> Recoder::RecodeBatch(std::vector<ObjectRange> objects, uint32_t data_fragment_count,
                                  GarbageReport& report) {
  const Result<uint64_t> byte_count = co_await ForwardToNewObject(objects, data_fragment_count);
  rewriter_.RecordResult(byte_count.code());
  if (byte_count.ok()) {
    report.relocated_bytes += *byte_count;
    context_.runtime.metrics().GetValue("shard_recoded_bytes_total") += *byte_count;
    window_bytes_ = std::min(window_bytes_ + *byte_count / 4, GetWindowLimit(context_.cluster.topology()));
  }
  if (byte_count.ok() || byte_count.code() == ErrorCode::kNoSpace || objects.size() == 1) {
    co_return byte_count.status();
  }
  std::vector<ObjectRange> readable_objects = co_await ListReadableObjects(context_, shard_, objects);
  if (!readable_objects.empty() && readable_objects.size() < objects.size()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RecodeBatch(std::move(readable_objects), data_fragment_count, report));
  }
  co_return byte_count.status();
}

Task<Result<uint64_t>> Recoder::ForwardToNewObject(std::vector<ObjectRange> objects, uint32_t data_fragment_count) {
  const bool is_coded = data_fragment_count > 1;
  std::vector<ObjectRange> sources;
  for (const ObjectRange& object : objects) {
    const std::optional<ObjectUsage> usage = shard_.state().garbage().FindObject(object.object);
    sources.push_back(usage && usage->forward ? *usage->forward : object);
  }
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckStorage());
  const std::optional<Placement> balanced = balancer_.TakeTarget(SumLengths(sources), data_fragment_count);
  ROWAN_CO_ASSIGN_OR_RETURN(const PlacementChoice choice,
                            balanced ? PlacementChoice{*balanced}
                                     : rewriter_.payload().ChoosePlacement(
                                           SumLengths(sources), is_coded ? Coding::kRequired : Coding::kNever));
  // A narrower code takes more space than it frees, as copies do.
  const bool may_grow = !is_coded || std::ranges::any_of(sources, [&](const ObjectRange& source) {
    return source.object.placement.data_fragment_count() > data_fragment_count;
  });
  const PutOptions options{.needs_all_fragments = true, .uses_reserve = !may_grow, .leaves_headroom = may_grow};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attachment::ObjectReservation target,
                            co_await rewriter_.Rewrite(std::move(sources), choice, options));
  co_return co_await shard_.Propose(ForwardObjects{context_.cluster.self().id, *target, std::move(objects)});
}

}  // namespace rowan
