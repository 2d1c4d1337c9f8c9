#include "object_log/log_compactor.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMinSpareSegmentLimit = 2;
// Copying a segment must gain this fraction of it, and more than the padding of the copy.
constexpr double kMinGainFraction = 0.02;
constexpr uint64_t kMinGainBytes = 8 * kKiB;
// A busy log copies a segment with less live data than this at once, because overwriting is faster than growing.
// So does an idle one, also with an active segment, such as that of small objects which have since been recoded.
constexpr double kNearlyEmptyFraction = 0.02;
// Victims are chosen among this many of the emptiest segments.
constexpr size_t kMaxCandidateCount = 512;
constexpr size_t kMaxVictimCount = 64;
// A round takes no further victim beyond this many live bytes, because it frees nothing before its end.
constexpr uint64_t kMaxRoundBytes = 64 * kMiB;
constexpr uint64_t kMaxRunGapBytes = 64 * kKiB;
constexpr size_t kMaxConcurrentReadCount = 32;
// The loop needs about a millisecond to index this many.
constexpr size_t kMaxBatchRecordCount = 256;

uint64_t GetEndOffset(const LogRecord& record) { return record.location.offset + record.location.GetRecordBytes(); }

}  // namespace

uint64_t LogCompactor::GetQueuedPutBytes() const {
  return writer_.queued_bytes() - std::min(writer_.queued_bytes(), relocation_bytes_);
}

uint64_t LogCompactor::GetGainBytes(SegmentNumber number) const {
  const uint64_t size = segments_.segments().at(number).size;
  return size - std::min(size, index_.GetLiveBytes(number));
}

std::vector<SegmentNumber> LogCompactor::ListNearlyEmptySegments(bool is_idle) {
  std::vector<SegmentNumber> numbers;
  // A failure of one would fail them all again.
  if (failed_victim_ != 0) return numbers;
  for (const auto& [live_fraction, number] : ranking_.ListSegments()) {
    if (live_fraction > kNearlyEmptyFraction || numbers.size() == kMaxVictimCount) break;
    const bool is_large = segments_.segments().at(number).size > 2 * SpaceBudget::kMinAllowedGarbage;
    if (writer_.IsWritable(number) ? is_idle && is_large : live_fraction > 0) numbers.push_back(number);
  }
  return numbers;
}

// The best comes first: by the gain per copied byte, weighted by age, since a young segment keeps emptying by itself.
std::vector<SegmentNumber> LogCompactor::ListCandidates(bool skips_active_segments) {
  std::vector<std::pair<double, SegmentNumber>> costs;
  for (const auto& [live_fraction, number] : ranking_.ListSegments()) {
    if (live_fraction >= 1 - kMinGainFraction || costs.size() == kMaxCandidateCount) break;
    if (number == failed_victim_ || GetGainBytes(number) < kMinGainBytes) continue;
    if (skips_active_segments && writer_.IsWritable(number)) continue;
    const auto age = static_cast<double>(segments_.next_number() - number);
    costs.emplace_back(live_fraction / (1 - live_fraction) / age, number);
  }
  std::ranges::sort(costs);
  std::vector<SegmentNumber> numbers;
  numbers.reserve(costs.size());
  for (const auto& [cost, number] : costs) numbers.push_back(number);
  return numbers;
}

std::vector<SegmentNumber> LogCompactor::ChooseVictims(bool is_urgent) {
  std::vector<SegmentNumber> candidates = ListCandidates(/*skips_active_segments=*/IsBusy());
  if (candidates.empty() && is_urgent) candidates = ListCandidates(/*skips_active_segments=*/false);
  if (candidates.empty()) budget_.ResetReclamationRate();
  const uint64_t max_live_bytes = std::min(kMaxRoundBytes, budget_.GetReserveBytes() / 2);
  std::vector<SegmentNumber> victims;
  uint64_t live_bytes = 0;
  uint64_t gain_bytes = 0;
  for (const SegmentNumber number : candidates) {
    live_bytes += index_.GetLiveBytes(number);
    if (!victims.empty() && (live_bytes > max_live_bytes || gain_bytes >= budget_.GetDebtBytes())) break;
    gain_bytes += GetGainBytes(number);
    victims.push_back(number);
  }
  return victims;
}

void LogCompactor::StartRound(bool is_urgent, bool keeps_spares) {
  const bool is_idle = !IsBusy() && budget_.recent_put_bytes() < SpaceBudget::kMinAllowedGarbage;
  std::vector<SegmentNumber> victims;
  if (keeps_spares || is_idle) victims = ListNearlyEmptySegments(is_idle);
  if (victims.empty() && (is_urgent || budget_.GetDebtBytes() > 0)) victims = ChooseVictims(is_urgent);
  failed_victim_ = 0;
  if (victims.empty()) return;
  // Survivors of a similar age stay together.
  std::ranges::sort(victims);
  round_ = Round{.victims = std::move(victims)};
  for (const SegmentNumber number : round_->victims) round_->gain_bytes += GetGainBytes(number);
}

Task<Result<bool>> LogCompactor::RunStep(bool is_urgent) {
  const bool keeps_spares =
      IsBusy() && !is_urgent && HasCapacity(2 * kMinSpareSegmentLimit * budget_.GetSegmentBytes());
  if (!round_ || is_urgent) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool has_released, co_await FreeEmptySegments(keeps_spares));
    if (has_released) co_return true;
  }
  if (!round_) StartRound(is_urgent, keeps_spares);
  if (!round_) co_return false;
  const Status status = co_await ContinueRound(keeps_spares);
  if (status.ok()) co_return true;
  AbandonRound();
  co_return status;
}

Task<Result<bool>> LogCompactor::FreeEmptySegments(bool keeps_spares) {
  if (!keeps_spares) segments_.ClearSpares();
  std::vector<SegmentNumber> empty_segments;
  for (const auto& [live_fraction, number] : ranking_.ListSegments()) {
    if (live_fraction > 0) break;
    if (!writer_.IsWritable(number)) empty_segments.push_back(number);
  }
  if (empty_segments.empty()) co_return false;
  // The saved index must not name these segments. On a full disk they go regardless: no live record is in them, and
  // the price is a rebuild of the index after a crash.
  const Status saved = index_.is_dirty() ? co_await index_.Checkpoint() : index_.status();
  if (!saved.ok() && saved.code != ErrorCode::kNoSpace) co_return saved;
  const uint64_t segment_bytes = budget_.GetSegmentBytes();
  // Collection frees several seconds of puts at a time.
  const size_t spare_limit = std::max<size_t>(kMinSpareSegmentLimit, 2 * budget_.recent_put_bytes() / segment_bytes);
  for (const SegmentNumber number : empty_segments) {
    const uint64_t size = segments_.segments().at(number).size;
    const bool has_usual_size = size >= segment_bytes / 2 && size <= segment_bytes + 2 * kMaxObjectBytes;
    if (keeps_spares && has_usual_size && segments_.spares().size() < spare_limit) {
      segments_.AddSpare(number);
      ++runtime_.metrics().GetValue("object_log_spare_segments_total");
    } else {
      ROWAN_CO_RETURN_IF_ERROR(co_await segments_.Remove(number));
    }
  }
  co_return true;
}

Task<Status> LogCompactor::ContinueRound(bool keeps_spares) {
  const TimePoint start_time = runtime_.Now();
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<Run> runs, co_await TakeBatch());
  const bool is_listing_complete = runs.empty();
  ROWAN_CO_RETURN_IF_ERROR(co_await RelocateRuns(std::move(runs)));
  const auto live_victim =
      std::ranges::find_if(round_->victims, [this](SegmentNumber number) { return index_.GetLiveBytes(number) > 0; });
  if (live_victim != round_->victims.end()) {
    if (is_listing_complete) index_.MarkCorrupt(fmt::format("it omits records of segment {}", *live_victim));
    round_->duration += runtime_.Now() - start_time;
    co_return index_.status();
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await FreeEmptySegments(keeps_spares));
  runtime_.metrics().GetValue("object_log_compacted_segments_total") += round_->victims.size();
  budget_.RecordReclamation(round_->gain_bytes, round_->duration + (runtime_.Now() - start_time));
  round_.reset();
  co_return Status();
}

// The index lists the records, so that dead ones are not read, and a damaged header loses nothing.
Task<Result<std::vector<LogCompactor::Run>>> LogCompactor::TakeBatch() {
  Round& round = *round_;
  std::vector<Run> runs;
  uint64_t read_bytes = 0;
  for (size_t record_count = 0; record_count < kMaxBatchRecordCount && runs.size() < kMaxConcurrentReadCount &&
                                read_bytes <= options_.max_batch_bytes / 2;) {
    if (round.listed_records.empty()) {
      if (round.victim_index == round.victims.size()) break;
      ROWAN_CO_RETURN_IF_ERROR(co_await ListNextRecords());
      continue;
    }
    const LogRecord record = round.listed_records.front();
    round.listed_records.pop_front();
    // The segment may have emptied, and been freed, since the listing.
    if (index_.GetLiveBytes(record.location.segment) == 0) continue;
    ++record_count;
    const LogRecord* previous = runs.empty() ? nullptr : &runs.back().back();
    if (previous != nullptr && previous->location.segment == record.location.segment &&
        record.location.offset - GetEndOffset(*previous) <= kMaxRunGapBytes) {
      read_bytes += GetEndOffset(record) - GetEndOffset(*previous);
      runs.back().push_back(record);
    } else {
      read_bytes += record.location.GetRecordBytes();
      runs.push_back({record});
    }
  }
  co_return runs;
}

Task<Status> LogCompactor::ListNextRecords() {
  Round& round = *round_;
  const SegmentNumber number = round.victims[round.victim_index];
  if (writer_.IsWritable(number)) std::ignore = co_await writer_.Suspend();
  std::vector<LogRecord> records;
  if (index_.GetLiveBytes(number) > 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(records, co_await index_.ListSegmentRecords(number, round.offset));
  }
  round.offset = records.empty() ? 0 : uint64_t{records.back().location.offset} + 1;
  round.victim_index += records.empty() ? 1 : 0;
  co_return co_await index_.VisitInChunks(
      records, [this](const LogRecord& record) { index_.Find(record.object); },
      [&](const LogRecord& record) {
        if (index_.Find(record.object) == record.location) round.listed_records.push_back(record);
      });
}

Task<Status> LogCompactor::RelocateRuns(std::vector<Run> runs) {
  std::vector<Task<Result<std::vector<Buffer>>>> reads;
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
    const CachePolicy policy = segments_.segments().at(runs[run_index].front().location.segment).policy;
    for (auto next_blocks = blocks[run_index]->begin(); const LogRecord& record : runs[run_index]) {
      relocations.push_back(
          writer_.Append(record.object, *next_blocks++, record.location, policy, /*is_survivor=*/true));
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
