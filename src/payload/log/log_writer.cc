#include "payload/log/log_writer.h"

#include <algorithm>

#include "base/log.h"

namespace rowan {
namespace {

uint64_t RoundUpToPage(uint64_t offset) { return (offset + kPageBytes - 1) / kPageBytes * kPageBytes; }

}  // namespace

LogWriter::LogWriter(Runtime& runtime, const ObjectLogOptions& options, SegmentSet& segments, ObjectIndex& index)
    : options_(options),
      segments_(segments),
      index_(index),
      zeros_(Buffer::AllocateZeroed(options.zero_fill_bytes + kPageBytes)),
      segment_bytes_(options.min_segment_bytes),
      flush_count_(runtime.metrics().GetValue("object_log_flushes_total")),
      written_bytes_(runtime.metrics().GetValue("object_log_written_bytes_total")) {
  tasks_.Spawn(WriteBatches());
}

Future<Status> LogWriter::Append(const ObjectId& object, Buffer blocks, std::optional<ObjectLocation> source,
                                 bool is_standby) {
  const LogRecord record{object, {.size = static_cast<uint32_t>(GetDecodedSize(blocks.size()))}};
  queued_bytes_ += record.location.GetRecordBytes();
  queue_.push_back({record, std::move(blocks), source, is_standby});
  record_queued_.NotifyAll();
  return queue_.back().result;
}

Task<Semaphore::Permit> LogWriter::Suspend() {
  Semaphore::Permit permit = co_await mutex_.Acquire();
  CloseSegment();
  co_return permit;
}

Task<> LogWriter::WriteBatches() {
  while (true) {
    while (queue_.empty()) co_await record_queued_.Wait();
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    Status status = index_.status();
    if (status.ok() && !file_) status = co_await OpenSegment();
    std::vector<PendingRecord> batch = TakeBatch();
    if (status.ok()) status = co_await WriteBatch(batch);
    CompleteBatch(batch, std::move(status));
    if (position_.offset >= segment_bytes_) CloseSegment();
  }
}

Task<Status> LogWriter::OpenSegment() {
  position_ = {segments_.next_number(), 0};
  ROWAN_CO_ASSIGN_OR_RETURN(const SegmentNumber number, co_await segments_.Create());
  ROWAN_CO_ASSIGN_OR_RETURN(file_, co_await segments_.Open(number));
  co_return Status();
}

void LogWriter::CloseSegment() {
  file_.reset();
  position_ = {};
}

std::vector<LogWriter::PendingRecord> LogWriter::TakeBatch() {
  std::vector<PendingRecord> batch;
  const uint64_t offset_limit = std::min(segment_bytes_, position_.offset + options_.max_batch_bytes);
  for (uint64_t offset = position_.offset; !queue_.empty() && (batch.empty() || offset < offset_limit);) {
    offset += batch.emplace_back(std::move(queue_.front())).record.location.GetRecordBytes();
    queue_.pop_front();
  }
  return batch;
}

// Every write ends on a page boundary, so that the kernel need not read a page of a recycled file to modify it.
size_t LogWriter::GetPaddingSize(uint64_t end_offset, bool has_relocations) const {
  const bool is_small = (end_offset - position_.offset) * 4 <= options_.zero_fill_bytes;
  uint64_t padded_end_offset = end_offset;
  if (is_small && !has_relocations && end_offset > segments_.segments().at(position_.segment).size) {
    padded_end_offset = std::max(end_offset, std::min(end_offset + options_.zero_fill_bytes, segment_bytes_));
  }
  return RoundUpToPage(padded_end_offset) - end_offset;
}

// Moves the records that bypass the page cache to the front, and returns their count.
size_t LogWriter::PartitionUncached(std::vector<PendingRecord>& batch) const {
  uint64_t standby_bytes = 0;
  for (const PendingRecord& pending : batch) standby_bytes += pending.is_standby ? pending.blocks.size() : 0;
  if (standby_bytes < options_.min_uncached_write_bytes) return 0;
  return batch.size() - std::ranges::partition(batch, &PendingRecord::is_standby).size();
}

// Also sets the locations of `records`, back to back from `offset`.
BufferList LogWriter::EncodeRecords(std::span<PendingRecord> records, uint64_t offset) const {
  const uint64_t salt = segments_.segments().at(position_.segment).salt;
  const Buffer headers = Buffer::Allocate(records.size() * kRecordHeaderBytes);
  BufferList data;
  for (size_t index = 0; index < records.size(); ++index) {
    LogRecord& record = records[index].record;
    record.location.segment = position_.segment;
    record.location.offset = static_cast<uint32_t>(offset + data.size());
    Buffer header = headers.Slice(index * kRecordHeaderBytes, kRecordHeaderBytes);
    EncodeRecordHeader(record, salt, header.mutable_span());
    data.Append(std::move(header));
    data.Append(std::move(records[index].blocks));
  }
  return data;
}

// The uncached records take whole pages of their own. A scan skips the gaps, as it does any bytes without a header.
Task<Status> LogWriter::WriteBatch(std::vector<PendingRecord>& batch) {
  const size_t uncached_count = PartitionUncached(batch);
  const uint64_t uncached_offset = uncached_count > 0 ? RoundUpToPage(position_.offset) : position_.offset;
  BufferList uncached = EncodeRecords(std::span(batch).first(uncached_count), uncached_offset);
  uncached.Append(zeros_.Slice(0, RoundUpToPage(uncached.size()) - uncached.size()));
  const uint64_t cached_offset = uncached_offset + uncached.size();
  BufferList cached = EncodeRecords(std::span(batch).subspan(uncached_count), cached_offset);
  const uint64_t end_offset = cached_offset + cached.size();
  const bool has_relocations =
      std::ranges::any_of(batch, [](const auto& pending) { return pending.source.has_value(); });
  if (!cached.empty()) cached.Append(zeros_.Slice(0, GetPaddingSize(end_offset, has_relocations)));
  segments_.SetSize(position_.segment,
                    std::max(segments_.segments().at(position_.segment).size, cached_offset + cached.size()));
  ++flush_count_;
  written_bytes_ += uncached.size() + cached.size();

  Status status;
  if (!uncached.empty()) {
    status = co_await file_->WriteUncached(uncached_offset, std::move(uncached),
                                           cached.empty() ? Durability::kSynced : Durability::kBuffered);
  }
  if (status.ok() && !cached.empty())
    status = co_await file_->Write(cached_offset, std::move(cached), Durability::kSynced);
  if (status.ok()) {
    position_.offset = end_offset;
    co_return status;
  }
  if (status.code != ErrorCode::kNoSpace) LogWarning("closing segment {}: {}", position_.segment, status);
  // The page cache may hold records that never reach the disk, which a replay would take for durable.
  std::ignore = co_await file_->Truncate(position_.offset);
  segments_.SetSize(position_.segment, file_->GetSize());
  CloseSegment();
  co_return status;
}

void LogWriter::CompleteBatch(std::span<const PendingRecord> batch, Status status) {
  if (status.ok()) {
    for (const PendingRecord& pending : batch) {
      if (!pending.source || index_.Find(pending.record.object) == pending.source) index_.Insert(pending.record);
    }
    index_.SetLogPosition(position_);
    status = index_.status();
  }
  for (const PendingRecord& pending : batch) {
    queued_bytes_ -= pending.record.location.GetRecordBytes();
    pending.result.Set(status);
  }
  batch_completed_.NotifyAll();
}

}  // namespace rowan
