#include "meta/recoder.h"

#include "base/log.h"

namespace rowan {
namespace {

// One volume's turn in a round.
constexpr Duration kMaxTurnDuration = 2s;
constexpr size_t kStoresPerBatch = 4;
constexpr size_t kMaxConcurrentBatches = 64;
// Bounds the wait for the record cache of a busy shard to become clean.
constexpr int kMaxPartialFlushes = 1024;

size_t CountConcurrentBatches(const Topology& topology) {
  const size_t store_count = std::ranges::count_if(
      topology.nodes, [](const auto& entry) { return entry.second.kind == NodeKind::kStore && entry.second.is_live; });
  return std::min(1 + store_count / kStoresPerBatch, kMaxConcurrentBatches);
}

}  // namespace

Recoder::Recoder(NodeContext context, Shard& shard, ObjectRewriter& rewriter, ShardOptions options)
    : context_(context), shard_(shard), rewriter_(rewriter), options_(options) {
  tasks_.Spawn(Run());
}

Task<> Recoder::Run() {
  while (true) {
    co_await context_.runtime.Sleep(options_.compaction_interval);
    for (bool has_more_work = true; has_more_work;)
      has_more_work = (co_await RunRound(/*is_forced=*/false)).has_more_work;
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
    report.relocated_bytes += co_await RecodeVolume(volume, scanner, is_forced);
    report.has_more_work |= scanner.is_scanning() && !scanner.IsWaitingToRetry(context_.runtime.Now());
  }
  co_return report;
}

Task<uint64_t> Recoder::RecodeVolume(VolumeId volume, RecodingScanner& scanner, bool is_forced) {
  Runtime& runtime = context_.runtime;
  const Result<VolumeInfo> info = co_await context_.cluster.FindVolume(volume);
  if (!info.ok()) {
    scanner.RecordFailure(runtime.Now());
    co_return 0;
  }
  const uint32_t data_fragment_count =
      info->redundancy == Redundancy::kAuto ? GetCurrentDataFragmentCount(context_.cluster.topology()) : 1;
  const bool is_coded = data_fragment_count > 1;
  scanner.Update(shard_.state(), data_fragment_count, runtime.Now(), is_forced);
  uint64_t recoded_bytes = 0;
  bool has_failed = false;
  for (const TimePoint deadline = runtime.Now() + kMaxTurnDuration;
       scanner.is_scanning() && !has_failed && runtime.Now() < deadline;) {
    const TimePoint start_time = runtime.Now();
    // A listing flushes the record cache, which would otherwise stall the loop.
    for (int count = 0; count < kMaxPartialFlushes && shard_.state().FlushCachesPartly(); ++count)
      co_await runtime.Yield();
    std::vector<Task<Result<uint64_t>>> batches;
    for (size_t count = CountConcurrentBatches(context_.cluster.topology()); count > 0 && scanner.is_scanning();
         --count) {
      std::vector<ObjectRange> objects = scanner.TakeBatch(shard_.state());
      if (!objects.empty()) batches.push_back(RecodeBatch(std::move(objects), is_coded));
      co_await runtime.Yield();
    }
    for (const Result<uint64_t>& byte_count : co_await RunAll(std::move(batches))) {
      if (!byte_count.ok()) LogDebug("cannot recode objects of volume {:?}: {}", info->name, byte_count.status());
      has_failed |= !byte_count.ok();
      recoded_bytes += byte_count.ok() ? *byte_count : 0;
    }
    // Foreground work gets the shard's loop and the stores to itself for half of the time.
    if (!is_forced) co_await runtime.Sleep(runtime.Now() - start_time);
  }
  if (has_failed) scanner.RecordFailure(runtime.Now());
  runtime.metrics().GetValue("shard_recoded_bytes_total") += recoded_bytes;
  co_return recoded_bytes;
}

Task<Result<uint64_t>> Recoder::RecodeBatch(std::vector<ObjectRange> objects, bool is_coded) {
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
