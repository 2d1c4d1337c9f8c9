#include "object_log/log_writer.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

bool IsBulk(const LogRecord& record) { return IsBulkObject(record.object, record.location.size); }

}  // namespace

LogWriter::LogWriter(Runtime& runtime, const ObjectLogOptions& options, SegmentSet& segments, ObjectIndex& index)
    : options_(options),
      segments_(segments),
      index_(index),
      segment_bytes_(options.min_segment_bytes),
      flush_count_(runtime.metrics().GetValue("object_log_flushes_total")),
      written_bytes_(runtime.metrics().GetValue("object_log_written_bytes_total")) {
  for (size_t stream_index = 0; Stream & stream : streams_) {
    stream.has_large_writes = (stream_index & (kBulkBit | kSurvivorBit)) != 0;
    stream.policy = (stream_index++ & kUncachedBit) != 0 ? CachePolicy::kUncached : CachePolicy::kCached;
    tasks_.Spawn(WriteBatches(stream));
  }
}

Future<Status> LogWriter::Append(const ObjectId& object, Buffer blocks, std::optional<ObjectLocation> source,
                                 CachePolicy policy, bool is_survivor) {
  const LogRecord record{object, {.size = static_cast<uint32_t>(GetDecodedSize(blocks.size()))}};
  Stream& stream = streams_[(policy == CachePolicy::kUncached ? kUncachedBit : 0) | (IsBulk(record) ? kBulkBit : 0) |
                            (is_survivor ? kSurvivorBit : 0)];
  queued_bytes_ += record.location.GetRecordBytes();
  stream.queue.push_back({record, std::move(blocks), source});
  stream.record_queued.NotifyAll();
  return stream.queue.back().result;
}

Task<Semaphore::Permit> LogWriter::Suspend() {
  Semaphore::Permit permit = co_await batch_permits_.Acquire(kStreamCount);
  for (Stream& stream : streams_) CloseSegment(stream);
  co_return permit;
}

bool LogWriter::IsWritable(SegmentNumber number) const {
  return std::ranges::any_of(streams_, [&](const Stream& stream) { return stream.position.segment == number; });
}

Task<> LogWriter::WriteBatches(Stream& stream) {
  while (true) {
    while (stream.queue.empty()) co_await stream.record_queued.Wait();
    const Semaphore::Permit permit = co_await batch_permits_.Acquire();
    Status status = index_.status();
    if (status.ok() && !stream.appender) status = co_await OpenSegment(stream);
    std::vector<PendingRecord> batch = TakeBatch(stream);
    // The index is read during the write, so that a put waits for the disk only once.
    TaskGroup preload;
    preload.Spawn(PreloadEntries(batch));
    if (status.ok()) status = co_await WriteBatch(stream, batch);
    co_await preload.Join();
    if (status.ok()) stream.position.offset = stream.appender->offset();
    CompleteBatch(batch, std::move(status));
    if (stream.position.offset >= segment_bytes_) CloseSegment(stream);
  }
}

Task<Status> LogWriter::OpenSegment(Stream& stream) {
  const Semaphore::Permit permit = co_await creation_mutex_.Acquire();
  stream.position = {segments_.next_number(), 0};
  ROWAN_CO_ASSIGN_OR_RETURN(const SegmentNumber number,
                            co_await segments_.Create(stream.policy, stream.has_large_writes));
  ROWAN_CO_ASSIGN_OR_RETURN(std::shared_ptr<File> file, co_await segments_.Open(number));
  stream.appender.emplace(std::move(file), stream.policy);
  co_return Status();
}

void LogWriter::CloseSegment(Stream& stream) {
  stream.appender.reset();
  stream.position = {};
}

std::vector<LogWriter::PendingRecord> LogWriter::TakeBatch(Stream& stream) const {
  std::vector<PendingRecord> batch;
  uint64_t offset = stream.position.offset;
  const uint64_t offset_limit = std::min(segment_bytes_, offset + options_.max_batch_bytes);
  for (; !stream.queue.empty() && (batch.empty() || offset < offset_limit); stream.queue.pop_front()) {
    offset += batch.emplace_back(std::move(stream.queue.front())).record.location.GetRecordBytes();
  }
  return batch;
}

// Also sets the locations of `records`, back to back from `position`.
BufferList LogWriter::EncodeRecords(std::span<PendingRecord> records, SegmentPosition position) const {
  const uint64_t salt = segments_.segments().at(position.segment).salt;
  const Buffer headers = Buffer::Allocate(records.size() * kRecordHeaderBytes);
  BufferList data;
  for (size_t index = 0; index < records.size(); ++index) {
    LogRecord& record = records[index].record;
    record.location.segment = position.segment;
    record.location.offset = static_cast<uint32_t>(position.offset + data.size());
    Buffer header = headers.Slice(index * kRecordHeaderBytes, kRecordHeaderBytes);
    EncodeRecordHeader(record, salt, header.mutable_span());
    data.Append(std::move(header));
    data.Append(std::move(records[index].blocks));
  }
  return data;
}

// Zeros after relocations would be the garbage that compaction is to remove, and after fragments they would double
// the bytes written.
size_t LogWriter::GetGrowthBytes(std::span<const PendingRecord> batch, uint64_t offset, size_t size) const {
  const bool has_relocations =
      std::ranges::any_of(batch, [](const PendingRecord& pending) { return pending.source.has_value(); });
  if (has_relocations || IsBulk(batch.front().record) || size * 4 > options_.zero_fill_bytes ||
      offset + size >= segment_bytes_) {
    return 0;
  }
  return std::min(options_.zero_fill_bytes, segment_bytes_ - (offset + size));
}

Task<Status> LogWriter::WriteBatch(Stream& stream, std::span<PendingRecord> batch) {
  const auto [segment, offset] = stream.position;
  LogAppender& appender = *stream.appender;
  BufferList data = EncodeRecords(batch, stream.position);
  const size_t growth_bytes = GetGrowthBytes(batch, offset, data.size());
  segments_.SetSize(segment, appender.GetFileSizeAfter(data.size(), growth_bytes));
  ++flush_count_;
  written_bytes_ += data.size();
  const Status status = co_await appender.Append(std::move(data), growth_bytes);
  if (status.ok()) co_return status;
  if (status.code != ErrorCode::kNoSpace) LogWarning("closing segment {}: {}", segment, status);
  // The page cache may hold records that never reach the disk, which a replay would take for durable.
  std::ignore = co_await appender.file().Truncate(offset);
  segments_.SetSize(segment, appender.file().GetSize());
  CloseSegment(stream);
  co_return status;
}

// A failure stays in the index's status.
Task<> LogWriter::PreloadEntries(std::span<const PendingRecord> batch) {
  std::ignore = co_await index_.Preload([&] {
    for (const PendingRecord& pending : batch) index_.TouchEntries(pending.record.object);
  });
}

void LogWriter::CompleteBatch(std::span<const PendingRecord> batch, Status status) {
  if (status.ok()) {
    for (const PendingRecord& pending : batch) {
      if (!pending.source || index_.Find(pending.record.object) == pending.source) index_.Insert(pending.record);
    }
    ReplayStart start{segments_.next_number()};
    for (const Stream& stream : streams_) start.active_positions.push_back(stream.position);
    index_.SetReplayStart(std::move(start));
    status = index_.status();
  }
  for (const PendingRecord& pending : batch) {
    queued_bytes_ -= pending.record.location.GetRecordBytes();
    pending.result.Set(status);
  }
  batch_completed_.NotifyAll();
}

}  // namespace rowan
