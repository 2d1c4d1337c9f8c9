#include "payload/log/log_writer.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;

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

Future<Status> LogWriter::Append(const ObjectId& object, Buffer blocks, std::optional<ObjectLocation> source) {
  const LogRecord record{object, {.size = static_cast<uint32_t>(GetDecodedSize(blocks.size()))}};
  queued_bytes_ += record.location.GetRecordBytes();
  queue_.push_back({record, std::move(blocks), source});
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
    ObjectLocation& location = batch.emplace_back(std::move(queue_.front())).record.location;
    queue_.pop_front();
    location.segment = position_.segment;
    location.offset = static_cast<uint32_t>(offset);
    offset += location.GetRecordBytes();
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
  return (padded_end_offset + kPageBytes - 1) / kPageBytes * kPageBytes - end_offset;
}

Task<Status> LogWriter::WriteBatch(std::vector<PendingRecord>& batch) {
  const Segment segment = segments_.segments().at(position_.segment);
  Buffer headers = Buffer::Allocate(batch.size() * kRecordHeaderBytes);
  BufferList data;
  bool has_relocations = false;
  for (size_t index = 0; index < batch.size(); ++index) {
    Buffer header = headers.Slice(index * kRecordHeaderBytes, kRecordHeaderBytes);
    EncodeRecordHeader(batch[index].record, segment.salt, header.mutable_span());
    data.Append(std::move(header));
    data.Append(std::move(batch[index].blocks));
    has_relocations |= batch[index].source.has_value();
  }
  const uint64_t end_offset = position_.offset + data.size();
  data.Append(zeros_.Slice(0, GetPaddingSize(end_offset, has_relocations)));
  segments_.SetSize(position_.segment, std::max(segment.size, position_.offset + data.size()));
  ++flush_count_;
  written_bytes_ += data.size();

  const Status status = co_await file_->Write(position_.offset, std::move(data), Durability::kSynced);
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
