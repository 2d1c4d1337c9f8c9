#include "meta/recoder.h"

#include "base/log.h"

namespace rowan {
namespace {

// One volume's turn in a round.
constexpr Duration kMaxTurnDuration = 2s;
constexpr size_t kMinWindowBytes = 256 * kKiB;
constexpr size_t kWindowBytesPerStore = kMiB;
constexpr size_t kMaxWindowBytes = 256 * kMiB;
// The halves of a smaller batch are not worth coding. It also bounds the attempts if every object is lost.
constexpr size_t kMinSplitBytes = 2 * kRewritePayloadOptions.min_coded_object_bytes;
// Bounds the wait for the record cache of a busy shard to become clean.
constexpr int kMaxPartialFlushes = 1024;

size_t GetWindowLimit(const Topology& topology) {
  const size_t store_count = std::ranges::count_if(
      topology.nodes, [](const auto& entry) { return entry.second.kind == NodeKind::kStore && entry.second.is_live; });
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
    for (bool has_more_work = true; has_more_work;) {
      has_more_work = (co_await RunRound(/*is_forced=*/false)).has_more_work;
    }
  }
}

Task<GarbageReport> Recoder::RunRound(bool is_forced) {
  const Semaphore::Permit lock = co_await round_mutex_.Acquire();
  GarbageReport report;
  // Coded groups exist only from feature version 2 on, which forwards need. Forwards also take space on the shard.
  if (!HasCodedGroups(context_.cluster.topology()) || shard_.group().IsSpaceLow()) co_return report;
  const std::vector<VolumeId> volumes = shard_.state().queries().ListVolumes();
  std::erase_if(scanners_, [&](const auto& entry) { return !std::ranges::binary_search(volumes, entry.first); });
  for (const VolumeId volume : volumes) {
    RecodingScanner& scanner = scanners_.try_emplace(volume, context_.cluster, volume, options_).first->second;
    co_await RecodeVolume(volume, scanner, is_forced, report);
  }
  co_return report;
}

Task<> Recoder::RecodeVolume(VolumeId volume, RecodingScanner& scanner, bool is_forced, GarbageReport& report) {
  Runtime& runtime = context_.runtime;
  const Result<VolumeInfo> info = co_await context_.cluster.FindVolume(volume);
  // A deleted volume may be restored, so its objects keep a closed group, and with it a drain, from finishing.
  const bool is_deleted = info.code() == ErrorCode::kStale;
  if (!info.ok() && !is_deleted) co_return;
  const uint32_t data_fragment_count = is_deleted || info->redundancy == Redundancy::kAuto
                                           ? GetCurrentDataFragmentCount(context_.cluster.topology())
                                           : 1;
  scanner.Update(shard_.state(), {data_fragment_count, is_deleted}, runtime.Now(), is_forced);
  for (const TimePoint deadline = runtime.Now() + kMaxTurnDuration;
       scanner.is_scanning() && runtime.Now() < deadline;) {
    const TimePoint start_time = runtime.Now();
    // A listing flushes the record cache, which would otherwise stall the loop.
    for (int count = 0; count < kMaxPartialFlushes && shard_.state().FlushCachesPartly(); ++count) {
      co_await runtime.Yield();
    }
    std::vector<Task<Status>> batches;
    std::vector<ObjectRange> taken_objects;
    const size_t batch_bytes = std::min(window_bytes_, kMaxObjectBytes);
    for (size_t count = window_bytes_ / batch_bytes; count > 0 && scanner.is_scanning(); --count) {
      std::ignore = co_await shard_.RunScan([&](ShardState& state) { return scanner.TouchBatch(state, batch_bytes); });
      std::vector<ObjectRange> objects = scanner.TakeBatch(shard_.state(), batch_bytes);
      std::ranges::copy(objects, std::back_inserter(taken_objects));
      if (!objects.empty()) batches.push_back(RecodeBatch(std::move(objects), data_fragment_count > 1, report));
      co_await runtime.Yield();
    }
    Status error;
    for (const Status& status : co_await RunAll(std::move(batches))) {
      if (!status.ok()) error = status;
    }
    if (!error.ok()) {
      LogDebug("cannot recode objects of volume {}: {}", volume, error);
      scanner.RecordFailure(runtime.Now());
      if (error.code != ErrorCode::kNoSpace) co_return;
      scanner.ReturnBatch(shard_.state(), taken_objects);
      report.has_more_work |= is_forced && window_bytes_ > kMinWindowBytes;
      window_bytes_ = std::max(window_bytes_ / 4, kMinWindowBytes);
      co_return;
    }
    // Foreground work gets the shard's loop and the stores to itself for half of the time.
    if (!is_forced) co_await runtime.Sleep(runtime.Now() - start_time);
  }
  report.has_more_work |= scanner.is_scanning();
}

Task<Status> Recoder::RecodeBatch(std::vector<ObjectRange> objects, bool is_coded, GarbageReport& report) {
  const Result<uint64_t> byte_count = co_await ForwardToNewObject(objects, is_coded);
  if (byte_count.ok()) {
    report.relocated_bytes += *byte_count;
    context_.runtime.metrics().GetValue("shard_recoded_bytes_total") += *byte_count;
    window_bytes_ = std::min(window_bytes_ + *byte_count / 4, GetWindowLimit(context_.cluster.topology()));
  }
  if (byte_count.code() != ErrorCode::kNotFound || objects.size() == 1 || SumLengths(objects) < kMinSplitBytes) {
    co_return byte_count.status();
  }
  const auto middle = objects.begin() + std::ssize(objects) / 2;
  const Status first_status = co_await RecodeBatch({objects.begin(), middle}, is_coded, report);
  ROWAN_CO_RETURN_IF_ERROR(co_await RecodeBatch({middle, objects.end()}, is_coded, report));
  co_return first_status;
}

Task<Result<uint64_t>> Recoder::ForwardToNewObject(std::vector<ObjectRange> objects, bool is_coded) {
  std::vector<ObjectRange> sources;
  for (const ObjectRange& object : objects) {
    const std::optional<ObjectUsage> usage = shard_.state().garbage().FindObject(object.object);
    sources.push_back(usage && usage->forward ? *usage->forward : object);
  }
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckStorage());
  ROWAN_CO_ASSIGN_OR_RETURN(
      const PlacementChoice choice,
      rewriter_.payload().ChoosePlacement(SumLengths(sources), is_coded ? Coding::kRequired : Coding::kNever));
  const PutOptions options{.needs_all_fragments = true, .uses_reserve = is_coded, .leaves_headroom = !is_coded};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attachment::ObjectReservation target,
                            co_await rewriter_.Rewrite(std::move(sources), choice, options));
  co_return co_await shard_.Propose(ForwardObjects{context_.cluster.self().id, *target, std::move(objects)});
}

}  // namespace rowan
