#include "client/write_back/write_buffer.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>

namespace rowan {
namespace {

constexpr size_t kPieceBytes = kMiB;
// Large sequential writes form larger pieces, which need fewer fragments and commits, if the link carries this many in
// a second (journal/write-back-pieces.md).
constexpr size_t kMinPiecesPerSecond = 4;
constexpr size_t kMinUncopiedWriteBytes = 64 * kKiB;
// Scattered small writes are held back until there are this many, so that they share an object and a commit.
constexpr size_t kMaxHeldBackPieceCount = kBufferedChangeWindow / 2;
constexpr size_t kMaxInFlightBytes = 16 * kMiB;
// These bound the time that a recall takes, and the time that a read searches the pieces.
constexpr size_t kMaxDirtyBytes = 32 * kMiB;
constexpr size_t kMaxDirtyPieceCount = 512;
constexpr size_t kMaxCommittedPieceCount = 256;
constexpr size_t kMaxCommittedBytes = 8 * kMiB;
constexpr size_t kMaxCommittedBytesPerClient = 64 * kMiB;

ByteRange ClipToSize(ByteRange range, uint64_t size) {
  return {range.offset, range.offset < size ? std::min(range.length, size - range.offset) : 0};
}

}  // namespace

void WriteMemory::RemoveDirtyPayload(uint32_t user_id, size_t byte_count) {
  if ((dirty_payload_bytes[user_id] -= byte_count) == 0) dirty_payload_bytes.erase(user_id);
}

WriteBuffer::WriteBuffer(const Attributes& attributes, Version epoch, WriteMemory& memory,
                         RetainedMemory* retained_memory, Committer commit)
    : attributes_(attributes),
      epoch_(epoch),
      memory_(memory),
      commit_(std::move(commit)),
      unbuffered_size_(attributes.size),
      record_(retained_memory, RecordKind::kBufferedFile) {}

WriteBuffer::~WriteBuffer() {
  memory_.dirty_bytes -= dirty_bytes_;
  for (uint64_t index = committed_index_; index < GetEndIndex(); ++index) {
    memory_.RemoveDirtyPayload(GetPiece(index).user_id, GetPiece(index).size);
  }
  memory_.committed_bytes -= committed_bytes_;
  memory_.freed.NotifyAll();
}

bool WriteBuffer::IsFull() const {
  return dirty_bytes_ >= kMaxDirtyBytes || GetEndIndex() - committed_index_ >= kMaxDirtyPieceCount;
}

WriteBuffer::Piece& WriteBuffer::AddPiece() {
  return pieces_.emplace_back(Piece{.change = {.epoch = epoch_, .index = GetEndIndex()}});
}

ByteRange WriteBuffer::AddWrite(const WriteData& write, Buffer data, WallTime time, size_t upload_capacity) {
  const ByteRange range{write.is_append ? attributes_.size : write.offset, data.size()};
  const uint64_t end_offset = range.offset + range.length;
  Piece* piece = FindOpenPiece();
  const bool is_stream =
      piece != nullptr && piece->size > 0 ? piece->CanAppendWithoutCopy(range) : range.length >= kMinUncopiedWriteBytes;
  const size_t max_piece_bytes =
      is_stream ? std::clamp(upload_capacity / kMinPiecesPerSecond, kPieceBytes, kMaxIoBytes) : kPieceBytes;
  const bool can_merge =
      piece != nullptr &&
      (piece->size == 0 || (range.offset >= piece->offset && range.offset <= piece->GetEndOffset() &&
                            std::max(end_offset, piece->GetEndOffset()) - piece->offset <= max_piece_bytes));
  if (!can_merge) {
    if (held_back_bytes_ + range.length > kPieceBytes || GetEndIndex() - flush_index_ >= kMaxHeldBackPieceCount) {
      SealPieces();
    }
    piece = &AddPiece();
  }
  const size_t previous_size = piece->size;
  StoreBytes(*piece, range.offset, std::move(data));
  allowance_.AddPayload(piece->size - previous_size);
  piece->clears_privilege_bits |= write.clears_privilege_bits;
  piece->change.modification_time = attributes_.modification_time = RecordChange(*piece, time);
  attributes_.size = std::max(attributes_.size, end_offset);
  // An upper bound, so that no program takes buffered data for a hole.
  attributes_.allocated_bytes = std::min(attributes_.size, attributes_.allocated_bytes + range.length);
  held_back_bytes_ += range.length;
  if (held_back_bytes_ >= max_piece_bytes) SealPieces();
  RetainUnsavedChanges();
  return range;
}

BufferList WriteBuffer::Piece::GetData() const {
  BufferList data = head;
  data.Append(tail.Slice(0, size - head.size()));
  return data;
}

bool WriteBuffer::Piece::CanAppendWithoutCopy(ByteRange range) const {
  return range.offset == GetEndOffset() && size == GetCapacity() && range.length >= kMinUncopiedWriteBytes;
}

void WriteBuffer::StoreBytes(Piece& piece, uint64_t offset, Buffer data) {
  const size_t previous_size = piece.size;
  const size_t previous_capacity = piece.GetCapacity();
  if (piece.size == 0) piece.offset = offset;
  const size_t start = offset - piece.offset;
  const size_t size = std::max(piece.size, start + data.size());
  if (piece.size == 0 || piece.CanAppendWithoutCopy({offset, data.size()})) {
    piece.head.Append(std::exchange(piece.tail, std::move(data)));
  } else {
    if (start < piece.head.size() || size > previous_capacity || piece.tail.IsShared()) {
      Buffer storage = Buffer::Allocate(std::min(8 * size, kPieceBytes));
      piece.GetData().CopyTo(storage.mutable_span());
      piece.head = {};
      piece.tail = std::move(storage);
    }
    std::memcpy(piece.tail.mutable_span().data() + (start - piece.head.size()), data.data(), data.size());
  }
  piece.size = size;
  dirty_bytes_ += piece.GetCapacity() - previous_capacity;
  memory_.dirty_bytes += piece.GetCapacity() - previous_capacity;
  memory_.dirty_payload_bytes[piece.user_id] += piece.size - previous_size;
}

bool WriteBuffer::WouldHideAuditedChange(const SetAttributes& change) const {
  // Only a change at feature version 3 has a caller.
  if (!change.caller_id || GetEndIndex() <= flush_index_) return false;
  const BufferedChange& open = pieces_.back().change;
  const auto replaces = [](const auto& value, const auto& buffered) { return value && buffered && value != buffered; };
  return replaces(change.caller_id, open.caller_id) || replaces(change.mode, open.mode) ||
         replaces(change.user_id, open.user_id) || replaces(change.group_id, open.group_id);
}

void WriteBuffer::AddAttributes(const SetAttributes& change, WallTime time) {
  Piece& piece = FindOpenPiece() != nullptr ? pieces_.back() : AddPiece();
  const WallTime now = RecordChange(piece, time);
  const auto set = [](auto& attribute, auto& buffered, const auto& value) {
    if (value) buffered = attribute = *value;
  };
  set(attributes_.user_id, piece.change.user_id, change.user_id);
  set(attributes_.group_id, piece.change.group_id, change.group_id);
  set(attributes_.access_time, piece.change.access_time, change.sets_access_time_to_now ? now : change.access_time);
  set(attributes_.modification_time, piece.change.modification_time,
      change.sets_modification_time_to_now ? now : change.modification_time);
  if (change.caller_id) piece.change.caller_id = change.caller_id;
  if (change.mode) {
    piece.change.mode = change.mode;
    attributes_.mode = (attributes_.mode & S_IFMT) | (*change.mode & ALLPERMS);
  }
  if (change.mode || change.user_id || change.group_id || piece.change.access_time) {
    attributes_end_index_ = GetEndIndex();
  }
  RetainUnsavedChanges();
}

void WriteBuffer::RetainUnsavedChanges() {
  if (!HasUncommittedChanges()) return record_.Erase();
  const UnsavedChanges changes{attributes_.inode, epoch_, GetEndIndex(), attributes_end_index_ > committed_index_};
  if (std::exchange(unsaved_changes_, changes) != changes) record_.Store(changes);
}

// Returns the change's time, which follows the previous one even if this host's clock is behind the leader's.
WallTime WriteBuffer::RecordChange(Piece& piece, WallTime time) {
  ++change_count_;
  attributes_.change_time = std::max(time, attributes_.change_time + WallTime(1));
  piece.change.change_time = attributes_.change_time;
  return attributes_.change_time;
}

void WriteBuffer::SealPieces() {
  flush_index_ = GetEndIndex();
  held_back_bytes_ = 0;
}

void WriteBuffer::StartFlush() {
  SealPieces();
  SendPieces();
}

Task<> WriteBuffer::Flush() {
  StartFlush();
  for (const uint64_t end_index = flush_index_; committed_index_ < end_index && in_flight_count_ > 0;) {
    co_await piece_answered_.Wait();
  }
}

void WriteBuffer::SendPieces() {
  while (error_.ok() && send_index_ < flush_index_ && send_index_ - committed_index_ < kBufferedChangeWindow &&
         in_flight_bytes_ < kMaxInFlightBytes) {
    in_flight_bytes_ += GetPiece(send_index_).size;
    ++in_flight_count_;
    // A piece belongs to no request. Otherwise a repeated write could take the piece's journal entry for its own.
    const uint64_t request_id = std::exchange(current_task_context, 0);
    const uint32_t user_id = std::exchange(current_task_user_id, GetPiece(send_index_).user_id);
    commits_.Spawn(CommitPiece(send_index_++));
    current_task_user_id = user_id;
    current_task_context = request_id;
  }
}

Task<> WriteBuffer::CommitPiece(uint64_t index) {
  Piece& piece = GetPiece(index);
  Operation operation = CommitAttributes{attributes_.inode, piece.change};
  BufferList data;
  if (piece.size > 0) {
    operation = WriteData{.inode = attributes_.inode,
                          .offset = piece.offset,
                          .clears_privilege_bits = piece.clears_privilege_bits,
                          .buffered = piece.change};
    data = piece.GetData();
  }
  const Result<MutationResult> result = co_await commit_(std::move(operation), std::move(data));
  in_flight_bytes_ -= piece.size;
  --in_flight_count_;
  piece.is_answered = true;
  if (error_.ok()) error_ = result.ok() ? result->queued_change_error : result.status();
  if (result.ok() && result->attributes && result->attributes->content_version >= attributes_.content_version) {
    attributes_.content_version = result->attributes->content_version;
    saved_allocated_bytes_ = result->attributes->allocated_bytes;
  }
  if (result.ok()) allowance_.UpdateLimit(result->allowance);
  // A piece may only have been queued, until every earlier one has been answered without an error too.
  for (; error_.ok() && committed_index_ < send_index_ && GetPiece(committed_index_).is_answered; ++committed_index_) {
    const size_t capacity = GetPiece(committed_index_).GetCapacity();
    dirty_bytes_ -= capacity;
    memory_.dirty_bytes -= capacity;
    memory_.RemoveDirtyPayload(GetPiece(committed_index_).user_id, GetPiece(committed_index_).size);
    committed_bytes_ += capacity;
    memory_.committed_bytes += capacity;
  }
  if (error_.ok() && !HasUncommittedChanges() && saved_allocated_bytes_) {
    attributes_.allocated_bytes = *std::exchange(saved_allocated_bytes_, std::nullopt);
  }
  RetainUnsavedChanges();
  DropCommittedPieces(/*drops_all=*/false);
  SendPieces();
  piece_answered_.NotifyAll();
  memory_.freed.NotifyAll();
}

void WriteBuffer::DropCommittedPieces(bool drops_all) {
  while (first_index_ < committed_index_ &&
         (drops_all || committed_index_ - first_index_ > kMaxCommittedPieceCount ||
          committed_bytes_ > kMaxCommittedBytes || memory_.committed_bytes > kMaxCommittedBytesPerClient)) {
    const Piece& piece = pieces_.front();
    unbuffered_size_ = std::max(unbuffered_size_, piece.GetEndOffset());
    committed_bytes_ -= piece.GetCapacity();
    memory_.committed_bytes -= piece.GetCapacity();
    pieces_.pop_front();
    ++first_index_;
    ++change_count_;
  }
}

bool WriteBuffer::CoversRange(ByteRange range) const {
  range = ClipToSize(range, unbuffered_size_);
  std::vector<std::pair<uint64_t, uint64_t>> intervals;
  for (const Piece& piece : pieces_) {
    if (piece.offset < range.offset + range.length && piece.GetEndOffset() > range.offset) {
      intervals.emplace_back(piece.offset, piece.GetEndOffset());
    }
  }
  std::ranges::sort(intervals);
  uint64_t covered_end = range.offset;
  for (const auto& [begin, end] : intervals) {
    if (begin <= covered_end) covered_end = std::max(covered_end, end);
  }
  return covered_end >= range.offset + range.length;
}

Buffer WriteBuffer::ReadRange(ByteRange range, const BufferList& committed_data) const {
  range = ClipToSize(range, attributes_.size);
  if (range.length == 0) return {};
  Buffer data = Buffer::AllocateZeroed(range.length);
  const std::span<char> bytes = data.mutable_span();
  committed_data.Slice(0, std::min(committed_data.size(), bytes.size())).CopyTo(bytes);
  for (const Piece& piece : pieces_) {
    const uint64_t begin = std::max(piece.offset, range.offset);
    const uint64_t end = std::min(piece.GetEndOffset(), range.offset + range.length);
    if (begin < end) {
      piece.GetData().Slice(begin - piece.offset, end - begin).CopyTo(bytes.subspan(begin - range.offset));
    }
  }
  return data;
}

void WriteBuffer::ResetContent(const Attributes& attributes) {
  DropCommittedPieces(/*drops_all=*/true);
  ++change_count_;
  if (attributes.content_version < attributes_.content_version) return;
  attributes_ = attributes;
  unbuffered_size_ = attributes.size;
}

void WriteBuffer::UpdateLinks(const Attributes& attributes) {
  attributes_.link_count = attributes.link_count;
  attributes_.change_time = std::max(attributes_.change_time, attributes.change_time);
}

}  // namespace rowan
