#include "client/release/release_content.h"

#include <algorithm>
#include <ranges>

#include "client/cache_group/cache_group.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxCreditBytes = 256 * kMiB;
// A read of guessed pages earns this share of its bytes, and the cost of the message that it has saved.
constexpr uint64_t kHitCreditPercent = 120;
constexpr uint64_t kSavedMessageBytes = 16 * kKiB;
// Other hosts' reads may not use up the credit, because this host's own misses are the better evidence.
constexpr uint64_t kReservedCreditBytes = ReleaseContent::kInitialCreditBytes / 4;
// Lets a host whose guesses have failed notice when they would succeed again.
constexpr uint64_t kMissCreditPercent = 5;
// Under contention, guesses may lose only 2.5 MiB of the initial credit, and a hit earns only the CPU time of the miss
// that it has saved (journal/guesses-under-contention.md).
constexpr uint64_t kWithheldCreditBytes = ReleaseContent::kInitialCreditBytes - 5 * kMiB / 2;
constexpr uint64_t kContendedMissCreditPercent = 1;
constexpr Duration kContentionPollInterval = 1s;

constexpr uint64_t kMaxResidentBytes = 256 * kMiB;
constexpr Duration kResidenceTime = 20s;
constexpr size_t kMaxKnownBlockCount = 32 * 1024;
// A read of any of its pages waits for the whole batch.
constexpr uint64_t kBatchBytes = 128 * kKiB;
// Reads that miss share the host's link with this many prefetched bytes.
constexpr size_t kWindowBytes = 4 * kMiB;
constexpr size_t kBackgroundWindowBytes = 1 * kMiB;
// Neighbors of a miss get only the window that the round trip needs. More would queue ahead of the next miss.
constexpr size_t kMinNeighborWindowBytes = 512 * kKiB;
constexpr size_t kNeighborWindowBytesPerMicrosecond = 2 * kKiB;
// A guess that has waited this long for spare capacity says little about the next reads.
constexpr Duration kMaxQueueTime = 10s;
// A replay advances at the pace of its task's reads.
constexpr Duration kMaxReplayQueueTime = 10min;
// A guess that the cache group lacks costs a message, and so a part of its credit. It is not repeated at once.
constexpr uint64_t kMissedGuessRefundPercent = 88;
constexpr Duration kMissedGuessDelay = 500ms;

}  // namespace

Task<Result<BufferList>> ConcatenateReads(std::vector<Task<Result<BufferList>>> reads) {
  if (reads.size() == 1) co_return co_await reads.front();
  BufferList data;
  for (const Result<BufferList>& part : co_await RunAll(std::move(reads))) {
    ROWAN_CO_RETURN_IF_ERROR(part);
    data.Append(*part);
  }
  co_return data;
}

ReleaseContent::ReleaseContent(ServerPool& sites, DiskCache& disk_cache)
    : sites_(sites), runtime_(sites.runtime()), disk_cache_(disk_cache), blocks_(kMaxKnownBlockCount) {}

ReleaseContent::Block& ReleaseContent::GetBlock(const ContentKey& content, uint64_t offset) {
  const BlockKey key(content, GetBlockOffset(offset));
  Block* block = blocks_.Find(key);
  return block != nullptr ? *block : blocks_.Insert(key, {});
}

bool ReleaseContent::Contains(const ReleasedFile& file, ByteRange range) {
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const ByteRange part = ClipToBlock(offset, end_offset);
    PageMask missing_pages = GetOverlappedPages(part);
    if (const Block* block = blocks_.Find({file.content, GetBlockOffset(offset)})) {
      for (const auto& run : block->runs) missing_pages &= run->has_data() ? ~GetOverlappedPages(run->range) : ~0U;
    }
    if (missing_pages != 0 &&
        (missing_pages & ~disk_cache_.FindPages(file.content, file.size, GetBlockOffset(offset))) != 0) {
      return false;
    }
    offset += part.length;
  }
  return true;
}

Task<Result<BufferList>> ReleaseContent::Read(ReleasedFile file, ByteRange range) {
  std::vector<Task<Result<BufferList>>> reads;
  uint64_t missing_offset = range.offset;
  const auto read_missing = [&](uint64_t end_offset) {
    if (missing_offset == end_offset) return;
    reads.push_back(ReadFromDiskOrSite(file, {missing_offset, end_offset - missing_offset}));
  };
  uint64_t hit_bytes = 0;
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const ByteRange part = ClipToBlock(offset, end_offset);
    Block& block = GetBlock(file.content, offset);
    for (const auto& run : block.runs) {
      const uint64_t begin = std::max(run->range.offset, offset);
      const uint64_t end = std::min(run->range.offset + run->range.length, offset + part.length);
      if (begin >= end || !run->has_data()) continue;
      read_missing(begin);
      reads.push_back(ReadFromRun(file, {begin, end - begin}, run));
      missing_offset = end;
    }
    hit_bytes += MarkAsRead(block, part, file.size);
    offset += part.length;
  }
  read_missing(range.offset + range.length);
  if (hit_bytes > 0) {
    AddCredit((IsContended() ? hit_bytes : hit_bytes * kHitCreditPercent / 100) + kSavedMessageBytes);
  }
  co_return co_await ConcatenateReads(std::move(reads));
}

uint64_t ReleaseContent::MarkAsRead(Block& block, ByteRange range, uint64_t file_size) {
  const PageMask pages = GetCoveredPages(range, file_size);
  block.fetched_pages |= pages;
  uint64_t hit_bytes = 0;
  for (const auto& run : block.runs) {
    if (run->is_guess) hit_bytes += std::popcount(run->unread_pages & pages) * kPageBytes;
    run->unread_pages &= ~pages;
  }
  // A run is freed with its last read, so that the next reply reuses its memory and causes no page faults.
  const auto is_read = [](const auto& run) { return run->unread_pages == 0; };
  block.runs.erase(std::remove_if(block.runs.begin(), block.runs.end(), is_read), block.runs.end());
  return std::min(hit_bytes, range.length);
}

Task<Result<BufferList>> ReleaseContent::ReadFromRun(ReleasedFile file, ByteRange range, std::shared_ptr<PageRun> run) {
  while (run->is_in_flight) co_await run->arrived.Wait();
  if (run->has_data()) co_return run->data.Slice(range.offset - run->range.offset, range.length);
  co_return co_await ReadFromDiskOrSite(std::move(file), range);
}

Task<Result<BufferList>> ReleaseContent::ReadFromDiskOrSite(ReleasedFile file, ByteRange range) {
  if (std::optional<BufferList> data = co_await disk_cache_.Read(file.content, range)) co_return *std::move(data);
  const bool fills_gaps = gap_filler_ && disk_cache_.AcceptsInsertions();
  const ByteRange extended = fills_gaps ? gap_filler_->ExtendMiss(file.content, file.size, range) : range;
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await ReadFromGroupOrSite(file, extended));
  if (data.size() != extended.length) {
    co_return MakeError(ErrorCode::kCorrupt, "a site returned {} of the {} bytes at offset {} of inode {}", data.size(),
                        extended.length, extended.offset, file.content.inode);
  }
  AddCredit(range.length * (IsContended() ? kContendedMissCreditPercent : kMissCreditPercent) / 100);
  prefetched_bytes_ += extended.length - range.length;
  disk_cache_.Insert(file.content, extended.offset, data);
  co_return data.Slice(range.offset - extended.offset, range.length);
}

Task<Result<BufferList>> ReleaseContent::ReadFromGroupOrSite(ReleasedFile file, ByteRange range) {
  if (cache_group_ == nullptr) co_return co_await ReadFromServer(std::move(file), range);
  cache_group_->SetHasGateways(overflow_ && overflow_->HasGateways());
  Result<BufferList> data = co_await cache_group_->Read(file, range, SharedReadKind::kAwaited);
  if (data.ok()) co_return data;
  const TimePoint start_time = runtime_.Now();
  data = co_await ReadFromServer(std::move(file), range);
  cache_group_->RecordServerRead(start_time);
  co_return data;
}

Task<Result<BufferList>> ReleaseContent::ReadFromServer(ReleasedFile file, ByteRange range) {
  if (overflow_) {
    std::optional<BufferList> copy = co_await overflow_->TryRead(file.reader->view(), file.content.inode, range);
    if (copy) co_return *std::move(copy);
  }
  const TimePoint start_time = runtime_.Now();
  ResponseTimeEstimator::Request request(site_estimator_, range.length, start_time);
  Result<BufferList> data = co_await file.reader->Read(file.content.inode, range);
  request.RecordResponse(runtime_.Now());
  co_return data;
}

void ReleaseContent::AddCredit(uint64_t bytes) {
  const auto has_credit = [this] {
    return std::pair(HasCredit(PrefetchKind::kReplay), HasCredit(PrefetchKind::kBackground));
  };
  const auto had_credit = has_credit();
  credit_bytes_ = std::min(credit_bytes_ + bytes, kMaxCreditBytes);
  if (has_credit() != had_credit) queue_or_window_changed_.NotifyAll();
}

void ReleaseContent::RestoreInitialCredit() {
  AddCredit(kInitialCreditBytes - std::min(credit_bytes_, kInitialCreditBytes));
}

Task<Status> ReleaseContent::FetchToDisk(ReleasedFile file, ByteRange range) {
  if (!disk_cache_.AcceptsInsertions()) co_return MakeError(ErrorCode::kNoSpace, "the disk cache is off or has failed");
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const ByteRange part = ClipToBlock(offset, end_offset);
    offset += part.length;
    if (Contains(file, part)) continue;
    while (IsContended() && !HasCredit(PrefetchKind::kBackground)) co_await runtime_.Sleep(kContentionPollInterval);
    if (IsContended()) credit_bytes_ -= std::min(credit_bytes_, part.length);
    Result<BufferList> data;
    if (cache_group_ != nullptr) data = co_await cache_group_->Read(file, part, SharedReadKind::kWarming);
    if (!data.ok()) data = co_await FetchWhenAdmitted({file.reader->view(), file.content.inode, part});
    ROWAN_CO_RETURN_IF_ERROR(data);
    prefetched_bytes_ += part.length;
    disk_cache_.Insert(file.content, part.offset, *data);
  }
  co_await disk_cache_.Flush();
  co_return {};
}

Task<Result<BufferList>> ReleaseContent::FetchWhenAdmitted(PrefetchRequest request) {
  while (true) {
    const TimePoint start_time = GetGuessTime();
    if (start_time > runtime_.Now()) {
      co_await WaitUntil(runtime_, queue_or_window_changed_, std::min(start_time, runtime_.Now() + kMaxQueueTime));
      continue;
    }
    Result<BufferList> data = co_await sources_.FetchGuess(request);
    queue_or_window_changed_.NotifyAll();
    if (data.code() != ErrorCode::kOverloaded) co_return data;
  }
}

void ReleaseContent::Prefetch(ReleasedFile file, ByteRange range, PrefetchKind kind) {
  if (range.offset >= file.size || range.length == 0) return;
  const uint64_t end_offset = range.offset + std::min(range.length, file.size - range.offset);
  const Duration queue_time = kind == PrefetchKind::kReplay ? kMaxReplayQueueTime : kMaxQueueTime;
  Enqueue({std::move(file), range.offset, end_offset, runtime_.Now() + queue_time}, kind);
}

void ReleaseContent::Enqueue(QueuedRange range, PrefetchKind kind) {
  std::deque<QueuedRange>& queue = GetQueue(kind);
  queue.insert(kind == PrefetchKind::kBackground ? queue.end() : queue.begin(), std::move(range));
  if (queue.size() > kMaxQueuedRangeCount) queue.pop_back();
  queue_or_window_changed_.NotifyAll();
  if (queue_runner_.size() == 0) queue_runner_.Spawn(RunQueues());
}

size_t ReleaseContent::GetWindowLimit(PrefetchKind kind) const {
  if (kind == PrefetchKind::kStream) return kWindowBytes;
  if (kind == PrefetchKind::kBackground) return kBackgroundWindowBytes;
  const Duration round_trip_time = sites_.rpc_client().GetRoundTripTime(sites_.current_address());
  return std::clamp<size_t>(round_trip_time / 1us * kNeighborWindowBytesPerMicrosecond, kMinNeighborWindowBytes,
                            kWindowBytes);
}

bool ReleaseContent::IsShared(const QueuedRange& range, PrefetchKind kind) const {
  return cache_group_ != nullptr && (kind == PrefetchKind::kStream || cache_group_->AcceptsGuesses()) &&
         cache_group_->HasOwner(range.file, range.offset);
}

bool ReleaseContent::IsContended() {
  const TimePoint now = runtime_.Now();
  return (cpu_contention_ && cpu_contention_->IsContended(now)) || sources_.HasManyCompetitors() ||
         GetSaturationEndTime() > now;
}

bool ReleaseContent::HasCredit(PrefetchKind kind) {
  if (kind == PrefetchKind::kStream) return true;
  // A replay has the evidence of earlier tasks, and needs the credit as its window.
  if (kind != PrefetchKind::kReplay && IsContended()) return credit_bytes_ >= kMaskedBlockBytes + kWithheldCreditBytes;
  return credit_bytes_ >= kMaskedBlockBytes + (kind == PrefetchKind::kNeighbor ? 0 : kReservedCreditBytes);
}

TimePoint ReleaseContent::GetStartTime(PrefetchKind kind) {
  if (!HasCredit(kind) || window_bytes_ >= std::min(GetWindowLimit(kind), sites_.download_window().GetCapacity() / 2)) {
    return TimePoint::max();
  }
  return kind == PrefetchKind::kStream || IsShared(GetQueue(kind).front(), kind) ? TimePoint::min() : GetGuessTime();
}

Task<> ReleaseContent::RunQueues() {
  // The read that caused the prefetch sends its own request first.
  co_await runtime_.Yield();
  while (true) {
    const auto queue = std::ranges::find_if(queues_, [](const auto& ranges) { return !ranges.empty(); });
    if (queue == queues_.end()) co_return;
    const auto kind = static_cast<PrefetchKind>(queue - queues_.begin());
    const TimePoint now = runtime_.Now();
    if (now >= queue->front().expiry_time || (kind == PrefetchKind::kNeighbor && !HasCredit(kind))) {
      queue->pop_front();
    } else if (const TimePoint start_time = GetStartTime(kind); start_time > now) {
      co_await WaitUntil(runtime_, queue_or_window_changed_, std::min(start_time, queue->front().expiry_time));
    } else if (kind != PrefetchKind::kStream && cache_group_ != nullptr && cache_group_->DeclinesGuesses()) {
      queue->pop_front();
    } else if (Batch batch = TakeBatch(kind); !batch.runs.empty()) {
      PrefetchRequest request = batch.ToRequest();
      const uint64_t cost_bytes = request.GetCostBytes();
      window_bytes_ += cost_bytes;
      Task<Result<BufferList>> fetch = batch.is_shared
                                           ? FetchFromGroup(batch.runs.front().first.file, std::move(request), kind)
                                           : FetchFromSite(std::move(request), kind);
      fetches_.Spawn(CompleteBatch(std::move(batch), cost_bytes, std::move(fetch)));
    }
  }
}

ReleaseContent::Batch ReleaseContent::TakeBatch(PrefetchKind kind) {
  std::deque<QueuedRange>& queue = GetQueue(kind);
  const bool is_guess = kind != PrefetchKind::kStream;
  const View view = queue.front().file.reader->view();
  Batch batch{kind, IsShared(queue.front(), kind)};
  // Only a site's PrefetchRequest carries several ranges.
  const size_t max_run_count =
      is_guess && !batch.is_shared && sites_.feature_version() >= kFeatureVersion5 ? kMaxPrefetchRangeCount : 1;
  while (!queue.empty() && batch.runs.size() < max_run_count && batch.byte_count < kBatchBytes && HasCredit(kind) &&
         queue.front().file.reader->view() == view && IsShared(queue.front(), kind) == batch.is_shared) {
    QueuedRange& queued = queue.front();
    const ReleasedFile& file = queued.file;
    const uint64_t block_offset = GetBlockOffset(queued.offset);
    Block& block = GetBlock(file.content, block_offset);
    PageMask pages = GetOverlappedPages(ClipToBlock(queued.offset, queued.end_offset)) & ~block.fetched_pages;
    if (pages != 0) pages &= ~disk_cache_.FindPages(file.content, file.size, block_offset);
    queued.offset = block_offset + kMaskedBlockBytes;
    if (pages != 0) {
      ByteRange range = GetFirstRun(block_offset, pages);
      queued.offset = range.offset + range.length;
      range.length = std::min(range.length, file.size - range.offset);
      const auto run = std::make_shared<PageRun>(range, GetOverlappedPages(range), is_guess);
      block.fetched_pages |= run->unread_pages;
      const auto get_offset = [](const auto& other) { return other->range.offset; };
      block.runs.insert(std::ranges::upper_bound(block.runs, range.offset, {}, get_offset), run);
      batch.runs.emplace_back(QueuedRange{file, range.offset, range.offset + range.length, queued.expiry_time}, run);
      batch.byte_count += range.length;
      if (is_guess) credit_bytes_ -= range.length;
    }
    if (queued.offset >= queued.end_offset) queue.pop_front();
  }
  return batch;
}

PrefetchRequest ReleaseContent::Batch::ToRequest() const {
  const auto& [first, first_run] = runs.front();
  PrefetchRequest request{first.file.reader->view(), first.file.content.inode, first_run->range};
  for (const auto& [queued, run] : std::span(runs).subspan(1)) {
    request.further_ranges.push_back({queued.file.content.inode, run->range});
  }
  return request;
}

Task<Result<BufferList>> ReleaseContent::FetchFromSite(PrefetchRequest request, PrefetchKind kind) {
  return kind == PrefetchKind::kStream ? FetchStream(std::move(request)) : sources_.FetchGuess(std::move(request));
}

Task<Result<BufferList>> ReleaseContent::FetchStream(PrefetchRequest request) {
  if (overflow_) {
    std::optional<BufferList> data = co_await overflow_->TryRead(request.view, request.inode, request.range);
    if (data) co_return *std::move(data);
  }
  co_return co_await sources_.FetchStream(request);
}

Task<Result<BufferList>> ReleaseContent::FetchFromGroup(ReleasedFile file, PrefetchRequest request, PrefetchKind kind) {
  const bool is_guess = kind != PrefetchKind::kStream;
  Result<BufferList> data = co_await cache_group_->Read(std::move(file), request.range,
                                                        is_guess ? SharedReadKind::kGuess : SharedReadKind::kStream);
  if (data.code() != ErrorCode::kUnavailable || (is_guess && GetGuessTime() > runtime_.Now())) co_return data;
  co_return co_await FetchFromSite(std::move(request), kind);
}

Task<> ReleaseContent::CompleteBatch(Batch batch, uint64_t cost_bytes, Task<Result<BufferList>> fetch) {
  const Result<BufferList> data = co_await fetch;
  window_bytes_ -= cost_bytes;
  queue_or_window_changed_.NotifyAll();
  for (const auto& [queued, run] : batch.runs) {
    run->is_in_flight = false;
    run->arrived.NotifyAll();
  }
  if (!data.ok() || data->size() != batch.byte_count) co_return co_await AbandonBatch(std::move(batch), data.code());
  prefetched_bytes_ += data->size();
  uint64_t offset = 0;
  for (const auto& [queued, run] : batch.runs) {
    run->data = data->Slice(std::exchange(offset, offset + run->range.length), run->range.length);
    // A slice that stays unread would keep the whole receive buffer, and the next reply would fault a new one in.
    if (run->is_guess || run->range.length < kMaskedBlockBytes) run->data = Buffer::Copy(run->data.Flatten().view());
    disk_cache_.Insert(queued.file.content, run->range.offset, run->data);
    if (gap_filler_) gap_filler_->RecordFetch(queued.file.content, run->range);
    resident_runs_.push_back({run, run->range.length, runtime_.Now()});
  }
  resident_bytes_ += data->size();
  while (resident_bytes_ > kMaxResidentBytes) EvictOldestRun();
  if (expiry_.size() == 0) expiry_.Spawn(RunExpiry());
}

Task<> ReleaseContent::AbandonBatch(Batch batch, ErrorCode code) {
  const bool is_missed_guess = code == ErrorCode::kNotFound;
  for (const auto& [queued, run] : batch.runs) {
    if (!std::exchange(run->is_guess, false)) continue;
    const uint64_t unread_bytes = std::min<uint64_t>(std::popcount(run->unread_pages) * kPageBytes, run->range.length);
    AddCredit(unread_bytes * (is_missed_guess ? kMissedGuessRefundPercent : 100) / 100);
  }
  if (is_missed_guess) co_await runtime_.Sleep(kMissedGuessDelay);
  for (auto& [queued, run] : batch.runs | std::views::reverse) {
    Block& block = GetBlock(queued.file.content, run->range.offset);
    block.fetched_pages &= ~run->unread_pages;
    block.runs.erase(std::remove(block.runs.begin(), block.runs.end(), run), block.runs.end());
    if (code == ErrorCode::kOverloaded) Enqueue(std::move(queued), batch.kind);
  }
}

void ReleaseContent::EvictOldestRun() {
  if (const auto run = resident_runs_.front().run.lock()) run->data = {};
  resident_bytes_ -= resident_runs_.front().byte_count;
  resident_runs_.pop_front();
}

Task<> ReleaseContent::RunExpiry() {
  while (!resident_runs_.empty()) {
    const Duration remaining_time = resident_runs_.front().arrival_time + kResidenceTime - runtime_.Now();
    if (remaining_time > 0s) {
      co_await runtime_.Sleep(remaining_time + 1s);
    } else {
      EvictOldestRun();
    }
  }
}

}  // namespace rowan
