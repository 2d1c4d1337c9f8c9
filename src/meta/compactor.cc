#include "meta/compactor.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kMaxRoundDuration = 2s;
// The payload in flight. Nobody waits for a periodic pass, so its bursts are kept short.
constexpr size_t kMaxBufferBytes = 4 * kMaxObjectBytes;
constexpr size_t kMaxPeriodicBufferBytes = 2 * kMiB;
constexpr size_t kMaxPackedBytes = kMiB;

uint32_t SumLengths(const CompactionCandidate& candidate) {
  uint32_t length = 0;
  for (const Extent& extent : candidate.extents) length += extent.source.length;
  return length;
}

// Each result is for one new object.
std::vector<std::vector<CompactionCandidate>> PackCandidates(std::vector<CompactionCandidate> candidates) {
  std::vector<std::vector<CompactionCandidate>> batches;
  size_t batch_bytes = 0;
  for (CompactionCandidate& candidate : candidates) {
    batch_bytes += SumLengths(candidate);
    if (batches.empty() || batch_bytes > kMaxPackedBytes) {
      batches.emplace_back();
      batch_bytes = SumLengths(candidate);
    }
    batches.back().push_back(std::move(candidate));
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

Compactor::Compactor(NodeContext context, Shard& shard, ObjectRewriter& rewriter, ShardOptions options)
    : context_(context), shard_(shard), rewriter_(rewriter), options_(options) {
  tasks_.Spawn(Run());
}

Task<> Compactor::Run() {
  while (true) {
    co_await context_.runtime.Sleep(options_.compaction_interval);
    Result<GarbageReport> report;
    do {
      report = co_await Compact(CompactionMode::kPeriodic);
    } while (report.ok() && report->has_more_work);
    if (!report.ok()) LogDebug("shard {}: compaction failed: {}", shard_.group().id(), report.status());
  }
}

Task<Result<GarbageReport>> Compactor::Compact(CompactionMode mode) {
  const Semaphore::Permit lock = co_await pass_mutex_.Acquire();
  Semaphore buffer_space(mode == CompactionMode::kPeriodic ? kMaxPeriodicBufferBytes : kMaxBufferBytes);
  GarbageReport report{.has_more_work = true};
  for (const TimePoint deadline = context_.runtime.Now() + kMaxRoundDuration; context_.runtime.Now() < deadline;) {
    const TimePoint start_time = context_.runtime.Now();
    const auto find_candidates = [mode](ShardState& state) { return state.garbage().FindCompactionCandidates(mode); };
    ROWAN_CO_ASSIGN_OR_RETURN(auto candidates, co_await shard_.RunScan(find_candidates));
    if (!candidates) {
      report.has_more_work = false;
      break;
    }
    std::vector<Task<Result<uint64_t>>> relocations;
    const std::vector<std::vector<CompactionCandidate>> batches = PackCandidates(*std::move(candidates));
    relocations.reserve(batches.size());
    for (const std::vector<CompactionCandidate>& batch : batches) {
      relocations.push_back(Relocate(batch, mode, buffer_space));
    }
    std::vector<CompactionCandidate> refused_candidates;
    size_t batch_index = 0;
    // A relocation that fails, usually because of a concurrent write, is left to the next pass.
    for (const Result<uint64_t>& byte_count : co_await RunAll(std::move(relocations))) {
      rewriter_.RecordResult(byte_count.code());
      if (byte_count.ok()) report.relocated_bytes += *byte_count;
      if (mode == CompactionMode::kUrgent && byte_count.code() == ErrorCode::kNoSpace) {
        std::ranges::copy(batches[batch_index], std::back_inserter(refused_candidates));
      }
      ++batch_index;
    }
    // An object is freed only when all its extents have moved, so passes that succeed in part would fill the reserve.
    for (std::vector<CompactionCandidate>& batch : GroupBySourceObject(refused_candidates)) {
      const Result<uint64_t> byte_count = co_await Relocate(std::move(batch), mode, buffer_space);
      rewriter_.RecordResult(byte_count.code());
      if (!byte_count.ok()) {
        break;
      }
      report.relocated_bytes += *byte_count;
    }
    // Commits and validations share this loop, and get it to themselves for half of the time.
    co_await (mode == CompactionMode::kPeriodic ? context_.runtime.Sleep(context_.runtime.Now() - start_time)
                                                : context_.runtime.Yield());
  }
  context_.runtime.metrics().GetValue("shard_relocated_bytes_total") += report.relocated_bytes;
  co_return report;
}

Task<Result<uint64_t>> Compactor::Relocate(std::vector<CompactionCandidate> candidates, CompactionMode mode,
                                           Semaphore& buffer_space) {
  std::vector<ObjectRange> sources;
  for (const CompactionCandidate& candidate : candidates) {
    for (const Extent& extent : candidate.extents) sources.push_back(extent.source);
  }
  const auto object_size = static_cast<uint32_t>(SumLengths(sources));
  const Semaphore::Permit space = co_await buffer_space.Acquire(object_size);
  const bool is_urgent = mode == CompactionMode::kUrgent;
  Coding coding = Coding::kNever;
  if (GetCurrentDataFragmentCount(context_.cluster.topology()) > 1) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume,
                              co_await context_.cluster.FindVolume(sources.front().object.volume));
    // Copies of coded data could take the whole reserve of full stores, and free nothing.
    if (volume.redundancy == Redundancy::kAuto) coding = is_urgent ? Coding::kRequired : Coding::kWithAllFragments;
  }
  Result<PlacementChoice> choice = rewriter_.payload().ChoosePlacement(object_size, coding);
  PutOptions put_options{.needs_all_fragments = true, .uses_reserve = is_urgent};
  if (coding == Coding::kRequired && choice.code() == ErrorCode::kUnavailable) {
    // Every coded group has a store down. A write quorum is as durable as the writes that wait for the space (I2).
    const Result<PlacementChoice> degraded = rewriter_.payload().ChoosePlacement(object_size, Coding::kWithQuorum);
    if (degraded.ok() && degraded->placement.is_coded()) {
      choice = degraded;
      put_options.needs_all_fragments = false;
    }
  }
  ROWAN_CO_RETURN_IF_ERROR(choice);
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
