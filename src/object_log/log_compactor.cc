#include "object_log/log_compactor.h"

#include <algorithm>
#include <cmath>

namespace rowan {
namespace {

// Of the writable bytes. The rest is the garbage that keeps the cost of compaction bounded in a full log.
constexpr double kConversionFraction = 0.8;
constexpr double kNewObjectFraction = 0.93;
constexpr double kRepairFraction = 0.95;
constexpr double kRelocationFraction = 0.98;
constexpr Duration kRecentPutHalfLife = 4s;
constexpr size_t kMinSpareSegmentLimit = 2;
constexpr uint64_t kMinAllowedGarbage = 512 * kKiB;
// Copying a segment must gain this fraction of it, and more than the padding of the copy.
constexpr double kMinGainFraction = 0.02;
constexpr uint64_t kMinGainBytes = 8 * kKiB;
// A busy log copies a segment with less live data than this at once, because overwriting is faster than growing.
// So does an idle one, also with an active segment, such as that of small objects which have since been recoded.
constexpr double kNearlyEmptyFraction = 0.02;
constexpr size_t kMaxVictimCount = 64;
constexpr uint64_t kMaxRunGapBytes = 64 * kKiB;
constexpr size_t kMaxConcurrentReadCount = 32;

uint64_t GetEndOffset(const LogRecord& record) { return record.location.offset + record.location.GetRecordBytes(); }

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }
uint64_t ScaleBytes(uint64_t bytes, double factor) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * factor);
}

}  // namespace

Task<> LogCompactor::RefreshCapacity() {
  const uint64_t used_bytes = segments_.total_bytes();
  const Result<DiskSpace> space = co_await runtime_.disk().GetSpace();
  if (space.ok()) {
    // The margin is for the index and the node's other files.
    capacity_bytes_ =
        SubtractSaturating(used_bytes + space->available_bytes, std::min(space->total_bytes / 32, 128 * kMiB));
    nominal_capacity_bytes_ = space->total_bytes;
    if (options_.capacity_bytes != 0) {
      capacity_bytes_ = std::min(capacity_bytes_, options_.capacity_bytes);
      nominal_capacity_bytes_ = std::min(nominal_capacity_bytes_, options_.capacity_bytes);
    }
  }
  writer_.set_segment_bytes(GetSegmentBytes());
  const TimePoint now = runtime_.Now();
  const Duration elapsed = now - std::exchange(last_refresh_time_, now);
  recent_put_bytes_ =
      ScaleBytes(recent_put_bytes_, std::exp2(-ConvertToSeconds(elapsed) / ConvertToSeconds(kRecentPutHalfLife)));
}

uint64_t LogCompactor::GetSegmentBytes() const {
  const uint64_t size = std::max(options_.min_segment_bytes, index_.live_bytes() / 1024);
  return std::max(std::min({size, options_.max_segment_bytes, capacity_bytes_ / 32}), 16 * kKiB);
}

uint64_t LogCompactor::GetWritableBytes() const {
  // A segment ends with the first record that reaches its size.
  const uint64_t overshoot = std::min<uint64_t>(kMaxObjectBytes, capacity_bytes_ / 16);
  const uint64_t reserve = std::min(capacity_bytes_ / 16, 4 * options_.max_segment_bytes) + overshoot;
  return capacity_bytes_ - reserve;
}

uint64_t LogCompactor::GetLiveBytesLimit(PutKind kind) const {
  if (kind == PutKind::kConversion) return ScaleBytes(GetWritableBytes(), kConversionFraction);
  if (kind == PutKind::kRelocation) return ScaleBytes(GetWritableBytes(), kRelocationFraction);
  return ScaleBytes(GetWritableBytes(), kind == PutKind::kRepair ? kRepairFraction : kNewObjectFraction);
}

bool LogCompactor::HasCapacity(uint64_t size) const {
  const uint64_t queued_put_bytes = SubtractSaturating(writer_.queued_bytes(), relocation_bytes_);
  return segments_.total_bytes() + queued_put_bytes + size <= GetWritableBytes();
}

// Garbage that is left for a while grows without any copying, so a busy log with free space tolerates more.
uint64_t LogCompactor::GetAllowedGarbage() const {
  const uint64_t live_bytes = index_.live_bytes();
  return std::min(ScaleBytes(live_bytes, options_.max_garbage_ratio) + recent_put_bytes_ + kMinAllowedGarbage,
                  SubtractSaturating(GetWritableBytes(), live_bytes) / 4 * 3);
}

std::optional<SegmentNumber> LogCompactor::ChooseVictim(bool skips_active_segment) const {
  std::optional<SegmentNumber> victim;
  double best_gain_fraction = kMinGainFraction;
  for (const auto& [number, segment] : segments_.segments()) {
    if (number == failed_victim_ || segments_.spares().contains(number)) continue;
    if (skips_active_segment && writer_.IsWritable(number)) continue;
    const uint64_t gain = SubtractSaturating(segment.size, index_.GetLiveBytes(number));
    if (gain < kMinGainBytes || gain <= ScaleBytes(segment.size, best_gain_fraction)) continue;
    best_gain_fraction = static_cast<double>(gain) / static_cast<double>(segment.size);
    victim = number;
  }
  return victim;
}

std::vector<SegmentNumber> LogCompactor::ListNearlyEmptySegments(bool is_idle) const {
  std::vector<SegmentNumber> numbers;
  // A failure of one would fail them all again.
  if (failed_victim_ != 0) return numbers;
  for (const auto& [number, segment] : segments_.segments()) {
    const uint64_t live_bytes = index_.GetLiveBytes(number);
    if (live_bytes > ScaleBytes(segment.size, kNearlyEmptyFraction) || numbers.size() == kMaxVictimCount) continue;
    if (writer_.IsWritable(number) ? is_idle && segment.size > 2 * kMinAllowedGarbage : live_bytes > 0) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

Task<Result<bool>> LogCompactor::RunStep(bool is_urgent) {
  const bool is_busy = recent_put_bytes_ >= GetSegmentBytes();
  const bool keeps_spares = is_busy && !is_urgent && HasCapacity(2 * kMinSpareSegmentLimit * GetSegmentBytes());
  ROWAN_CO_ASSIGN_OR_RETURN(const bool has_released, co_await FreeEmptySegments(keeps_spares));
  if (has_released) co_return true;

  uint64_t garbage = SubtractSaturating(segments_.total_bytes(), index_.live_bytes() + writer_.queued_bytes());
  for (const SegmentNumber spare : segments_.spares()) {
    garbage = SubtractSaturating(garbage, segments_.segments().at(spare).size);
  }
  const bool is_idle = !is_busy && recent_put_bytes_ < kMinAllowedGarbage;
  std::vector<SegmentNumber> victims;
  if (keeps_spares || is_idle) victims = ListNearlyEmptySegments(is_idle);
  if (victims.empty() && (is_urgent || garbage > GetAllowedGarbage())) {
    if (const auto victim = ChooseVictim(/*skips_active_segment=*/is_busy && !is_urgent)) victims.push_back(*victim);
  }
  failed_victim_ = 0;
  if (victims.empty()) co_return false;
  ROWAN_CO_RETURN_IF_ERROR(co_await CompactSegments(std::move(victims)));
  ROWAN_CO_RETURN_IF_ERROR(co_await FreeEmptySegments(keeps_spares));
  co_return true;
}

Task<Result<bool>> LogCompactor::FreeEmptySegments(bool keeps_spares) {
  if (!keeps_spares) segments_.ClearSpares();
  std::vector<SegmentNumber> empty_segments;
  for (const auto& [number, segment] : segments_.segments()) {
    if (index_.GetLiveBytes(number) == 0 && !writer_.IsWritable(number) && !segments_.spares().contains(number)) {
      empty_segments.push_back(number);
    }
  }
  if (empty_segments.empty()) co_return false;
  // The saved index must not name these segments. On a full disk they go regardless: no live record is in them, and
  // the price is a rebuild of the index after a crash.
  const Status saved = index_.is_dirty() ? co_await index_.Checkpoint() : index_.status();
  if (!saved.ok() && saved.code != ErrorCode::kNoSpace) co_return saved;
  // Collection frees several seconds of puts at a time.
  const size_t spare_limit = std::max<size_t>(kMinSpareSegmentLimit, 2 * recent_put_bytes_ / GetSegmentBytes());
  for (const SegmentNumber number : empty_segments) {
    const uint64_t size = segments_.segments().at(number).size;
    const bool has_usual_size = size >= GetSegmentBytes() / 2 && size <= GetSegmentBytes() + 2 * kMaxObjectBytes;
    if (keeps_spares && has_usual_size && segments_.spares().size() < spare_limit) {
      segments_.AddSpare(number);
      ++runtime_.metrics().GetValue("object_log_spare_segments_total");
    } else {
      ROWAN_CO_RETURN_IF_ERROR(co_await segments_.Remove(number));
    }
  }
  co_return true;
}

Task<Status> LogCompactor::CompactSegments(std::vector<SegmentNumber> victims) {
  runs_.clear();
  run_bytes_ = 0;
  failed_victim_ = victims.front();
  for (const SegmentNumber number : victims) ROWAN_CO_RETURN_IF_ERROR(co_await RelocateLiveRecords(number));
  ROWAN_CO_RETURN_IF_ERROR(co_await RelocateRuns());
  for (const SegmentNumber number : victims) {
    if (index_.GetLiveBytes(number) > 0) index_.MarkCorrupt(fmt::format("it omits records of segment {}", number));
  }
  ROWAN_CO_RETURN_IF_ERROR(index_.status());
  failed_victim_ = 0;
  runtime_.metrics().GetValue("object_log_compacted_segments_total") += victims.size();
  co_return Status();
}

// The index lists the records, so that dead ones are not read, and a damaged header loses nothing.
Task<Status> LogCompactor::RelocateLiveRecords(SegmentNumber number) {
  if (writer_.IsWritable(number)) std::ignore = co_await writer_.Suspend();
  for (uint64_t offset = 0; index_.GetLiveBytes(number) > 0; co_await runtime_.Yield()) {
    const std::vector<LogRecord> records = index_.ListSegmentRecords(number, offset);
    if (records.empty()) break;
    offset = uint64_t{records.back().location.offset} + 1;
    for (const LogRecord& record : records) {
      if (index_.Find(record.object) == record.location) ROWAN_CO_RETURN_IF_ERROR(co_await QueueRelocation(record));
    }
  }
  co_return index_.status();
}

Task<Status> LogCompactor::QueueRelocation(LogRecord record) {
  const LogRecord* previous = runs_.empty() ? nullptr : &runs_.back().back();
  if (previous != nullptr && previous->location.segment == record.location.segment &&
      record.location.offset - GetEndOffset(*previous) <= kMaxRunGapBytes) {
    run_bytes_ += GetEndOffset(record) - GetEndOffset(*previous);
    runs_.back().push_back(record);
  } else {
    run_bytes_ += record.location.GetRecordBytes();
    runs_.push_back({record});
  }
  // Short batches keep the delay of the puts that share them short.
  if (run_bytes_ < options_.max_batch_bytes / 8 && runs_.size() < kMaxConcurrentReadCount) co_return Status();
  co_return co_await RelocateRuns();
}

Task<Status> LogCompactor::RelocateRuns() {
  std::vector<Task<Result<std::vector<Buffer>>>> reads;
  const std::vector<Run> runs = std::exchange(runs_, {});
  run_bytes_ = 0;
  reads.reserve(runs.size());
  for (const Run& run : runs) reads.push_back(ReadRun(run));
  const std::vector<Result<std::vector<Buffer>>> blocks = co_await RunAll(std::move(reads));
  Status result;
  std::vector<Future<Status>> relocations;
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    if (!blocks[run_index].ok()) {
      result = blocks[run_index].status();
      failed_victim_ = runs[run_index].front().location.segment;
      continue;
    }
    for (auto next_blocks = blocks[run_index]->begin(); const LogRecord& record : runs[run_index]) {
      relocations.push_back(writer_.Append(record.object, *next_blocks++, record.location));
      relocation_bytes_ += record.location.GetRecordBytes();
    }
  }
  for (const Future<Status>& relocation : relocations) {
    if (Status status = co_await relocation.Take(); !status.ok()) result = std::move(status);
  }
  runtime_.metrics().GetValue("object_log_relocated_bytes_total") += std::exchange(relocation_bytes_, 0);
  co_return result;
}

// Damaged blocks are copied as they are: their checksums keep them detectable, and the intact ones stay readable.
Task<Result<std::vector<Buffer>>> LogCompactor::ReadRun(const Run& run) {
  const ObjectLocation first = run.front().location;
  ROWAN_CO_ASSIGN_OR_RETURN(std::shared_ptr<File> file, co_await segments_.Open(first.segment));
  SegmentScanner scanner(std::move(file), first.segment, segments_.segments().at(first.segment).salt, first.offset,
                         GetEndOffset(run.back()) - first.GetBlocksOffset());
  std::vector<Buffer> blocks;
  for (const LogRecord& record : run) {
    ROWAN_CO_ASSIGN_OR_RETURN(blocks.emplace_back(), co_await scanner.ReadBlocks(record.location));
  }
  co_return blocks;
}

}  // namespace rowan
