#include "client/read/read_cache.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr uint64_t kBlockBytes = 256 * kKiB;
constexpr uint64_t kMaxFetchBytes = kMiB;
constexpr uint64_t kMaxReadAheadBytes = 16 * kMiB;
constexpr uint64_t kReadAheadFactor = 4;    // Times the bytes that a stream has read.
constexpr uint64_t kFastStartBytes = kMiB;  // A fast start counts as having read these.
constexpr size_t kMaxFastStartCount = 8;
constexpr size_t kMaxReadAheadFetchCount = 64;
constexpr size_t kMaxStreamCount = 1024;
constexpr size_t kMaxStreamedFileCount = 32;
constexpr size_t kBlockOverheadBytes = 256;

}  // namespace

ReadCache::ReadCache(size_t capacity_bytes, Fetcher fetcher, LeaseCheck is_lease_held)
    : fetcher_(std::move(fetcher)),
      is_lease_held_(std::move(is_lease_held)),
      max_fetch_bytes_(kMaxFetchBytes),
      max_retained_file_bytes_(capacity_bytes / 2),
      blocks_(capacity_bytes),
      streams_(kMaxStreamCount) {}

Task<std::optional<BufferList>> ReadCache::Read(Attributes file, LeaseTicket ticket, ByteRange range) {
  const uint64_t serial = ticket.subject_serial;
  if (range.offset >= file.size || range.length == 0) co_return BufferList();
  range.length = std::min(range.length, file.size - range.offset);
  const uint64_t first_index = range.offset / kBlockBytes;
  const uint64_t end_offset = range.offset + range.length;
  const std::optional<uint64_t> read_ahead_bytes = GetReadAheadBytes(file, ticket, range);

  // Read-ahead advances in steps of the largest fetch, which takes a fraction of the messages.
  const uint64_t read_ahead_end =
      read_ahead_bytes.value_or(0) == 0
          ? 0
          : std::min(file.size, ((end_offset + *read_ahead_bytes - 1) / max_fetch_bytes_ + 1) * max_fetch_bytes_);
  std::vector<Block> blocks;
  std::shared_ptr<Fetch> fetch;
  uint64_t index = first_index;
  for (; index * kBlockBytes < end_offset; ++index) {
    if (!read_ahead_bytes && blocks_.Find({serial, index}) == nullptr) {
      co_return std::nullopt;
    }
    blocks.push_back(StartBlock(file, ticket, index, fetch));
  }
  for (; index * kBlockBytes < read_ahead_end && fetches_.size() < kMaxReadAheadFetchCount; ++index) {
    if (index * kBlockBytes % max_fetch_bytes_ == 0 && fetching_bytes_ >= window_bytes_) break;
    StartBlock(file, ticket, index, fetch);
  }
  if (read_ahead_bytes && file.size > max_retained_file_bytes_) {
    for (index = first_index; index < end_offset / kBlockBytes; ++index) {
      blocks_.Erase({serial, index});
    }
  }

  BufferList data;
  for (const Block& block : blocks) {
    const std::optional<Buffer> bytes = co_await block.Get();
    if (!bytes) co_return std::nullopt;
    data.Append(*bytes);
  }
  co_return data.Slice(range.offset - first_index * kBlockBytes, range.length);
}

Task<> ReadCache::Prefetch(Attributes file, LeaseTicket ticket) {
  std::shared_ptr<Fetch> fetch;
  for (uint64_t index = 0; index * kBlockBytes < file.size && is_lease_held_(ticket); ++index) {
    while (index * kBlockBytes % max_fetch_bytes_ == 0 &&
           fetching_bytes_ >= std::min(window_bytes_, kMaxReadAheadBytes)) {
      fetch = nullptr;
      co_await fetch_finished_.Wait();
    }
    StartBlock(file, ticket, index, fetch);
  }
}

// No read can find such blocks again. Until they were evicted they would displace others, and each new stream would
// fault fresh memory in.
void ReadCache::RecordStreamedFile(const StreamedFile& file) {
  std::erase_if(streamed_files_, [&](const StreamedFile& earlier) {
    if (is_lease_held_(earlier.ticket)) return false;
    for (uint64_t index = 0; index * kBlockBytes < earlier.size; ++index) {
      blocks_.Erase({earlier.ticket.subject_serial, index});
    }
    return true;
  });
  if (streamed_files_.size() == kMaxStreamedFileCount) streamed_files_.pop_front();
  if (file.size <= max_retained_file_bytes_) streamed_files_.push_back(file);
}

std::optional<uint64_t> ReadCache::GetReadAheadBytes(const Attributes& file, const LeaseTicket& ticket,
                                                     ByteRange range) {
  if (file.size <= kBlockBytes) return 0;
  Stream* stream = streams_.Find(ticket.subject_serial);
  if (stream == nullptr) {
    stream = &streams_.Insert(ticket.subject_serial, {});
    RecordStreamedFile({ticket, file.size});
  }
  const bool is_sequential = std::exchange(stream->next_offset, range.offset + range.length) == range.offset;
  stream->sequential_bytes = is_sequential ? stream->sequential_bytes + range.length : 0;
  // A single small read at the start is usually of a header.
  if (!is_sequential || (range.offset == 0 && range.length < kBlockBytes / 4)) return std::nullopt;
  if (stream->sequential_bytes == file.size && file.size > kFastStartBytes) {
    fast_start_count_ = std::min(fast_start_count_ + 1, kMaxFastStartCount);
  } else if (range.offset == 0 && file.size > kFastStartBytes && fast_start_count_ > 0) {
    --fast_start_count_;
    return std::min(kReadAheadFactor * std::max(range.length, kFastStartBytes),
                    std::min(kMaxReadAheadBytes, window_bytes_));
  }
  return std::min({kReadAheadFactor * stream->sequential_bytes, kMaxReadAheadBytes, window_bytes_});
}

void ReadCache::LimitReadAhead(uint64_t window_bytes) {
  window_bytes_ = window_bytes;
  max_fetch_bytes_ = window_bytes < 4 * kMaxFetchBytes ? kBlockBytes : kMaxFetchBytes;
}

ReadCache::Block ReadCache::StartBlock(const Attributes& file, const LeaseTicket& ticket, uint64_t index,
                                       std::shared_ptr<Fetch>& fetch) {
  const BlockKey key{ticket.subject_serial, index};
  if (const Block* block = blocks_.Find(key)) return *block;
  const uint64_t offset = index * kBlockBytes;
  if (fetch == nullptr || fetch->range.offset + fetch->range.length != offset || offset % max_fetch_bytes_ == 0) {
    fetch = std::make_shared<Fetch>(file.inode, ticket, ByteRange{offset});
    fetches_.Spawn(RunFetch(fetch));
  }
  const uint64_t length = std::min(kBlockBytes, file.size - offset);
  fetch->range.length += length;
  fetching_bytes_ += length;
  return fetch->blocks.emplace_back(blocks_.Insert(key, {}, kBlockOverheadBytes + length));
}

Task<> ReadCache::RunFetch(std::shared_ptr<const Fetch> fetch) {
  const auto& [inode, ticket, range, blocks] = *fetch;
  const std::optional<BufferList> fetched = co_await fetcher_(inode, range, ticket);
  fetching_bytes_ -= range.length;
  fetch_finished_.NotifyAll();
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!fetched || fetched->size() != range.length) {
      blocks_.Erase({ticket.subject_serial, range.offset / kBlockBytes + index});
      blocks[index].Set(std::nullopt);
      continue;
    }
    const uint64_t offset = index * kBlockBytes;
    const Buffer bytes = fetched->Slice(offset, std::min(kBlockBytes, range.length - offset)).Flatten();
    // A short block is copied, so that it does not pin the network chunk that it shares with other replies.
    blocks[index].Set(bytes.size() < kBlockBytes ? Buffer::Copy(bytes.view()) : bytes);
  }
}

}  // namespace rowan
