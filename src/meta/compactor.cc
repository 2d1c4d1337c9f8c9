#include "meta/compactor.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kMaxRoundDuration = 2s;
// The payload in memory. Nobody waits for a periodic pass, and its bursts, in three copies, would delay the leader's
// answers in the network.
constexpr size_t kMaxBufferBytes = 4 * kMaxObjectBytes;
constexpr size_t kMaxPeriodicBufferBytes = 512 * kKiB;

}  // namespace

Compactor::Compactor(NodeContext context, Shard& shard, PayloadClient& payload, ShardOptions options)
    : context_(context),
      shard_(shard),
      payload_(payload),
      options_(options),
      attachment_(context, shard.group().id(), {}) {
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
  const PackingOptions packing{.max_cached_write_bytes = 0, .puts = {.uses_reserve = mode == CompactionMode::kUrgent}};
  Semaphore buffer_space(mode == CompactionMode::kPeriodic ? kMaxPeriodicBufferBytes : kMaxBufferBytes);
  GarbageReport report{.has_more_work = true};
  for (const TimePoint deadline = context_.runtime.Now() + kMaxRoundDuration; context_.runtime.Now() < deadline;) {
    const TimePoint start_time = context_.runtime.Now();
    std::optional<std::vector<CompactionCandidate>> candidates =
        shard_.state().garbage().FindCompactionCandidates(mode);
    ROWAN_CO_RETURN_IF_ERROR(shard_.CheckStorage());
    if (!candidates) {
      report.has_more_work = false;
      break;
    }
    if (!candidates->empty()) ROWAN_CO_RETURN_IF_ERROR(co_await attachment_.GetGeneration());
    std::map<VolumeId, ObjectPacker> packers;
    std::vector<Task<Result<uint64_t>>> relocations;
    for (CompactionCandidate& candidate : *candidates) {
      const VolumeId volume = candidate.extents.front().source.object.volume;
      ObjectPacker& packer =
          packers.try_emplace(volume, context_.runtime, payload_, attachment_, volume, packing).first->second;
      relocations.push_back(Relocate(std::move(candidate), packer, buffer_space));
    }
    // A relocation that fails, usually because of a concurrent write, is left to the next pass.
    for (const Result<uint64_t>& byte_count : co_await RunAll(std::move(relocations))) {
      if (byte_count.ok()) report.relocated_bytes += *byte_count;
    }
    // Commits and validations share this loop, and get it to themselves for half of the time.
    co_await (mode == CompactionMode::kPeriodic ? context_.runtime.Sleep(context_.runtime.Now() - start_time)
                                                : context_.runtime.Yield());
  }
  context_.runtime.metrics().GetValue("shard_relocated_bytes_total") += report.relocated_bytes;
  co_return report;
}

Task<Result<uint64_t>> Compactor::Relocate(CompactionCandidate candidate, ObjectPacker& packer,
                                           Semaphore& buffer_space) {
  // Mapping the extents back to back makes their concatenation an ordinary read.
  ExtentMap concatenation;
  for (const Extent& extent : candidate.extents) {
    concatenation.extents.push_back({concatenation.file_size, extent.source});
    concatenation.file_size += extent.source.length;
  }
  const Semaphore::Permit space = co_await buffer_space.Acquire(concatenation.file_size);
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data,
                            co_await ReadFileRange(payload_, concatenation, {0, concatenation.file_size}));
  ROWAN_CO_ASSIGN_OR_RETURN(const PackedData packed, co_await packer.Store(std::move(data)));
  ROWAN_CO_RETURN_IF_ERROR(
      co_await attachment_.Relocate({candidate.inode, std::move(candidate.extents), packed.payload}));
  co_return concatenation.file_size;
}

}  // namespace rowan
