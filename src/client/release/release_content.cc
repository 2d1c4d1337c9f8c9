#include "client/release/release_content.h"

#include <algorithm>

#include "client/cache_group/cache_group.h"

namespace rowan {
namespace {

// A host fetches at most this much, plus 1.2 bytes for each byte that the kernel reads.
constexpr uint64_t kMaxCreditBytes = 256 * kMiB;
constexpr uint64_t kHitCreditPercent = 120;
// Lets a host whose guesses have failed notice when they would succeed again.
constexpr uint64_t kMissCreditPercent = 5;

constexpr uint64_t kMaxResidentBytes = 256 * kMiB;
constexpr Duration kResidenceTime = 20s;
constexpr size_t kMaxKnownBlockCount = 32 * 1024;
constexpr size_t kMaxQueuedRangeCount = 4096;
// Reads that miss share the host's link with this many prefetched bytes.
constexpr size_t kWindowBytes = 4 * kMiB;
constexpr size_t kBackgroundWindowBytes = 1 * kMiB;
// Neighbors of a miss get only the window that the round trip needs. More would queue ahead of the next miss.
constexpr size_t kMinNeighborWindowBytes = 512 * kKiB;
constexpr size_t kNeighborWindowBytesPerMicrosecond = 2 * kKiB;
// A guess that has waited this long for spare capacity says little about the next reads.
constexpr Duration kMaxQueueTime = 10s;
// A guess that the cache group lacks costs a message, and so a part of its credit. It is not repeated at once.
constexpr uint64_t kMissedGuessRefundPercent = 88;
constexpr Duration kMissedGuessDelay = 500ms;

uint64_t GetBlockOffset(uint64_t offset) { return offset - offset % ReleaseContent::kBlockBytes; }

// The range from `offset` to the next block boundary, or to `end_offset` if that is nearer.
ByteRange ClipToBlock(uint64_t offset, uint64_t end_offset) {
  return {offset, std::min(GetBlockOffset(offset) + ReleaseContent::kBlockBytes, end_offset) - offset};
}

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
    : sites_(sites),
      runtime_(sites.runtime()),
      disk_cache_(disk_cache),
      credit_bytes_(kMaxCreditBytes),
      blocks_(kMaxKnownBlockCount) {}

std::shared_ptr<ReleaseContent::Block> ReleaseContent::FindBlock(const ReleasedFile& file, uint64_t offset) {
  const std::shared_ptr<Block>* block = blocks_.Find({file.content, GetBlockOffset(offset)});
  return block != nullptr ? *block : nullptr;
}

bool ReleaseContent::Contains(const ReleasedFile& file, ByteRange range) {
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const ByteRange part = ClipToBlock(offset, end_offset);
    const std::shared_ptr<Block> block = FindBlock(file, offset);
    if (!(block && block->has_data()) && !disk_cache_.Contains(file.content, part)) return false;
    offset += part.length;
  }
  return true;
}

Task<Result<BufferList>> ReleaseContent::Read(ReleasedFile file, ByteRange range) {
  std::vector<Task<Result<BufferList>>> reads;
  ByteRange missing;
  const auto read_missing = [&] {
    if (missing.length > 0) reads.push_back(ReadFromDiskOrSite(file, std::exchange(missing, {})));
  };
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const ByteRange part = ClipToBlock(offset, end_offset);
    std::shared_ptr<Block> block = FindBlock(file, offset);
    if (block) {
      const uint64_t hit_bytes = std::min(block->unread_bytes, part.length);
      block->unread_bytes -= hit_bytes;
      AddCredit(hit_bytes * kHitCreditPercent / 100);
    } else if (part == ClipToBlock(GetBlockOffset(offset), file.size)) {
      // The kernel gets the whole block, so no prefetch needs to fetch it.
      blocks_.Insert({file.content, offset}, std::make_shared<Block>())->is_in_flight = false;
    }
    if (block && block->has_data()) {
      read_missing();
      reads.push_back(ReadFromBlock(file, part, std::move(block)));
    } else {
      missing = {offset - missing.length, missing.length + part.length};
    }
    offset += part.length;
  }
  read_missing();
  co_return co_await ConcatenateReads(std::move(reads));
}

Task<Result<BufferList>> ReleaseContent::ReadFromBlock(ReleasedFile file, ByteRange range,
                                                       std::shared_ptr<Block> block) {
  while (block->is_in_flight) co_await block->arrived.Wait();
  if (block->has_data()) co_return block->data.Slice(range.offset % kBlockBytes, range.length);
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
  AddCredit(range.length * kMissCreditPercent / 100);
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

void ReleaseContent::AddCredit(uint64_t bytes) { credit_bytes_ = std::min(credit_bytes_ + bytes, kMaxCreditBytes); }

Task<Status> ReleaseContent::FetchToDisk(ReleasedFile file, ByteRange range) {
  if (!disk_cache_.AcceptsInsertions()) co_return MakeError(ErrorCode::kNoSpace, "the disk cache is off or has failed");
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const ByteRange part = ClipToBlock(offset, end_offset);
    offset += part.length;
    if (Contains(file, part)) continue;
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
  Enqueue({std::move(file), GetBlockOffset(range.offset), end_offset, kind, runtime_.Now() + kMaxQueueTime});
}

void ReleaseContent::Enqueue(QueuedRange range) {
  std::deque<QueuedRange>& queue = range.kind == PrefetchKind::kStream ? stream_queue_ : guess_queue_;
  const auto position = range.kind == PrefetchKind::kBackground ? queue.end() : queue.begin();
  queue.insert(position, std::move(range));
  if (queue.size() > kMaxQueuedRangeCount) queue.pop_back();
  queue_or_window_changed_.NotifyAll();
  if (queue_runner_.size() == 0) queue_runner_.Spawn(RunQueue());
}

size_t ReleaseContent::GetWindowLimit(PrefetchKind kind) const {
  if (kind != PrefetchKind::kNeighbor) {
    return kind == PrefetchKind::kBackground ? kBackgroundWindowBytes : kWindowBytes;
  }
  const Duration round_trip_time = sites_.rpc_client().GetRoundTripTime(sites_.current_address());
  return std::clamp<size_t>(round_trip_time / 1us * kNeighborWindowBytesPerMicrosecond, kMinNeighborWindowBytes,
                            kWindowBytes);
}

bool ReleaseContent::IsShared(const QueuedRange& range) const {
  return cache_group_ != nullptr && (range.kind == PrefetchKind::kStream || cache_group_->AcceptsGuesses()) &&
         cache_group_->HasOwner(range.file, range.offset);
}

TimePoint ReleaseContent::GetStartTime(const QueuedRange& range) {
  if (window_bytes_ >= std::min(GetWindowLimit(range.kind), sites_.download_window().GetCapacity() / 2)) {
    return TimePoint::max();
  }
  return range.kind == PrefetchKind::kStream || IsShared(range) ? TimePoint::min() : GetGuessTime();
}

Task<> ReleaseContent::RunQueue() {
  // The read that caused the prefetch sends its own request first.
  co_await runtime_.Yield();
  while (!stream_queue_.empty() || !guess_queue_.empty()) {
    std::deque<QueuedRange>& queue = stream_queue_.empty() ? guess_queue_ : stream_queue_;
    const TimePoint now = runtime_.Now();
    if (now >= queue.front().expiry_time) {
      queue.pop_front();
      continue;
    }
    if (const TimePoint start_time = GetStartTime(queue.front()); start_time > now) {
      co_await WaitUntil(runtime_, queue_or_window_changed_, std::min(start_time, queue.front().expiry_time));
      continue;
    }
    const auto [file, offset, end_offset, kind, expiry_time] = queue.front();
    queue.front().offset += kBlockBytes;
    if (offset + kBlockBytes >= end_offset) queue.pop_front();

    const ByteRange range = ClipToBlock(offset, file.size);
    const uint64_t cost = kind == PrefetchKind::kStream ? 0 : range.length;
    if (cost > credit_bytes_ || FindBlock(file, offset) || disk_cache_.Contains(file.content, range)) continue;
    if (kind != PrefetchKind::kStream && cache_group_ != nullptr && cache_group_->DeclinesGuesses()) continue;
    credit_bytes_ -= cost;
    const auto block = blocks_.Insert({file.content, offset}, std::make_shared<Block>());
    block->unread_bytes = cost;
    const QueuedRange part{file, offset, offset + range.length, kind, expiry_time};
    window_bytes_ += part.ToRequest().GetCostBytes();
    fetches_.Spawn(FetchBlock(part, block, IsShared(part) ? FetchFromGroup(part) : FetchFromSite(part)));
  }
}

Task<Result<BufferList>> ReleaseContent::FetchFromSite(const QueuedRange& queued) {
  return queued.kind == PrefetchKind::kStream ? FetchStream(queued.ToRequest())
                                              : sources_.FetchGuess(queued.ToRequest());
}

Task<Result<BufferList>> ReleaseContent::FetchStream(PrefetchRequest request) {
  if (overflow_) {
    std::optional<BufferList> data = co_await overflow_->TryRead(request.view, request.inode, request.range);
    if (data) co_return *std::move(data);
  }
  co_return co_await sources_.FetchStream(request);
}

Task<Result<BufferList>> ReleaseContent::FetchFromGroup(QueuedRange queued) {
  const bool is_guess = queued.kind != PrefetchKind::kStream;
  Result<BufferList> data = co_await cache_group_->Read(queued.file, queued.ToRequest().range,
                                                        is_guess ? SharedReadKind::kGuess : SharedReadKind::kStream);
  if (data.code() != ErrorCode::kUnavailable || (is_guess && GetGuessTime() > runtime_.Now())) co_return data;
  co_return co_await FetchFromSite(queued);
}

Task<> ReleaseContent::FetchBlock(QueuedRange queued, std::shared_ptr<Block> block, Task<Result<BufferList>> fetch) {
  const ReleasedFile& file = queued.file;
  const ByteRange range = queued.ToRequest().range;
  const Result<BufferList> data = co_await fetch;
  window_bytes_ -= queued.ToRequest().GetCostBytes();
  queue_or_window_changed_.NotifyAll();
  block->is_in_flight = false;
  block->arrived.NotifyAll();
  if (!data.ok()) {
    const bool is_missed_guess = data.code() == ErrorCode::kNotFound;
    AddCredit(std::exchange(block->unread_bytes, 0) * (is_missed_guess ? kMissedGuessRefundPercent : 100) / 100);
    if (is_missed_guess) co_await runtime_.Sleep(kMissedGuessDelay);
    blocks_.Erase({file.content, range.offset});
    if (data.code() == ErrorCode::kOverloaded) Enqueue(queued);
    co_return;
  }
  // A short slice would keep the whole receive buffer alive.
  block->data = range.length < kBlockBytes ? BufferList(Buffer::Copy(data->Flatten().view())) : *data;
  block->arrival_time = runtime_.Now();
  prefetched_bytes_ += range.length;
  disk_cache_.Insert(file.content, range.offset, block->data);
  if (gap_filler_) gap_filler_->RecordFetch(file.content, range);
  resident_bytes_ += range.length;
  resident_blocks_.push_back(std::move(block));
  while (resident_bytes_ > kMaxResidentBytes) EvictOldestBlock();
  if (expiry_.size() == 0) expiry_.Spawn(RunExpiry());
}

void ReleaseContent::EvictOldestBlock() {
  resident_bytes_ -= std::exchange(resident_blocks_.front()->data, {}).size();
  resident_blocks_.pop_front();
}

Task<> ReleaseContent::RunExpiry() {
  while (!resident_blocks_.empty()) {
    const Duration remaining_time = resident_blocks_.front()->arrival_time + kResidenceTime - runtime_.Now();
    if (remaining_time > 0s) {
      co_await runtime_.Sleep(remaining_time + 1s);
    } else {
      EvictOldestBlock();
    }
  }
}

}  // namespace rowan
