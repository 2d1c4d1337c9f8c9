#include "payload/log/log_compactor.h"

#include <algorithm>
#include <cmath>

namespace rowan {
namespace {

// Of the writable bytes. The rest is the garbage that keeps the cost of compaction bounded in a full log.
constexpr double kNewObjectFraction = 0.93;
constexpr double kRepairFraction = 0.95;
constexpr double kRelocationFraction = 0.98;
constexpr Duration kRecentPutHalfLife = 4s;
constexpr size_t kMinSpareSegmentLimit = 2;
constexpr uint64_t kMinAllowedGarbage = 512 * kKiB;
// Copying a segment must gain this fraction of it, and more than the padding of the copy.
constexpr double kMinGainFraction = 0.02;
constexpr uint64_t kMinGainBytes = 8 * kKiB;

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
    if (options_.capacity_bytes != 0) capacity_bytes_ = std::min(capacity_bytes_, options_.capacity_bytes);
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
  if (kind == PutKind::kRelocation) return ScaleBytes(GetWritableBytes(), kRelocationFraction);
  return ScaleBytes(GetWritableBytes(), kind == PutKind::kRepair ? kRepairFraction : kNewObjectFraction);
}

bool LogCompactor::HasRoom(uint64_t size) const {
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

Task<Result<bool>> LogCompactor::RunStep(bool is_urgent) {
  const bool is_busy = recent_put_bytes_ >= GetSegmentBytes();
  const bool keeps_spares = is_busy && !is_urgent && HasRoom(2 * kMinSpareSegmentLimit * GetSegmentBytes());
  ROWAN_CO_ASSIGN_OR_RETURN(const bool has_released, co_await ReleaseEmptySegments(keeps_spares));
  if (has_released) co_return true;

  uint64_t garbage = SubtractSaturating(segments_.total_bytes(), index_.live_bytes() + writer_.queued_bytes());
  for (const SegmentNumber spare : segments_.spares()) {
    garbage = SubtractSaturating(garbage, segments_.segments().at(spare).size);
  }
  if (!is_urgent && garbage <= GetAllowedGarbage()) co_return false;
  const std::optional<SegmentNumber> victim = ChooseVictim(/*skips_active_segment=*/is_busy && !is_urgent);
  failed_victim_ = victim.value_or(0);
  if (!victim) co_return false;
  const Status compacted = co_await CompactSegment(*victim);
  ROWAN_CO_RETURN_IF_ERROR(co_await WaitForRelocations());
  ROWAN_CO_RETURN_IF_ERROR(compacted);
  failed_victim_ = 0;
  ++runtime_.metrics().GetValue("object_log_compacted_segments_total");
  ROWAN_CO_RETURN_IF_ERROR(co_await ReleaseEmptySegments(keeps_spares));
  co_return true;
}

Task<Result<bool>> LogCompactor::ReleaseEmptySegments(bool keeps_spares) {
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
  // Collection frees about a second of puts at a time.
  const size_t spare_limit = std::max<size_t>(kMinSpareSegmentLimit, recent_put_bytes_ / 3 / GetSegmentBytes());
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

Task<Status> LogCompactor::CompactSegment(SegmentNumber number) {
  if (writer_.IsWritable(number)) std::ignore = co_await writer_.Suspend();
  ROWAN_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await segments_.Open(number));
  SegmentScanner scanner(file, number, segments_.segments().at(number).salt, 0);
  while (index_.GetLiveBytes(number) > 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, co_await scanner.FindNextRecord());
    if (!record) break;
    if (index_.Find(record->object) == record->location) ROWAN_CO_RETURN_IF_ERROR(co_await Relocate(scanner, *record));
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await WaitForRelocations());
  if (index_.GetLiveBytes(number) == 0) co_return Status();

  // What is left has a damaged header.
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<LogRecord> records, co_await FindRecordsInIndex(number));
  for (const LogRecord& record : records) ROWAN_CO_RETURN_IF_ERROR(co_await Relocate(scanner, record));
  co_return Status();
}

Task<Result<std::vector<LogRecord>>> LogCompactor::FindRecordsInIndex(SegmentNumber number) {
  std::vector<LogRecord> records;
  for (std::optional<ObjectId> next = ObjectId(); next;) {
    size_t visited_count = 0;
    index_.ScanObjects(*std::exchange(next, std::nullopt), [&](const LogRecord& record) {
      if (++visited_count > kMaxStoreListSize) next = record.object;
      if (!next && record.location.segment == number) records.push_back(record);
      return !next;
    });
    ROWAN_CO_RETURN_IF_ERROR(index_.status());
    co_await runtime_.Yield();
  }
  co_return records;
}

// Damaged blocks are copied as they are: their checksums keep them detectable, and the intact ones stay readable.
Task<Status> LogCompactor::Relocate(SegmentScanner& scanner, LogRecord record) {
  ROWAN_CO_ASSIGN_OR_RETURN(Buffer blocks, co_await scanner.ReadBlocks(record.location));
  relocations_.push_back(writer_.Append(record.object, std::move(blocks), record.location));
  relocation_bytes_ += record.location.GetRecordBytes();
  // Short batches keep the delay of the puts that share them short.
  if (relocation_bytes_ < options_.max_batch_bytes / 8) co_return Status();
  co_return co_await WaitForRelocations();
}

Task<Status> LogCompactor::WaitForRelocations() {
  Status result;
  for (const Future<Status>& relocation : std::exchange(relocations_, {})) {
    if (Status status = co_await relocation.Take(); !status.ok()) result = std::move(status);
  }
  runtime_.metrics().GetValue("object_log_relocated_bytes_total") += std::exchange(relocation_bytes_, 0);
  co_return result;
}

}  // namespace rowan
