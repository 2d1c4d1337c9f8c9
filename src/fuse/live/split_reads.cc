#include "fuse/live/split_reads.h"

#include <isa-l/crc64.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/device/kernel_features.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxCallBytes = kMiB;
constexpr size_t kMaxSequenceCount = 64 * 1024;
constexpr size_t kMaxRemainderBytes = 128 * kMiB;
// Per thread, handle and offset. It bounds the consecutive EINTRs of a caller whose refusals the kernel never repeats.
constexpr size_t kMaxPendingRefusalCount = 16;

// Buffered writes change no version.
std::optional<Version> GetDataVersion(const Attributes& attributes) {
  return attributes.write_lease_holder ? std::nullopt : std::optional(attributes.content_version);
}

uint64_t ComputeDataChecksum(const BufferList& data) {
  uint64_t checksum = 0;
  for (const Buffer& buffer : data.buffers()) {
    checksum = crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(buffer.data()), buffer.size());
  }
  return checksum;
}

BufferList SliceAvailableBytes(const BufferList& data, size_t offset, size_t length) {
  return offset < data.size() ? data.Slice(offset, std::min(length, data.size() - offset)) : BufferList();
}

}  // namespace

SplitReads::SplitReads(Runtime& runtime, CallerInspector& inspector, ViewReader& reader, size_t request_page_count,
                       RangeReader read_range)
    : inspector_(inspector),
      reader_(reader),
      request_page_count_(request_page_count),
      read_range_(std::move(read_range)),
      sequences_(kMaxSequenceCount),
      remainders_(kMaxRemainderBytes),
      refusals_(kMaxSequenceCount),
      refusal_count_(runtime.metrics().GetValue("fuse_interrupted_split_reads_total")) {}

SplitReads::Position SplitReads::FindPosition(const CallLayout& layout, const CallPart& part,
                                              const Sequence& sequence) {
  std::vector<size_t> indexes = layout.ListPossibleIndexes(part.range);
  const size_t part_count = sequence.parts.size();
  if (sequence.call == layout.call && std::ranges::count(indexes, part_count) > 0) return Position::kContinuation;
  std::erase_if(indexes, [&](size_t index) {
    return index > part_count || (index > 0 && layout.part_lengths[index - 1] != sequence.parts.back().length);
  });
  return indexes == std::vector<size_t>{0} ? Position::kFirst : Position::kUnknown;
}

Task<Result<BufferList>> SplitReads::Read(CallPart part) {
  if (part.IsOfExecutedProgram()) co_return co_await read_range_(part.inode, part.range);
  const Key key{part.thread_id, part.handle};
  Sequence* const stored_sequence = sequences_.Find(key);
  const bool may_lack_first_part = has_unknown_first_parts_ && stored_sequence == nullptr;
  Sequence sequence = stored_sequence != nullptr ? std::exchange(*stored_sequence, {}) : Sequence{};
  if (sequence.end_offset != part.range.offset) sequence = {};
  std::optional<BufferList> remainder;
  if (BufferList* stored_remainder = remainders_.Find(key); stored_remainder && sequence.call) {
    remainder = std::move(*stored_remainder);
  }
  remainders_.Erase(key);

  // Each page of a full request has at least one byte. For a leased file, the layout would cost more than the read.
  bool may_be_split = part.range.length >= request_page_count_ && part.range.length < kMaxCallBytes;
  if (may_be_split && reader_.FindLeasedAttributes(GetAttributesQuery{part.inode})) {
    const SystemCall call = co_await inspector_.FindSystemCall(part.thread_id, WaitingRequest::kTransfer);
    may_be_split = MayFillRequest(call, part.range.length, request_page_count_, getpagesize());
  }
  const std::optional<LeasedAttributes> leased = reader_.FindLeasedAttributes(GetAttributesQuery{part.inode});
  const std::optional<Version> leased_version = leased ? GetDataVersion(leased->attributes) : std::nullopt;
  const bool is_unchanged = leased_version && leased_version == sequence.content_version;
  const bool may_be_repetition = sequence.parts.empty() && refusals_.Find({part.handle, part.range.offset}) != nullptr;
  CallLayout layout;
  if (may_be_split || may_lack_first_part || may_be_repetition ||
      (!sequence.parts.empty() && (!is_unchanged || sequence.call))) {
    layout = co_await inspector_.FindReadLayout(part.thread_id, request_page_count_);
  }
  if (may_lack_first_part) sequences_.Insert(key, {});
  if (layout.call.kind == CallKind::kSplice || layout.length > kMaxCallBytes || part.range.length >= kMaxCallBytes) {
    co_return co_await read_range_(part.inode, part.range);
  }
  if (const auto indexes = layout.ListPossibleIndexes(part.range);
      may_lack_first_part && !indexes.empty() && indexes.back() > 0) {
    co_return MakeError(ErrorCode::kInterrupted);
  }

  const Position position = FindPosition(layout, part, sequence);
  if (may_be_repetition && position != Position::kFirst && !layout.call.is_aio_submission && TakeRefusal(part)) {
    co_return MakeError(ErrorCode::kInterrupted);
  }
  Result<BufferList> data;
  if (position == Position::kFirst) {
    sequence = {.call = layout.call, .content_version = leased_version};
    data = co_await read_range_(part.inode, {part.range.offset, layout.length});
  } else if (position == Position::kContinuation && remainder) {
    data = *std::move(remainder);
  } else {
    sequence.call.reset();
    if (sequence.parts.empty()) sequence.content_version = leased_version;
    data = co_await ReadAndVerify(part, sequence);
    if (data.code() == ErrorCode::kInterrupted && !layout.call.is_aio_submission) RecordRefusal(part);
  }
  // A short reply ends the call.
  if (!data.ok() || data->size() < part.range.length) co_return data;
  if (sequence.call && sequence.parts.size() + 1 == layout.part_lengths.size()) co_return data;
  RecordPart(part, std::move(sequence), *data);
  co_return data->Slice(0, part.range.length);
}

Task<Result<BufferList>> SplitReads::ReadAndVerify(CallPart part, Sequence& sequence) {
  uint64_t earlier_length = 0;
  for (const AnsweredPart& earlier : sequence.parts) earlier_length += earlier.length;
  // No call of up to kMaxCallBytes has more bytes or pages.
  while (earlier_length + part.range.length > kMaxCallBytes ||
         sequence.parts.size() * request_page_count_ >= kMaxRequestPages) {
    earlier_length -= sequence.parts.front().length;
    sequence.parts.erase(sequence.parts.begin());
  }
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await read_range_(part.inode, part.range));
  if (sequence.parts.empty()) co_return data;
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await reader_.RunQuery(GetAttributesQuery{part.inode}));
  const std::optional<Version> version = GetDataVersion(attributes);
  if (std::exchange(sequence.content_version, version) == version && version) co_return data;

  // The earlier version may be unknown, or the change may lie elsewhere, as in a growing log.
  const ByteRange whole_range{part.range.offset - earlier_length, earlier_length + part.range.length};
  ROWAN_CO_ASSIGN_OR_RETURN(data, co_await read_range_(part.inode, whole_range));
  size_t offset = 0;
  for (const AnsweredPart& earlier : sequence.parts) {
    if (ComputeDataChecksum(SliceAvailableBytes(data, offset, earlier.length)) != earlier.checksum) {
      ++refusal_count_;
      co_return MakeError(ErrorCode::kInterrupted);
    }
    offset += earlier.length;
  }
  co_return SliceAvailableBytes(data, offset, part.range.length);
}

void SplitReads::RecordPart(const CallPart& part, Sequence sequence, const BufferList& data) {
  const size_t length = part.range.length;
  if (length < request_page_count_) return;  // Each page of a full request has at least one byte.
  sequence.end_offset = part.range.offset + length;
  sequence.parts.push_back({length, ComputeDataChecksum(data.Slice(0, length))});
  const Key key{part.thread_id, part.handle};
  if (sequence.call) remainders_.Insert(key, SliceAvailableBytes(data, length, data.size()), data.size());
  sequences_.Insert(key, std::move(sequence));
}

void SplitReads::RecordRefusal(const CallPart& part) {
  const RefusalKey key{part.handle, part.range.offset};
  Refusals* refusals = refusals_.Find(key);
  if (refusals == nullptr) refusals = &refusals_.Insert(key, {});
  refusals->refused_other_threads.clear();
  if (refusals->pending_threads.count(part.thread_id) < kMaxPendingRefusalCount) {
    refusals->pending_threads.insert(part.thread_id);
  }
}

bool SplitReads::TakeRefusal(const CallPart& part) {
  const RefusalKey key{part.handle, part.range.offset};
  Refusals* const refusals = refusals_.Find(key);
  if (refusals == nullptr) return false;
  if (refusals->pending_threads.extract(part.thread_id).empty()) {
    return refusals->refused_other_threads.insert(part.thread_id).second;
  }
  if (refusals->pending_threads.empty()) refusals_.Erase(key);
  return true;
}

}  // namespace rowan
